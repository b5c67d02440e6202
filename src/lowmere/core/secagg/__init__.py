"""Secure aggregation: the replicas learn the total of the farms' values, and no one farm's. No I/O.

A farm masks its values (masks.py), and proves that they fit its connection (proof.py). Three groups of
farms, the keepers, hold the masks' seeds. Each gives out only the total of its masks, with noise (keeper.py).
README.md has the security argument, and live/ the cheaper sum that runs every 10 s.
"""
