"""The messages between nodes, and the rules that every party applies to them."""
