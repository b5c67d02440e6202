"""Connections, as relays and workers both use them: to farms and meters, and to each other."""
