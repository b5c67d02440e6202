"""etcd: the client, the key layout, and the supervisor that gates every start of a member."""
