"""Whole fleets on one machine: the real cluster under a simulated clock, with faults."""
