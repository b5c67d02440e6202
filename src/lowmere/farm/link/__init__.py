"""Staying connected to the worker that owns the feeder, through every replica's failure."""
