"""The live sum: one masked value from each farm every 10 s. docs/concepts/live-sum.md describes it."""
