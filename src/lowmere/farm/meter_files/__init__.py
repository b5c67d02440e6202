"""A meter's exported history, for `lowmere farm import`. Anything doubtful is refused, naming the row.

`columns` reads any table with a row for each time, and `suppliers` the layouts that are not like that.
`means` turns their rows into quarter-hours.
"""
