"""Physics, the policy and local training. No I/O."""
