// The panels about a feeder's measured draw against the cap, and its live signal.

import { gauge, measuredChart } from "./charts.js";
import { byId, h, roomIn, show } from "./dom.js";
import { SLOT_S, ago, alarmText, clock, kw, percent, sentence, unixOf, whole } from "./format.js";
import { breachInWords, isAboutZero } from "./standing.js";

const SLOTS_SHOWN = 96;
const HELD_FOR_S = 8; // after which a figure that the page has not had again is no longer shown as live
const FAULTS = {
  silent: "silent",
  late: "readings too late",
  stuck: "stuck",
  impossible: "impossible readings",
  lower: "reads less than another meter",
  higher: "reads far too high",
  frozen: "does not follow another meter",
};

/** The feeder as it may be shown `held_s` after the page got it. */
export function aged(feeder, held_s) {
  const { live } = feeder;
  if (!live?.now) return feeder;
  const age_s = live.now.age_s === null ? null : live.now.age_s + held_s;
  return { ...feeder, live: { ...live, now: held_s > HELD_FOR_S ? null : { ...live.now, age_s } } };
}

export function showLive(view, { now_s, is_charging_held }) {
  const live = view.feeder.live ?? { now: null, cap_breaches: [], export_breaches: [], alarms: [] };
  showDraw(live, measuredSlots(view), now_s, view.feeder.nominal_cap_kw);
  showSignal(live, view.feeder.unseen, is_charging_held);
}

const figure = (words, value, level) => h("li", h(level ? `b.${level}` : "b", value), h("span.note", words));

/** Each cap's gravest breach of the last hour. */
function breachesByCap(breaches) {
  return [...new Set(breaches.map(({ name }) => name))].map((name) => {
    const [first, ...others] = breaches.filter((each) => each.name === name);
    const also = others.map(({ start_s, verdict }) => `${verdict === "over" ? "" : "possibly "}${clock(start_s)}`);
    return h("p.bad", breachInWords(first), also.length > 0 && ` Also from ${also.join(", ")}.`);
  });
}

const exportInWords = ({ start_s, mean_kw, cap_kw }) =>
  h("p.bad", `From ${clock(start_s)} it exported a mean of ${kw(-mean_kw)}, over the cap of ${kw(cap_kw)}.`);

function readings(now) {
  const flow = (draw_kw) => (isAboutZero({ ...now, draw_kw }) ? "about 0 kW" : draw_kw < 0 ? `${kw(-draw_kw)} out` : kw(draw_kw));
  const overIf = (draw_kw) => draw_kw > now.cap_kw && "warn";
  const when = now.is_mean ? "last quarter-hour's mean" : now.draw_kw < 0 && !isAboutZero(now) ? "exported now" : "now";
  return h(
    "div",
    h(
      "ul.tally",
      figure(now.is_doubted ? `${when}, by a meter in doubt` : when, flow(now.draw_kw), overIf(now.draw_kw)),
      !now.is_mean && figure("this quarter-hour's mean", now.mean_kw === null ? "–" : flow(now.mean_kw), overIf(now.mean_kw)),
      figure("cap", kw(now.cap_kw)),
      figure("headroom unused", kw(Math.max(now.unused_kw - now.caps[0].reserved_kw, 0))),
    ),
    gauge(now.draw_kw, now.cap_kw, roomIn("live")),
  );
}

/** Why a flow that the page shows is not known to be under its cap. */
function doubtInWords({ kind, branch_id, verdict, verdict_on, least_kw, most_kw, doubt }) {
  const name = { import: "The draw", export: `The export${branch_id && ` of branch ${branch_id}`}`, branch: `The draw of branch ${branch_id}` }[kind];
  if (verdict !== "may_be_over" || verdict_on === "mean" || most_kw === null) return null;
  return h("p.note", `${name} may be from ${whole(Math.max(least_kw, 0))} to ${kw(most_kw)}, since ${doubt}.`);
}

function noReading(now) {
  if (now?.age_s != null) return h("p", "It is being measured. A viewer is shown each quarter-hour's mean once it has ended.");
  const cause = now?.source === "farms" ? "The farms have given no fresh sum." : "No meter has a fresh reading.";
  return h(
    "div",
    h("p.verdict.state.warn", "No live reading"),
    h("p", now ? cause : "There is no recent word from the feeder's owner."),
  );
}

