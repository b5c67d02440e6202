"""Fleet folders and faults files: reading, checking and generating them."""
