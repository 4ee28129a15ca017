"""Export of a released model, and prediction with it."""
