"""The processes of a run: server coordinators, server workers and silos."""
