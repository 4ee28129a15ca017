"""PyTorch modules for tests. Each capture imports them anew, so they import only PyTorch."""
