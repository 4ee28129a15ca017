"""Tests of whole runs on real processes, by feature."""
