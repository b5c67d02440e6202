"""What only a feeder's owner knows, written to the store for the operator. No round reads it."""
