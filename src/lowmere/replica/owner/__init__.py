"""One feeder's owner, inside a worker: its rounds, live sum and signal, joined to the store and the clock."""
