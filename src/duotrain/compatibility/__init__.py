"""What only the stored runs and the models of earlier releases need."""
