# A feeder meter's word that it is prompt

Date: 2027-01-10. Area: drivers. Test: `tests/meter/test_delay_check.py`.

**How it showed.** Found by an independent reading of the known limits. With `is_prompt = true`, MQTT readings with no time were dated by their arrival on the installer's word. Two such meters that are 60 s late swing a feeder up to 135% of its cap until the owner finds the delay.

**Fix.** `meter check --step` times a step that the installer makes, for any kind of source. A source with no time is read only after its exact table has passed, and a failed check withdraws the pass.
The measure is for how long readings went on showing the old draw, so a meter that reports every 5 s is not called late.

**Not built.** The substation's computer commands no battery, so it can't make the step itself. Comparing the two meters would miss a gateway that both share.

**What is left.** A delay that begins after the check is found only by the owner, from the batteries' sum. An installer who presses the key late gets no pass, since the step then spoils the level before it.
