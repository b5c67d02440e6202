"""The live sum as pure machines: its messages, the owner's side and a farm's side."""
