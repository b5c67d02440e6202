# A low meter was trusted once the other's link failed

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_lost_and_late_meters.py`.

**How it showed.** An independent check of the caps let one of two meters read two thirds, and then stopped the other. The proof cleared a mean of 1,020 kW under a cap of 900, and 433 kW of export were leased under a cap of 300.

**Cause.** The bounds were the span of the fresh meters, even if that was one. Only import needed two meters to release anything.

**Fix.** Each meter's record keeps how it last differed from each other one. A lost meter stands in by that ratio, and by that difference in the bounds. On the side on which it showed more, the most is all that the feeder can carry. One meter alone leases no export.

**Cost.** While only one of two meters reports, farms export no more than their shares. A meter that goes wrong only after the other is lost releases nothing, but its reading is still believed in the verdict, under the alarm `meter_fault`.
