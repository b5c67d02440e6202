"""Ways to weigh farms' updates and aggregate them into new parameters, one file each."""
