"""Sites, batteries, feeders, meter history and prices. No I/O."""
