"""The orchestrator's choices: who serves an attempt, and when to retry."""
