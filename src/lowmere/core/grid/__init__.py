"""Sites, batteries, feeders, meter history, tariffs and time. No I/O."""
