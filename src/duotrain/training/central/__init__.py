"""The ports and row processes with which the reference runs a step."""
