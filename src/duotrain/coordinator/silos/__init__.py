"""A coordinator's connections to the silo replicas, and their health."""
