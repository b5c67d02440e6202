"""A meter's exported history, for `lowmere farm import`. Anything doubtful is refused, naming the row.

`columns` reads any table with a row for each time, and `suppliers` the layouts that are not like that.
`choosing` says which column holds what. `means` turns rows into quarter-hours, less the `gaps`.
"""
