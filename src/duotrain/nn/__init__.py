"""Layers, losses, metrics and optimizers."""
