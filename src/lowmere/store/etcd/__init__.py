"""This replica's etcd member, and the supervisor that decides when it may start and vote."""
