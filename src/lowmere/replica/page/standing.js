// What a feeder's figures amount to, in a level and a few words.

import { count, percent } from "./format.js";

const LEVELS = ["bad", "warn", "unknown", "good"]; // worst first

// As in health.py.
const MANY_REFUSALS = 3;
const MANY_IN_FALLBACK = 0.1;
const LONG_OVER_S = 30;

const WELL_OVER = 1.05; // of the cap: more than a meter's noise about a draw that is steered close to it

const is = (level, words) => ({ level, words });

/** Only a fresh reading from a sound meter is good news. A check is no measurement. */
function measured(live) {
  if (!live) return is("unknown", "Draw not measured");
  if (live.now?.draw_kw == null) return is("warn", "No live reading");
  if (live.now.is_doubted) return is("unknown", "Meter in doubt");
  return is("good", `At ${percent(live.now.draw_kw / Math.max(live.now.cap_kw, 1))} of the cap`);
}

function isOver(now) {
  if (!(now?.draw_kw > now?.cap_kw)) return false;
  return now.mean_kw > now.cap_kw || now.draw_kw > WELL_OVER * now.cap_kw || now.over_cap_s >= LONG_OVER_S;
}

export function standing(feeder) {
  const { last, owner, overdue, clock_problem, refusals, orders, in_fallback, farms, live } = feeder;
  const isSure = ({ mean_kw, disputed_kw, cap_kw }) => mean_kw - disputed_kw > cap_kw;
  if (live?.breaches.some(isSure)) return is("bad", "Cap breached");
  if (live?.breaches.length) return is("bad", "Cap may have been breached");
  if (isOver(live?.now)) return is("bad", "Over the cap now");
  if (clock_problem) return is("bad", "Stopped: check the clocks");
  if (feeder.lacks_signers) return is("bad", "Stopped: too few replicas sign");
  if (live?.alarms.length) return is("bad", "Meter fault");
  if (last?.alarms.some(({ kind }) => kind !== "farm_named")) return is("bad", "Alarm");
  if (last?.alarms.length) return is("bad", `${count(last.named_farms, "farm")} named`);
  if (!owner || overdue) return is("bad", "Not being checked");
  if (feeder.awaits_farms && !orders.paused && !orders.to_share) return is("unknown", "Waiting for farms");
  if (refusals >= MANY_REFUSALS && !orders.paused) return is("warn", `${count(refusals, "round")} refused`);
  if (orders.to_share) return is("warn", "Held to shares");
  if (orders.shares_until_round) return is("warn", "New cap not checked yet");
  if (orders.paused) return is("warn", "Paused");
  if (!last) return is("unknown", "Not checked yet");
  if (last.is_unknown) return is("warn", "Last round's fate unknown");
  if (!last.is_signed) return is("warn", "Last round unsigned");
  if (!last.published) return is("warn", "Last round refused");
  if (in_fallback > MANY_IN_FALLBACK * farms) return is("warn", `${count(in_fallback, "farm")} in fallback`);
  if (last.named_farms) return is("warn", `${count(last.named_farms, "farm")} named`);
  return measured(live);
}

/** Otherwise by name, so that the list keeps still while nothing changes. */
export function worstFirst(feeders) {
  const rank = (feeder) => LEVELS.indexOf(standing(feeder).level);
  return feeders.toSorted(
    (one, other) =>
      rank(one) - rank(other) || one.feeder_id.localeCompare(other.feeder_id, "en", { numeric: true }),
  );
}
