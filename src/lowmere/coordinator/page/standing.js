// What a feeder's figures amount to, in a level and a few words.

import { count } from "./format.js";

const LEVELS = ["bad", "warn", "unknown", "good"]; // worst first

// As in health.py.
const MANY_REFUSALS = 3;
const MANY_IN_FALLBACK = 0.1;

export function standing({ last, owner, overdue, clock_problem, refusals, orders, in_fallback, farms }) {
  const is = (level, words) => ({ level, words });
  if (clock_problem) return is("bad", "Stopped: check the clocks");
  if (last?.alarms.length) return is("bad", "Alarm");
  if (!owner || overdue) return is("bad", "Not being checked");
  if (refusals >= MANY_REFUSALS && !orders.paused) return is("bad", `${count(refusals, "round")} refused`);
  if (orders.to_share) return is("warn", "Held to shares");
  if (orders.paused) return is("warn", "Paused");
  if (!last) return is("unknown", "Not checked yet");
  if (!last.published) return is("warn", "Last round refused");
  if (in_fallback > MANY_IN_FALLBACK * farms) return is("warn", `${count(in_fallback, "farm")} in fallback`);
  return is("good", "Under the cap");
}

/** Otherwise by name, so that the list keeps still while nothing changes. */
export function worstFirst(feeders) {
  const rank = (feeder) => LEVELS.indexOf(standing(feeder).level);
  return feeders.toSorted(
    (one, other) =>
      rank(one) - rank(other) || one.feeder_id.localeCompare(other.feeder_id, "en", { numeric: true }),
  );
}
