"""A replica's workers, which own feeders and run their rounds, and its signer."""
