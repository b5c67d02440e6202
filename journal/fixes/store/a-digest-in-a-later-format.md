# A digest that claimed a later format stopped every signer

Date: 2027-01-05. Area: store. Test: `tests/protocol/test_signer.py`.

**How it showed.** An independent check stored one byte as the digest of a made-up feeder, as a thief with one replica's keys could. Every signer
then stopped at each look, for all feeders. No owner writes over that key, and nor does `replicas confirm`, so it would outlast the theft (P7).

**Cause.** A signer passes over a feeder whose records it can't read, but ended its process if their first byte named a later format.

**Fix.** It passes over that feeder too, and its log says to upgrade. It still signs nothing that it can't read.

**Test.** `test_a_made_up_feeders_record_in_a_later_format_stops_no_signer`, in `tests/protocol/test_signer.py`.

**Cost.** None.
