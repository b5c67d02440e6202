# Solar that never answered counted as stated

Date: 2027-01-09. Area: drivers. Test: `tests/farm/test_untried.py`.

**How it showed.** Five farms had a typo in their solar's address. They passed `farm check` at noon, and once the sun went in, the feeder reached 121% of its cap. Found by an independent check of the farm.

**Cause.** A silent inverter is taken to be asleep, and an untried figure was doubted only after readings above 0, which never came.

**Fix.** The pass records that solar never answered. Such a farm charges nothing, and counts at its connection, until it has measured some sun.
Failing the check was not built, since a sound inverter is silent all night.

**Test.** `tests/farm/test_untried.py`.

**Cost.** A farm that is checked while its inverter sleeps charges nothing until dawn.

## A wrong figure that reads 0

**How it showed.** An independent check of that fix gave five farms an unused input as their solar. They passed at noon, and the feeder again reached 121%.

**Cause.** A sound figure reads 0 at night too, and a farm doesn't know its daylight hours. So 0 was doubted only after a day, since a doubt stopped all charging.

**Fix.** Those are two steps now. From its check until a figure is proved, a farm counts at its connection in each day of the sum, and declares that as its peak.
It may still charge: it never draws more than its connection, and awards go by its net load, which no solar figure changes. The same run now gives 90%, and the five farms charge on their awards.

**Test.** `test_until_its_solar_is_proved_a_farm_counts_at_its_connection_and_still_charges`.

**Cost.** Until the first round after dawn, a farm that was checked after dark takes room from the others' fallback allowance. In a round with no sum its declared peak can close the slot, so neighbours give back that quarter-hour's charge.
A farm whose table names no solar, as with a hybrid inverter or a Modbus profile, may have no panels, so its 0 is believed.

## Still open under an export cap

An independent check of that fix had four of nine farms unproved. Their reserve, demand above net load, passed for sun that the import cap needs. So the export cap yielded, and with no signal the sound farms exported 255 kW under a cap of 100.
That took only a check after dark, so the rule is now off under an export cap, where a 0 is again believed for a day.

A farm that charges nothing, because its solar is unstated or silent, has always added the same reserve to the sum. A check after dark of an inverter that sleeps leads to that. The same independent check measured 264 kW under a cap of 100, and 293 before this fix.
Left to try for both: the owner takes the connections of farms that declare them as their peaks out of the need for sun. Tests marked `still_open` in `tests/farm/test_untried.py` show each.
