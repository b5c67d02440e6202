"""A run's folder, its recorded history, and its accounts."""
