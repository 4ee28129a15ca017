"""Tasks, resource limits, standard streams and exit statuses of a process."""
