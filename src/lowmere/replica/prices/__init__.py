"""Fetching the day-ahead prices that tariffs follow."""
