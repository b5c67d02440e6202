"""Simulated sites, batteries and meters, and their faults."""
