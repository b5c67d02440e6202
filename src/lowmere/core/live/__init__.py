"""The live loop's feedback control: from a feeder's meters to the signal that scales charging down."""
