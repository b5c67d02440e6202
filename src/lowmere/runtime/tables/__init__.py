"""Reading CSV files as people and spreadsheets save them: the table, its numbers and its times."""
