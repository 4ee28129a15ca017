"""The files of a silo's state directory."""
