"""The live sum: one masked value from each farm every 10 s. docs/live-sum.md describes it."""
