# The operator's page

Date: 2027-01-04. Area: pages.

It has to answer two questions at a glance, from a coordinator that sees no meter and no bill. The work was mostly in
not claiming more than is known.

## How it is built

Plain JavaScript modules and SVG, shipped as they are. A framework or a chart library would have needed a build step or
a vendored copy, for three small charts; neither was tried. Data only ever becomes text nodes, and the content security
policy forbids inline script and any use of `innerHTML`. An update changes only the nodes that differ, so scrolling and
selection survive it.

It asks the same API as the commands, every two seconds. A stream was not built: rounds are an hour long, and a stream
that goes quiet would need the same timer to tell a paused replica from an idle one. Rounds are read again only when
one has been added, since each one's evidence names every farm.

Measured once, on a simulation of 1,500 farms on 110 feeders with a round about every 8 s, confined to 8 cores of a busy
machine:

| | |
|---|---|
| the status | 64 KB; median 0.29 s and worst 1.7 s, of 30 |
| drawing the whole page again, with the filter changing | median 20 ms, of 21 |

Not measured: a feeder of 10,000 farms, a real phone, or any browser but Chromium.

## What real runs showed to be wrong (5401cce)

- **A gauge of each feeder's peak against its cap.** All six read 99.9% or 100.0%. The check is an envelope, and the
  allowance is fitted until it meets the cap, so the gauge alarmed without informing. The list now has a state in
  words, and the chart says what it is.
- **"Parameters are moving", in green,** over six parameters that all read 0.00 after 39 rounds. It went by the range
  that any had covered, so noise was enough. It now goes by the net change, and says "steady". That agrees with
  the finding that the farms' learning adds little.
- **A rising reward is not learning.** It rose from 0 to about 0.7 in the first few rounds of that run while the
  parameters stood still. So it is drawn from zero with a caveat, and the verdict doesn't use it.
- **Panels that disagreed.** The status is up to a second old and the list of rounds is not, so the page said
  "Under the cap" above a newer round that was refused. It now shows no round that the status doesn't know of.

## The cookie

At first it held the token. But a browser sends a cookie to every port of a host, so any other service on a replica's
machine would have been handed an operator's full rights. It now holds a digest that is good for reading only. Sessions
in the store would let a logout cancel a copied cookie, but nobody could log in without a quorum, which is when the
page is needed most.

The cookie was first made from the token's stored digest, so a backup gave a login. It is now made from the token, and
the store holds a digest of each. A key on each replica would also have done, but a replica's folder would then be a login.

## P5

The page has per-slot sums, the median reward, the parameters and lists of names. A browser test reads every answer that
it gets, and fails if a farm is named anywhere but in those lists. It adds no protection to the sums: a viewer sees each
round's, so [what repeated sums leak](../../decisions/privacy-attacks.md) applies to viewers too.
