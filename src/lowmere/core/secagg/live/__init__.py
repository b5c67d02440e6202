"""The live sum: secure aggregation of one value from each farm, every 10 s.

A range proof for each value would be too large. So once in each *epoch*, of about an hour, a farm makes a
*stock* of one-time pads, secret-shares it, and proves that it is well formed. At each *tick* it sends its
value XOR the next pad. The holders of the shares then work out the farms' total, and nothing smaller.

    client.py       a farm
    keeper.py       a farm that holds shares of the others' pads
    aggregator.py   the replicas, which judge proofs and add up the parts
    tags.py         how farms carry the replicas' share, so that no replica need hold it
    shares.py       the arithmetic that those three have in common
    values.py       ranges, rounding and noise

core/protocol/live_sum/ runs these roles over the network. See also docs/concepts/live-sum.md.
"""
