"""What the farm writes down, and keeps to itself: readings, imported history, and messages sent."""
