"""One server's durable chain and payloads. Start reading at store.py."""
