"""A worker's process, which sends heartbeats, admits farms, and runs an owner for each of its feeders."""
