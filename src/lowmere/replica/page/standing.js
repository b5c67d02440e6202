// What a feeder's figures amount to, in a level and a few words.

import { capitalised, clock, count, kw, percent } from "./format.js";

const LEVELS = ["bad", "warn", "unknown", "good"]; // worst first
const BY_NAME = new Intl.Collator("en", { numeric: true });

// As in health.py.
const MANY_REFUSALS = 3;
const MANY_IN_FALLBACK = 0.1;

// Of a cap, as in cli/status.py. A flow under this is in doubt only for what can't be seen, which is no news.
const NEAR_CAP = 0.5;

const ALARMS = {
  overload_forecast: "Overload forecast",
  temporary_cap_unchecked: "Temporary cap unchecked",
  beyond_connection: "Load beyond a connection",
  sum_implausible: "Implausible sum",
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

/** A cap's name, as the API gives it with a breach: `import`, `export`, `branch ID` or `export branch ID`. */
export const nameOf = ({ kind, branch_id }) => (branch_id ? `${kind === "export" ? "export " : ""}branch ${branch_id}` : kind);
export const capCalled = (name) =>
  name === "import" ? "cap" : name === "export" ? "export cap" : name.replace(/^(export )?/, "$1cap of ");
const capOf = (cap) => `the ${capCalled(nameOf(cap))}`;

function breachTitle({ name, verdict }) {
  return capitalised(`${capCalled(name)} ${verdict === "over" ? "breached" : "may have been breached"}`);
}

/** One of `cap_breaches`, with its figures. */
export function breachInWords({ name, start_s, mean_kw, cap_kw, least_kw, verdict }) {
  const title = `${verdict === "over" ? "Breach" : "Possible breach"}${name === "import" ? "" : ` of the ${capCalled(name)}`}`;
  if (mean_kw <= cap_kw) return `${title}: from ${clock(start_s)}, readings were long over the cap of ${kw(cap_kw)}.`;
  const words = `${title}: the mean from ${clock(start_s)} was ${kw(mean_kw)}, over the cap of ${kw(cap_kw)}.`;
  return verdict === "over" ? words : `${words} It may have been as low as ${kw(Math.max(least_kw, 0))}.`;
}

/** An earlier breach is known only from its round's alarm, which begins with the cap and how sure that is. */
function alarmTitle({ kind, text = "" }) {
  if (!["cap_breached", "export_over_cap"].includes(kind)) return ALARMS[kind] ?? "Alarm";
  return `${capitalised(text.split(": from ")[0])} earlier`;
}

/** A live sum near 0 can read below 0 by its noise alone, which is no export. */
export const isAboutZero = ({ draw_kw, caps }) => draw_kw < 0 && draw_kw > -4 * caps[0].noise_kw;

/** How much of its cap the feeder's flow takes, in whichever direction that is. */
function partInWords(now) {
  if (now.draw_kw === null) return "Being measured";
  if (isAboutZero(now)) return "At about 0% of the cap";
  const cap = (now.draw_kw < 0 && now.caps.find((each) => nameOf(each) === "export")) || now.caps[0];
  const part = percent(Math.abs(now.draw_kw) / Math.max(cap.cap_kw, 1));
  return `${now.draw_kw < 0 ? "Exporting" : "At"} ${part} of ${capOf(cap)}`;
}

/** Whether a cap's flow, or its mean in this quarter-hour, is measured at a large part of it. */
export const isNear = ({ kw, cap_kw, interval_mean_kw, projected_kw, projected_cap_kw }) =>
  Math.max(kw, interval_mean_kw ?? 0, projected_kw ?? 0) > NEAR_CAP * Math.min(cap_kw, projected_cap_kw ?? cap_kw);

/** Of the caps that the server does not find to be kept, those whose own figure is over, and not just its bounds. */
export const isPressing = (cap) => cap.verdict !== "under" && (cap.kw > cap.cap_kw || (cap.verdict_on === "mean" && isNear(cap)));

function overInWords(cap, when = "") {
  const isSure = cap.verdict === "over";
  if (cap.verdict_on === "mean") return `This quarter-hour ${isSure ? "will" : "may"} end over ${capOf(cap)}`;
  return `${isSure ? "Over" : "May be over"} ${capOf(cap)}${when}`;
}

/** The figures behind a verdict that goes by the quarter-hour's mean. Viewers are not given them. */
export function meanInWords({ kind, branch_id, verdict_on, interval_mean_kw, projected_kw, projected_cap_kw, unmeasured_s }) {
  if (verdict_on !== "mean" || projected_kw === null) return null;
  const whose = { import: "The mean", export: `The mean export${branch_id && ` of branch ${branch_id}`}`, branch: `The mean of branch ${branch_id}` }[kind];
  const end = `At the present flow it ends at ${kw(projected_kw)}, against a cap of ${kw(projected_cap_kw)}`;
  const gap = unmeasured_s ? ` That leaves out ${Math.round(unmeasured_s)} s that nothing measured.` : "";
  return `${whose} so far is ${kw(interval_mean_kw)}. ${end}.${gap}`;
}

/** Only a fresh measurement under every cap is good news. A check is none. The server gives each verdict. */
function measured(now) {
  if (now?.age_s == null) return is("warn", "No live reading");
  const over = now.caps.find(isPressing);
  if (over) return is("warn", overInWords(over));
  if (now.is_doubted) return is("unknown", "Meter in doubt");
  const doubted = now.caps.filter(({ verdict }) => verdict !== "under");
  const unsure = doubted.find(isNear) ?? doubted[0];
  if (!unsure) return now.is_mean ? is("unknown", `${partInWords(now)} in the last quarter-hour`) : is("good", partInWords(now));
  const doubt = isNear(unsure) ? "may be over" : "not proved to be under";
  if (unsure.verdict === "may_be_over") return is("unknown", `${partInWords(now)}; ${doubt} ${capOf(unsure)}`);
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
  const lasted_s = ({ over_cap_s, heading_over_s }) => Math.max(over_cap_s, heading_over_s);
  const longest = now?.caps.toSorted((one, other) => lasted_s(other) - lasted_s(one))[0];
  return now?.caps.find(({ verdict }) => verdict === "over") ?? (overload && longest);
}

/** The name of the cap that has been breached, or is or may be passed; else null. */
export function troubledCap(live) {
  const over = live && (overCap(live) || live.now?.caps.find(isPressing));
  return live?.cap_breaches[0]?.name ?? (over ? nameOf(over) : null);
}

/** The names of a feeder's caps that were breached in the last hour, are or may be passed now, or have an alarm. */
export function limitsInTrouble({ live, alarmed_branches = [] }) {
  const over = (live?.now?.caps ?? []).filter((cap) => cap.verdict === "over" || isPressing(cap)).map(nameOf);
  const breached = (live?.cap_breaches ?? []).map(({ name }) => name);
  return [...new Set([...over, ...breached, ...alarmed_branches.map((each) => `branch ${each}`)])];
}

export function standing(feeder) {
  const { last, owner, overdue, clock_problem, refusals, orders, farms, revoked, live, doubted_branches = [] } = feeder;
  const [in_fallback, silent] = [feeder.in_fallback - revoked, feeder.silent - revoked];
  const [breach, over] = live ? [live.cap_breaches[0], overCap(live)] : [];
  if (breach && (breach.verdict === "over" || over?.verdict !== "over")) return is("bad", breachTitle(breach));
  if (over) return is("bad", overInWords(over, " now"));
  if (live?.export_breaches.length) return is("bad", "Exported more than the cap");
  if (clock_problem) return is("bad", "Stopped: check the clocks");
  if (feeder.lacks_signers) return is("bad", "Stopped: too few replicas sign");
  if (feeder.is_held_by_copy) return is("bad", "Waiting for the outside copy");
  if (live?.alarms.length) return is("bad", alarmTitle(live.alarms[0]));
  const alarm = last?.alarms.find(({ kind }) => kind !== "farm_named");
  if (alarm) return is("bad", alarmTitle(alarm));
  if (last?.alarms.length) return is("bad", `${count(last.named_farms, "farm")} named`);
  if (!owner || overdue) return is("bad", "Not being checked");
  const likely = doubted_branches.find((each) => each.is_likely_over);
  if (likely) return is("bad", `Usual load is over the cap of branch ${likely.branch_id}`);
  if (live?.now?.age_s != null && live.now.caps.some(isPressing)) return measured(live.now);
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
  if (silent > MANY_IN_FALLBACK * farms) return is("warn", `${count(silent, "farm")} silent`);
  if (last.named_farms) return is("warn", `${count(last.named_farms, "farm")} named`);
  const [draw, [doubted]] = [measured(live?.now), doubted_branches];
  if (draw.level !== "good" || !doubted) return draw;
  return is("unknown", `${draw.words}; peaks may not fit the cap of branch ${doubted.branch_id}`);
}

/** Of the red ones, those that are over a cap come first. Otherwise by name, so that the list keeps still while nothing changes. */
export function worstFirst(feeders) {
  const isSurelyOver = ({ live }) => [live?.cap_breaches, live?.now?.caps].flat().some((each) => each?.verdict === "over");
  const rank = (feeder) => {
    const level = LEVELS.indexOf(standing(feeder).level);
    return level || (isSurelyOver(feeder) ? -2 : troubledCap(feeder.live) ? -1 : 0);
  };
  const ranks = new Map(feeders.map((feeder) => [feeder, rank(feeder)]));
  return feeders.toSorted((one, other) => ranks.get(one) - ranks.get(other) || BY_NAME.compare(one.feeder_id, other.feeder_id));
}
