"""The part of a silo that computes on rows, in the main process or in a child process."""
