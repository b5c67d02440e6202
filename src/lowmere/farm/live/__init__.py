"""Running the battery from moment to moment: read the meter, judge the sample, decide, command."""
