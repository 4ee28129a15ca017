"""A server's coordinator process, at the orchestrator or the helper."""
