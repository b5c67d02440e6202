"""Lowmere: farms on one feeder learn together how to run their batteries, under a checked cap."""

from lowmere.compile_cache import make_cache_optional

make_cache_optional()  # Here, since every module with a compiled function is imported after this one.
