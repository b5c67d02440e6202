"""The signer's process, which checks each feeder's outcomes and signs them for its replica."""
