"""One server that deviates from the protocol, against honest node processes."""
