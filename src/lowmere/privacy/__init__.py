"""The private sum: masks, keepers and noise. No I/O."""
