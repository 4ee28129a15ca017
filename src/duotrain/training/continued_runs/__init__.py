"""The state that a run takes from an earlier run's model."""
