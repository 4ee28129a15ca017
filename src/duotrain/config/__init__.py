"""The job file and the consortium file."""
