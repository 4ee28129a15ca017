"""Central training on one machine, in fixed point and in float64."""
