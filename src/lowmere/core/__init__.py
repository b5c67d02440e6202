"""Every decision, as pure functions and state machines. Nothing here has a clock, a socket or a file."""
