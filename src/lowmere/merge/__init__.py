"""Merge rules, candidates and the cap check. No I/O."""
