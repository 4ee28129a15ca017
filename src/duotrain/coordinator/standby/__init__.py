"""A server's second coordinator: its copy of the chain, and takeovers."""
