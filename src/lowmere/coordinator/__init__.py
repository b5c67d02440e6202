"""A replica: workers that own feeders and run their rounds, and beside them the operator's API and page."""
