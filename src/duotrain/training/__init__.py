"""What a step computes and who computes it, without network or disk access."""
