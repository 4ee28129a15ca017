"""Read-only views of a state directory: status, step timing and committed steps."""
