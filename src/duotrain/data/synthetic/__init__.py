"""Synthetic banks for the demo, the tests and the benchmarks."""