function showDraw({ now, cap_breaches, export_breaches }, slots, now_s, export_cap_kw) {
  const isSummed = now?.source === "farms";
  show(
    "live",
    h(
      "h2",
      "Real draw",
      now?.age_s != null && h("small", `${isSummed ? "the farms' sum, " : ""}measured ${ago(now.age_s)}`),
    ),
    now?.draw_kw != null ? readings(now) : noReading(now),
    h("div", now?.caps.map(doubtInWords)),
    h("div", breachesByCap(cap_breaches), export_breaches.map(exportInWords)),
    slots.length > 0 && [
      h("ul.legend", h("li.draw", "Quarter-hour mean"), h("li.cap", "Cap"), h("li.over", "Over the cap")),
      measuredChart(slots, now_s, export_cap_kw, roomIn("live")),
    ],
    h(
      "p.note",
      isSummed && "This is the sum of the farms' own meters, with noise. It lacks absent farms and other load. ",
      "The cap applies to each quarter-hour's mean. Export is below zero. A gap had too few readings.",
    ),
  );
}

/** The last day's measured quarter-hours, oldest first: from the rounds, and then from the owner. */
function measuredSlots({ rounds, measured }) {
  const slots = new Map();
  for (const { start, measured_kw, measured_caps_kw } of rounds.toReversed()) {
    const first_s = Math.floor(unixOf(start) / SLOT_S) * SLOT_S;
    measured_caps_kw.forEach((cap_kw, index, all) => {
      const [start_s, mean_kw] = [first_s - (all.length - index) * SLOT_S, measured_kw[index]];
      if (mean_kw !== null && cap_kw !== null) slots.set(start_s, { start_s, mean_kw, cap_kw });
    });
  }
  for (const slot of measured) slots.set(slot.start_s, slot);
  const sorted = [...slots.values()].sort((one, other) => one.start_s - other.start_s);
  return sorted.filter((slot) => slot.start_s > sorted.at(-1).start_s - SLOTS_SHOWN * SLOT_S);
}

/** The last signal, as a heading and a sentence. */
function signalInWords(now) {
  if (!now) return ["Not known"];
  if (now.why_no_signal) return ["Not sent", `${sentence(now.why_no_signal)} Farms keep to their fallback allowance.`];
  if (now.cut === null) return ["Sent", "Its figures follow the draw, so viewers are not shown them."];
  if (now.discharge_kw > 0) return [`Discharge ${kw(now.discharge_kw)}`, "No charging. Batteries are asked to relieve the feeder."];
  if (now.cut > 0) return [`Cut ${percent(now.cut)}`, "Batteries give up that part of their charging."];
  return [`Increment ${kw(now.increment_kw)}`, "The measured headroom that batteries may add to their charging."];
}

const row = (words, value_kw) => h("p.row", h("span", words), h("b", kw(value_kw)));

function roomToCharge(now, isHeld) {
  if (isHeld) return h("p.warn", "None, since charging is held.");
  if (now.bold_room_kw === null) return h("p", "None is awarded while farms keep to their shares.");
  return [
    row("With no grant, at most", now.firm_room_kw),
    now.firm_only ? h("p.warn", "No award is released.") : row("Awarded", now.bold_room_kw),
  ];
}

function showSignal({ now, alarms }, unseen, isHeld) {
  const meter = ([name, fault]) =>
    h("p.row", h("span", name), h(`span.state.${fault ? "warn" : "good"}`, FAULTS[fault] ?? "sound"));
  const [heading, words] = signalInWords(now);
  const meters = Object.entries(now?.meters ?? {});
  const reserves = (now?.reserves ?? []).filter((each) => each.kw >= 0.5);
  show(
    "signal",
    h("h2", "Live signal"),
    h(now && !now.why_no_signal ? "p.verdict" : "p.verdict.unknown", heading),
    words && h("p", words),
    now?.why_charging_waits && h("p.warn", sentence(now.why_charging_waits)),
    now && h("p.note", `Batteries are allowed ${now.response_s} s to answer it.`),
    h(
      "ul.entries",
      now && h("li", h("h3", "Room to charge ", h("span.note", "this quarter-hour")), roomToCharge(now, isHeld)),
      reserves.length > 0 &&
        h(
          "li",
          h("h3", "Reserved ", h("span.note", "for what can't be seen")),
          reserves.map((each) => row(each.label, each.kw)),
        ),
      h(
        "li",
        h("h3", "Meters"),
        meters.map(meter),
        !meters.length && !unseen && h("p.note", now ? "None has been heard." : "Not known."),
        unseen &&
          h(
            "p.note",
            `One frees ${kw(unseen.one_meter_frees_kw)}. Two would free reserves of up to ${kw(unseen.total_kw)}, or ${percent(unseen.part_of_cap)} of the cap, besides those for absent farms`,
            unseen.meters_would_pay ? ", and would pay off." : ".",
          ),
        alarms.map((alarm) => h("p.bad", sentence(alarmText(alarm)))),
      ),
    ),
  );
}
