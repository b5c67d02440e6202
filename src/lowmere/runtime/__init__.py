"""What every program needs of its machine: the clock, files, configuration, logs and TLS."""
