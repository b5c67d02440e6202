"""What the operator is shown of the cluster. No round waits for any of it."""
