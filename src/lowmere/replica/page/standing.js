// What a feeder's figures amount to, in a level and a few words.

import { count, percent } from "./format.js";

const LEVELS = ["bad", "warn", "unknown", "good"]; // worst first

// As in health.py.
const MANY_REFUSALS = 3;
const MANY_IN_FALLBACK = 0.1;

const ALARMS = {
  cap_breached: "Cap breached earlier",
  overload_forecast: "Overload forecast",
  temporary_cap_unchecked: "Temporary cap unchecked",
  beyond_connection: "Load beyond a connection",
  sum_implausible: "Implausible sum",
  export_over_cap: "Export cap breached earlier",
  export_cap_unheld: "Export cap at risk",
  feeder_needs_solar: "Export cap at risk",
  branch_needs_solar: "Export cap at risk",
  draw_not_recorded: "Draw not recorded",
  meter_missing: "Meter fault",
  meter_fault: "Meter fault",
  meters_differ: "Meter fault",
  meter_reads_low: "Meter fault",
};

const is = (level, words) => ({ level, words });

const capOf = ({ kind, branch_id }) =>
  ({ import: "the cap", export: "the export cap", branch: `the cap of branch ${branch_id}` })[kind];

/** How much of its cap the feeder's flow takes, in whichever direction that is. */
function partInWords(now) {
  if (now.draw_kw === null) return "Being measured";
  const cap = (now.draw_kw < 0 && now.caps.find(({ kind }) => kind === "export")) || now.caps[0];
  const part = percent(Math.abs(now.draw_kw) / Math.max(cap.cap_kw, 1));
  return `${now.draw_kw < 0 ? "Exporting" : "At"} ${part} of ${capOf(cap)}`;
}

/** Only a fresh measurement under every cap is good news. A check is none. The server gives each verdict. */
function measured(now) {
  if (now?.age_s == null) return is("warn", "No live reading");
  const over = now.caps.find(({ kw, cap_kw }) => kw > cap_kw);
  if (over) return is("warn", `${over.verdict === "over" ? "Over" : "May be over"} ${capOf(over)}`);
  if (now.is_doubted) return is("unknown", "Meter in doubt");
  const unsure = now.caps.find(({ verdict }) => verdict !== "under");
  if (!unsure) return is("good", partInWords(now));
  if (unsure.verdict === "may_be_over") return is("unknown", `${partInWords(now)}; may be over ${capOf(unsure)}`);
  return now.draw_kw === null ? is("unknown", "Being measured") : is("warn", `No live reading for ${capOf(unsure)}`);
}

/** The draw in one sentence, for under a verdict that is about something else. */
export function drawInWords({ live }) {
  const now = live?.now;
  if (now?.draw_kw == null || now.is_doubted) return `${measured(now).words}.`;
  const when = now.is_mean ? " in the last quarter-hour" : " now";
  return `${partInWords(now)}${when}${now.source === "farms" ? ", by the farms' sum" : ""}.`;
}

/** The cap that a flow is surely over, or that the alarm is about. */
function overCap({ now, overload }) {
  const longest = now?.caps.toSorted((one, other) => other.over_cap_s - one.over_cap_s)[0];
  return now?.caps.find(({ verdict }) => verdict === "over") ?? (overload && longest);
}

export function standing(feeder) {
  const { last, owner, overdue, clock_problem, refusals, orders, in_fallback, farms, live } = feeder;
  if (live?.breaches.some(({ verdict }) => verdict === "over")) return is("bad", "Cap breached");
  if (live?.breaches.length) return is("bad", "Cap may have been breached");
  if (live?.other_breaches.some(({ kind }) => kind === "cap_breached")) return is("bad", "A branch's cap breached");
  if (live?.other_breaches.length) return is("bad", "Export cap breached");
  const over = live && overCap(live);
  if (over) return is("bad", `${over.verdict === "over" ? "Over" : "May be over"} ${capOf(over)} now`);
  if (live?.export_breaches.length) return is("bad", "Exported more than the cap");
  if (clock_problem) return is("bad", "Stopped: check the clocks");
  if (feeder.lacks_signers) return is("bad", "Stopped: too few replicas sign");
  if (feeder.is_held_by_copy) return is("bad", "Waiting for the outside copy");
  if (live?.alarms.length) return is("bad", ALARMS[live.alarms[0].kind] ?? "Alarm");
  const alarm = last?.alarms.find(({ kind }) => kind !== "farm_named");
  if (alarm) return is("bad", ALARMS[alarm.kind] ?? "Alarm");
  if (last?.alarms.length) return is("bad", `${count(last.named_farms, "farm")} named`);
  if (!owner || overdue) return is("bad", "Not being checked");
  if (feeder.awaits_farms && !orders.paused && !orders.to_share) return is("unknown", "Waiting for farms");
  const held = orders.to_share ? "Held to shares, and " : "";
  if (refusals >= MANY_REFUSALS && !orders.paused) return is("warn", `${held}${count(refusals, "round")} refused`);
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
