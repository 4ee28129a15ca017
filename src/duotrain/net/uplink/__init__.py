"""Measures a node's uplink, and schedules bulk messages at its rate."""
