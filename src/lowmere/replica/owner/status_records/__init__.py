"""What only a feeder's owner knows, stored for the operator and for the next owner. No round waits for it."""
