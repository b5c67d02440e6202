"""How one battery is run within its envelope: forecast, plan and real-time tracking. No I/O."""
