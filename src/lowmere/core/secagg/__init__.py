"""Secure aggregation: masks, keepers, noise and the layout of a sum. No I/O."""
