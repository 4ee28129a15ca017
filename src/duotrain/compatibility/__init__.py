"""What only the stored runs and models of earlier releases need."""
