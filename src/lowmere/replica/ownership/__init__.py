"""Which workers are alive, whose clocks can be trusted, and so which worker owns each feeder."""
