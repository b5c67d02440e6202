"""What the feeder allows: operating envelopes and the cap check. Nothing learned is computed here. No I/O."""
