"""Data files, prepared features, virtual batches and synthetic data."""
