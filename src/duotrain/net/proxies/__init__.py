"""Connections through a bank's HTTP proxy and a server's HAProxy."""
