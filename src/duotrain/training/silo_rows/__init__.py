"""One silo's training and validation rows, as the passes read them."""
