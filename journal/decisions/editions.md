# A signal names the edition of its orders

Date: 2027-01-10. Area: live loop. Test: `tests/schedules/whole/test_editions.py`.

**Problem.** Signals came by datagram, and orders only in a session. A farm whose address had changed drew 120 kW for 161 s under a confirmed limit of 30. After a planned stop with 100,000 farms listed, `to-share` took 100 s to be heard.
The wait is deliberate: after a failure, farms spread their greetings over two minutes, since 40,000 handshakes at once would lapse every grant. With limits that change every 5 minutes, 40% of feeders get a new one in that time.

The options were compared by reading and arithmetic. Only the last was built.

| option | price |
|---|---|
| A farm that lacks an order greets at once | Each change in those two minutes brings back a whole feeder's handshakes, and a farm with UDP but no TCP never hears it |
| Count a session's messages in each reply | It finds a dead session, but a farm that waits its turn has none to count |
| The owner signals only farms that have acknowledged | Each change costs a datagram from every farm before the next signal, and farms of 0.7.0 acknowledge nothing |
| An edition is a counter of each owner | Every takeover sends every farm its caps again, though nothing has changed |
| An edition is a hash of the caps as sent | Those move with each round. On a narrow link `Open` waits in the send window, and every farm would fetch a second copy around it |
| The farm hashes what it holds | The next release that adds a field to the caps would stop every older farm's grants |
| **A hash of what is stored, which the owner names. A farm that lacks it fetches it by datagram** | About 8 bytes in each signal and 7 in each report, and one small datagram for each change |

**The rule.** The digest covers the stored caps, the orders that send farms to their shares, and the listings. So owners agree on it, and a round does not change it.
`NewRoundInputs` names it, and is sent after any `SiteConfig` and `FallBack`, so a line that is cut leaves the farm without the edition. `TickClient` is the only way for a signal into a farm, and passes none whose edition the farm lacks.
It keeps the signal until the edition comes, so a cap that crosses a signal costs no grant. Each owner also numbers its editions, so that caps which a slow session brings late can't undo newer ones.

**Catching up.** The owner tells every farm of a new edition by datagram, and again at each report that acknowledges another. A farm gives its session a second, and then asks. The answer is the same two messages, deflated.
The farm then pings its connection, which finds a dead one. A listing still needs a session, because what a farm may be told after a loss of changes rests on its `Hello`. So the request holds the farm's listing, and only a farm whose own has changed is told to greet at once.

**What it does not do.** The edition is under the datagram's seal, and not under the signature, which farms of 0.7.0 could then not check. Either needs a listed replica's key.
Farms of 0.7.0 ignore it, and keep both their signals and the bug until they are upgraded. So do new farms under an owner of 0.7.0.
