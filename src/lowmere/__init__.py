"""Lowmere: federated learning for farms' batteries, under a checked cap on their feeder."""

from lowmere.compile_cache import make_cache_optional

make_cache_optional()  # Here, since every module with a compiled function is imported after this one.
