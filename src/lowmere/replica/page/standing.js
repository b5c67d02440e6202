// What a feeder's figures amount to, in a level and a few words.

import { count, percent } from "./format.js";

const LEVELS = ["bad", "warn", "unknown", "good"]; // worst first

// As in health.py.
const MANY_REFUSALS = 3;
const MANY_IN_FALLBACK = 0.1;

const WELL_OVER = 1.05; // of the cap: more than a meter's noise about a draw that is steered close to it

const ALARMS = {
  cap_breached: "Cap breached earlier",
  overload_forecast: "Overload forecast",
  temporary_cap_unchecked: "Temporary cap unchecked",
  beyond_connection: "Load beyond a connection",
  sum_implausible: "Implausible sum",
};

const is = (level, words) => ({ level, words });

/** Only a fresh measurement is good news. A check is none. */
function measured(now) {
  if (now?.age_s == null) return is("warn", "No live reading");
  if (now.is_doubted) return is("unknown", "Meter in doubt");
  if (now.draw_kw === null) return is("good", "Being measured");
  const part = percent(Math.abs(now.draw_kw) / Math.max(now.cap_kw, 1));
  return is("good", `${now.draw_kw < 0 ? "Exporting" : "At"} ${part} of the cap`);
}

/** The draw in one sentence, for under a verdict that is about something else. */
export function drawInWords({ live }) {
  const { level, words } = measured(live?.now);
  if (level !== "good" || live.now.draw_kw === null) return `${words}.`;
  const when = live.now.is_mean ? " in the last quarter-hour" : " now";
  return `${words}${when}${live.now.source === "farms" ? ", by the farms' sum" : ""}.`;
}

/** A mean is too old, and the farms' sum too coarse, to say so before the alarm does. */
function isOver({ now, overload }) {
  if (!now || now.is_mean || now.source === "farms") return Boolean(now && overload);
  if (!(now.draw_kw > now.cap_kw)) return false;
  return now.mean_kw > now.cap_kw || now.draw_kw > WELL_OVER * now.cap_kw || Boolean(overload);
}

export function standing(feeder) {
  const { last, owner, overdue, clock_problem, refusals, orders, in_fallback, farms, live } = feeder;
  const isSure = ({ mean_kw, disputed_kw, cap_kw }) => mean_kw - disputed_kw > cap_kw;
  if (live?.breaches.some(isSure)) return is("bad", "Cap breached");
  if (live?.breaches.length) return is("bad", "Cap may have been breached");
  if (live?.other_breaches.some(({ kind }) => kind === "cap_breached")) return is("bad", "A branch's cap breached");
  if (live?.other_breaches.length) return is("bad", "Export cap breached");
  if (live && isOver(live)) return is("bad", "Over the cap now");
  if (live?.export_breaches.length) return is("bad", "Exported more than the cap");
  if (clock_problem) return is("bad", "Stopped: check the clocks");
  if (feeder.lacks_signers) return is("bad", "Stopped: too few replicas sign");
  if (live?.alarms.length) return is("bad", "Meter fault");
  const alarm = last?.alarms.find(({ kind }) => kind !== "farm_named");
  if (alarm) return is("bad", ALARMS[alarm.kind] ?? "Alarm");
  if (last?.alarms.length) return is("bad", `${count(last.named_farms, "farm")} named`);
  if (!owner || overdue) return is("bad", "Not being checked");
  if (feeder.awaits_farms && !orders.paused && !orders.to_share) return is("unknown", "Waiting for farms");
  if (refusals >= MANY_REFUSALS && !orders.paused) return is("warn", `${count(refusals, "round")} refused`);
  if (orders.to_share) return is("warn", "Held to shares");
  if (orders.shares_until_round || feeder.is_cap_unchecked) return is("warn", "New cap not checked yet");
  if (orders.paused) return is("warn", "Paused");
  if (!last) return is("unknown", "Not checked yet");
  if (last.is_unknown) return is("warn", "Last round's fate unknown");
  if (!last.is_signed) return is("warn", "Last round unsigned");
  if (!last.published) return is("warn", "Last round refused");
  if (in_fallback > MANY_IN_FALLBACK * farms) return is("warn", `${count(in_fallback, "farm")} in fallback`);
  if (feeder.silent > MANY_IN_FALLBACK * farms) return is("warn", `${count(feeder.silent, "farm")} silent`);
  if (last.named_farms) return is("warn", `${count(last.named_farms, "farm")} named`);
  return measured(live?.now);
}

/** Otherwise by name, so that the list keeps still while nothing changes. */
export function worstFirst(feeders) {
  const rank = (feeder) => LEVELS.indexOf(standing(feeder).level);
  return feeders.toSorted(
    (one, other) =>
      rank(one) - rank(other) || one.feeder_id.localeCompare(other.feeder_id, "en", { numeric: true }),
  );
}
