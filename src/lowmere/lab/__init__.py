"""The laboratory: fleets, studies, simulations, reports and the history checker."""
