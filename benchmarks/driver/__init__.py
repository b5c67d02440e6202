"""What every benchmark of real processes runs its co-op with."""
