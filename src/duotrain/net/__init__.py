"""Identities, mutually authenticated TLS connections and typed frames."""
