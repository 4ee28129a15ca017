"""The profile of a table, and the warnings about its values and rows."""
