"""Messages, stored records, the round machine and the farm machine. No I/O and no clock."""
