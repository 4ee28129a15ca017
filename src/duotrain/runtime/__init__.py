"""What the coordinator, worker and silo processes all use."""
