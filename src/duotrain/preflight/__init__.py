"""`duotrain check`: tests the set-up of one party and predicts the speed of the run."""
