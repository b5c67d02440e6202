"""The transport of every tick: sealed datagrams between a farm and any relay, as pure machines.

    farm ── report ──▶ any relay ── arrival ──▶ owner
    farm ◀── reply ─── that relay ◀── replies ── owner

The same bytes go by UDP, or over the farm's TLS connection. Neither needs a session with the owner.
"""
