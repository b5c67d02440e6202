# A failure catches few farms

Date: 2027-01-10. Area: store. Test: tests/coordinator/test_placement.py

**The questions,** which only separate machines can answer, since [one can't hold 100,000 farms](a-load-that-does-not-collapse.md):

1. With deadlines spaced by farms, do two lost replicas still fill the others' relays, and what is then left of the gaps and the caught rounds?
2. Where does a new owner's time go, before its first signal?
3. Do slow replicas with no fault still lose their feeders?
4. Does evening out still send farms away, do 200,000 outlast the same failure, and do 400,000 start when their replicas come up late?
5. Do 400,000 start if handshakes wait for the store, does a whole round of 200,000 publish, and what if the failure comes while rounds open?
