"""The live sum of the last release, in which the owner polls farms and relays hold their stocks.

It serves a feeder until the replicas and all of that feeder's farms have been upgraded. Delete this package,
and the lines that name it, in the next release.
"""
