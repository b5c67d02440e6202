# A cancelled watch, a request far too large, and files of any size

Date: 2027-01-10. Area: store. Test: `tests/store/test_watch.py`.

All three were found by independent checks.

**The watch.** A member that catches up from a snapshot cancels its watches, but leaves their streams open. The client never parsed what it read, so signers and outside copies fell back to looking every 5 to 10 s. It now parses whole lines, and ends at a cancellation or an error. Searching each packet for the word was turned down, since a reply can be split between packets. The test on three real members fails without the change.

**The request.** From 512 KiB over the limit, gRPC refuses a request before etcd does, with the code that etcd also uses for a full or busy store. So the client goes by gRPC's message, and reports our own mistake. Working out the size beforehand would need a second encoder.

**The files.** `restore` and `backup` read a whole file before looking at it, and so did every command's config. A backup's checksum is now checked a block at a time first, and configs, keys and certificates are read up to 16 MiB. One limit of 2 GiB for every restore was turned down: a store may be larger, and `--replica` is then the only way back.
