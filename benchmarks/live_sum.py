"""The live sum's real machines on a modelled network: how many ticks give a sum, and what it costs a line."""

import argparse
import time

import numpy as np

from lowmere.core.secagg.live.values import TICK_S
from tests.secagg.live_rig import Feeder

HOUR, MONTH_S = int(3600 / TICK_S), 30 * 86400
# Each message has a WebSocket's header and a TLS record's. Each packet has TCP's and IPv4's, and an ack.
FRAMING_BYTES, PACKET_BYTES, HEADER_BYTES = 4 + 22, 1400, 2 * 52


def main() -> None:
    parser = argparse.ArgumentParser("benchmarks/live_sum", description=__doc__)
    parser.add_argument("--farms", type=int, default=900)
    parser.add_argument("--hours", type=int, default=4)
    parser.add_argument("--late", type=float, default=0.05, help="the part of all replies that are late")
    parser.add_argument("--late-s", type=float, nargs=2, default=(1.0, 12.0), help="by between these")
    parser.add_argument("--outages", type=float, default=0.08, help="of a farm in an hour, of 20 s to 2 h")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    feeder, began_s = Feeder(options.farms, options.seed), time.process_time()
    rng = feeder.rng
    feeder.delay_s = lambda farm, reply: rng.uniform(*options.late_s) if rng.random() < options.late else 0.0
    for _ in range(options.hours * HOUR):
        for place in np.flatnonzero(rng.random(options.farms) < options.outages / HOUR):
            if (farm := feeder.farms[place]).line and rng.random() < 0.25:
                feeder.reboot(farm, 20 * 360 ** rng.random())
            elif farm.line and not farm.is_silent:
                farm.is_silent = True
                feeder.after(20 * 360 ** rng.random(), lambda farm=farm: feeder.connect(farm))
        feeder.run(1)
    readings, waits_s = (
        feeder.readings,
        np.subtract(feeder.read_s, [each.taken_s for each in feeder.readings]),
    )
    wrong = sum(feeder.error_kw(each) != 0 for each in readings)
    print(f"{len(readings)} of {feeder.ticks} summed ({len(readings) / feeder.ticks:.1%}), {wrong} wrongly")
    print(f"tick to sum: median {np.median(waits_s):.1f} s, p99 {np.quantile(waits_s, 0.99):.1f} s")
    print(f"longest gap {np.diff(feeder.read_s).max():.0f} s")
    print(f"{feeder.deals / options.hours:.1f} deals an hour")
    print(f"farms absent from a sum: {np.mean([each.absent.mean() for each in readings]):.1%}")
    month_mb = dict.fromkeys((kind for _, kind in feeder.bytes), 0.0)
    for (site_id, kind), size in feeder.bytes.items():
        count = feeder.messages[site_id, kind]
        size += count * (FRAMING_BYTES + HEADER_BYTES * np.ceil(size / count / PACKET_BYTES))
        month_mb[kind] += size / options.farms * MONTH_S / (3600 * options.hours) / 1e6
    kinds = ", ".join(f"{kind} {mb:.1f}" for kind, mb in month_mb.items())
    print(f"a mean farm's month, if no ack is shared: {sum(month_mb.values()):.0f} MB ({kinds})")
    answers = sum(count for (_, kind), count in feeder.messages.items() if kind.endswith("Answer"))
    kept = sum(
        size for (_, kind), size in feeder.bytes.items() if kind.startswith(("Entry", "StockQ", "StockS"))
    )
    print(f"a keeper's hour: {kept / answers * HOUR / 1e6:.2f} MB more, without framing")
    print(f"CPU in all: {(time.process_time() - began_s) / feeder.ticks * 1000:.1f} ms a tick")


if __name__ == "__main__":
    main()
