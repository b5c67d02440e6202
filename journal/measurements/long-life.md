# What grows in a year

Date: 2027-01-04. Area: store.

`benchmarks/long_life` runs 10 farms on three replicas for 8,760 rounds, with 0.2% reconnecting in each. It took
533 s, on commit a4a58f7. Every round published, nothing breached, and at the end the store had the right digest
for all 8,760 versions, the first included. Sizes are in MiB; memory is the largest resident size of each kind.

| round | supervisor | worker | farm | etcd | etcd's file | data folder | live keys |
|---|---|---|---|---|---|---|---|
| 365 | 156.6 | 169.3 | 151.7 | 105 | 13.3 | 138 | 1.22 |
| 730 | 156.6 | 169.5 | 151.7 | 145 | 26.3 | 154 | 1.95 |
| 2,190 | 156.6 | 170.3 | 151.7 | 192 | 48.0 | 170 | 2.05 |
| 4,380 | 156.6 | 170.8 | 151.7 | 198 | 48.0 | 231 | 2.20 |
| 6,570 | 156.7 | 171.0 | 151.7 | 209 | 48.0 | 292 | 2.35 |
| 8,760 | 156.7 | 172.0 | 151.7 | 215 | 48.0 | 353 | 2.50 |

**Retention.** A round's log is kept for `log_rounds` = 12 rounds and its evidence for `evidence_rounds` = 720 (30
days). After round 720 only two things grow: **71 bytes for each version** (133 in etcd's file), and 854 bytes of
tariff a day for the whole cluster.

## Where a fast year misleads

- **Too much garbage.** Compaction keeps 30 to 60 real seconds, which here is up to 1,200 rounds and in a deployment
  at most one. That is why the file is 48 MiB for 2.5 MiB of keys.
- **Too few beats**, which also go by real seconds. So one replica ran with its beat at 1 ms: from 14,000 to 75,000
  beats (ten hours' worth), the worker stayed at 128.68 MiB, etcd between 52 and 55, and its file under 2.7.
- **The data folder had not levelled off.** etcd keeps five old log segments of 61 MiB. With 720 MB more written
  to one replica, the folder stayed between 360 and 500 MiB larger than the file.

## The worker creeps, with reconnects

It gained 2.7 MiB in the year. At 30% reconnecting it gained 12 MiB in 2,000 rounds, 9 of them in the first 830. I
took it for a leak. But over 12,000 connections to one worker, Python's live blocks stayed between 338,000 and
340,000 and `malloc`'s bytes in use between 26 and 39 MiB, with no trend, while the resident size still rose by
0.35 KiB a connection. A closed connection waits in a cycle for a full collection, with a TLS buffer that is mostly
untouched; the likely cause is that such pages get touched as they are reused. That would be bounded, but I did not
run long enough to see the resident size go flat.

## 110 feeders and 100,000 farms

One feeder of 909 farms (`--farms 909 --rounds 16`) stores 7,774 bytes of evidence and 161 kB of log a round: 8.6
and 178 bytes a farm. A year's 963,600 version keys, written to one replica, took 122.6 MiB of its file.

| | MiB |
|---|---|
| evidence, 720 rounds | 587 |
| log, 12 rounds | 203 |
| heads and rosters | 15 |
| all that, doubled for half-empty pages (the 909 farms' file grew by 1.2 times what was written) | 1,610 |
| versions and tariff, each year | 123 |

So etcd's 8 GiB quota lasts **about 53 years**, and the retention stays as it is. Evidence lists farms by name: with
random UUIDs for names it is 38 kB a round larger, and the quota lasts about 7 years unless `evidence_rounds` is cut.

**Memory runs out first.** etcd indexes every key in memory. With that year of version keys it held 620 MiB, and
830 MiB a minute later, against 39 at the start. That includes the mapped file and the last 10,000 log entries, so
it is an upper bound, but at 110 feeders allow each replica **up to 0.8 GiB more each year**. Old digests
[are now packed](../fixes/keys/a-key-for-each-version.md), which ends that.

## Everything else that could grow

| what | bound |
|---|---|
| temporary caps | one key for each feeder, which the operator replaces whole |
| workers' and owners' keys | one for each worker and feeder that there has ever been |
| barred farms, attendance, names in the log | one entry for each farm; a farm's cached keys stop at 32,768 |
| a farm's readings and disk | nine days, and one file |
| `etcd.log` | two files of about 16 MiB |
| Lowmere's own log | a line for each feeder and round, on standard error: the service manager must rotate it |
| set-aside disks | one `previous/`; and one `kept-N/` for each `lowmere recover`, which only the operator deletes |

Certificates last two years, and nothing renews them by itself.
