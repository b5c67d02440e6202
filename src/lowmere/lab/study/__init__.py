"""`lowmere study`: the real farm and merge code in one process tree, with no sockets."""
