"""Staying connected to a feeder's owner, as farms and feeder meters do."""
