"""The nodes' evidence, and the audit of their logs, the released model and its verification."""
