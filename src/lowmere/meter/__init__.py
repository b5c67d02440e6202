"""`lowmere meter`: the program that sends a feeder meter's readings to the owner. Start at `app.py`."""
