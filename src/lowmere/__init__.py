"""Lowmere: farms on one feeder learn together how to run their batteries, under a checked cap."""
