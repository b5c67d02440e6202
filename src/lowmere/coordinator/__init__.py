"""A replica's workers: farm connections, feeder ownership, and running each feeder's rounds."""
