"""This replica's etcd member, and the supervisor that gates every start of it."""
