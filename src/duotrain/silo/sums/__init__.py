"""A silo's terms of an attempt's sums, and the sums that it receives."""
