# An outside copy of the store

Date: 2027-01-08. Area: store.

## The problem

Losing every replica's disk lost every change since the daily backup, revocations and emergency caps among them. And a lone replica whose disk was rolled back
answered from its old state, since nothing else remembered the later one.

## Options

| option | verdict |
|---|---|
| A command elsewhere that polls and takes backups | Simple, but a change is confirmed before it is copied, and it can't stop a lone replica from answering |
| Each command saves a receipt | Misses the API's other clients and farms that join. A receipt is also not something that `restore` reads |
| A log of changes, appended to | Less to write, but a second format, with its own replay and migrations |
| **The replica rewrites an ordinary backup before it confirms** | Chosen. `restore` already reads it. Changes that wait together share one write |

If the file can't be written, the change stays made, since an emergency cap must not wait for a network share. It is just not confirmed. Confirming it
with an alarm was the other choice, but then "confirmed" would mean two things.

The setting is off by default because no default place outlives the machine.

## As a witness

A lone replica starts its store, compares it with the file, and restores the file if the store lacks a change or an outcome. Only then do its workers, API and signer start.
Rounds reach the file up to 5 s late. A version that is lost in that gap comes back from the farms, as after any restore.

It was also considered for a power cut after which only a majority returns, and not built. The file can show that a disk lacks a confirmed change. It can't show that a disk has every published
version, unless each round waited for the share, nor every vote in an election. Two disks that pass could still forget a version that the third holds.
There, `lowmere recover` followed by a restore of the newest copy gives back every confirmed change.

## What is left

A change is lost only if every replica's disk and the copy of the replica that confirmed it are all lost.
