"""The owner's side of the live loop: from a feeder's measured draw to the signal that sets farms' grants."""
