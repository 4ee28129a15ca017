"""The verification run: the banks repeat central training, and the servers add up their terms."""
