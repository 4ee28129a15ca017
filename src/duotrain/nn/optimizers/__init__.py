"""SGD, Adam and AdamW with schedules and clipping: in float64 for silos, on shares for servers."""
