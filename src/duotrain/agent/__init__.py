"""The long-lived process of a party, which approves submitted runs and starts their nodes.

Signed statements (`statements.py`) are the only shared state. Each agent verifies them, appends
them to its `audit_log.py`, exchanges them with both servers' agents (`replication.py`), and
derives every run's state from the set that it holds (`runs.py`). Order of arrival has no effect.
"""
