"""etcd: the client, the key layout, and the records that are kept there."""
