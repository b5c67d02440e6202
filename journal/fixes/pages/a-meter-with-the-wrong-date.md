# A meter's page said that its clock may be wrong

Date: 2027-01-06. Area: pages.

**How it showed.** An independent check of farms and meters set a meter's clock two days slow, in a co-op that was made that day. It sent nothing: the replicas' certificates were not yet valid.
The feeder went to its firm limits, `status` called the meter silent, and its log said why.

**Cause.** The page was wrong, and the deployment guide, which asks for NTP on every machine, was right. Readings are dated without the meter's clock, but certificates are checked by it.

**Fix.** The page says so. The program is unchanged: not checking dates would let it trust an expired certificate.
