"""Runs real node processes with injected faults, and checks their history against the promises."""
