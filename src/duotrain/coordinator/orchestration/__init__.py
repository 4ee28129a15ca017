"""The parts of an orchestrator's session, each with one kind of its state."""
