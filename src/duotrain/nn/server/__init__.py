"""The server layers and the loss on shares, with their scales and range checks."""
