// The panels about a feeder's meter: its real draw against the cap, and the live signal.

import { gauge, measuredChart } from "./charts.js";
import { byId, h, roomIn, show } from "./dom.js";
import { SLOT_S, ago, clock, kw, percent, sentence, twoPlaces, unixOf } from "./format.js";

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
  const { live } = view.feeder;
  byId("feeder").classList.toggle("unmetered", !live);
  if (!live) {
    const words = "This feeder has no meter, so a breach would go unseen. Farms keep to the firm allowance.";
    return show("live", h("h2", "Real draw"), h("p", h("b", "Not measured. "), words));
  }
  showDraw(live, measuredSlots(view), now_s);
  showSignal(live, is_charging_held);
}

const figure = (words, value, level) => h("li", h(level ? `b.${level}` : "b", value), h("span.note", words));

function showDraw({ now, breaches }, slots, now_s) {
  const isRead = now && now.draw_kw !== null;
  const mean = now?.mean_kw == null ? "–" : kw(now.mean_kw);
  const overIf = (draw_kw) => draw_kw > now.cap_kw && "warn";
  const breach = ({ start_s, mean_kw, cap_kw, disputed_kw }) => {
    const words = `the mean from ${clock(start_s)} was ${kw(mean_kw)}, over the cap of ${kw(cap_kw)}`;
    if (mean_kw - disputed_kw > cap_kw) return h("p.bad", `Breach: ${words}.`);
    return h("p.bad", `Possible breach: ${words}. Another meter's was ${kw(mean_kw - disputed_kw)}.`);
  };
  show(
    "live",
    h("h2", "Real draw", isRead && h("small", `measured ${ago(now.age_s)}`)),
    isRead
      ? h(
          "div",
          h(
            "ul.tally",
            figure(now.is_doubted ? "now, by a meter in doubt" : "now", kw(now.draw_kw), overIf(now.draw_kw)),
            figure("this quarter-hour's mean", mean, overIf(now.mean_kw)),
            figure("cap", kw(now.cap_kw)),
            figure("headroom unused", kw(now.unused_kw)),
          ),
          gauge(now.draw_kw, now.cap_kw, roomIn("live")),
        )
      : h(
          "div",
          h("p.verdict.state.warn", "No live reading"),
          h("p", now ? "No meter has a fresh reading." : "There is no recent word from the feeder's owner."),
        ),
    h("div", breaches.map(breach)),
    slots.length > 0 && [
      h("ul.legend", h("li.draw", "Quarter-hour mean"), h("li.cap", "Cap"), h("li.over", "Over the cap")),
      measuredChart(slots, now_s, roomIn("live")),
    ],
    h("p.note", "The cap applies to each quarter-hour's mean. A gap had too few readings. Times are UTC."),
  );
}

/** The last day's measured quarter-hours, oldest first: from the rounds, and then from the owner. */
function measuredSlots({ rounds, measured }) {
  const [caps, slots] = [new Map(), new Map()];
  for (const round of rounds.toReversed()) {
    const first_s = Math.floor(unixOf(round.start) / SLOT_S) * SLOT_S;
    round.measured_kw.forEach((mean_kw, index, all) => {
      const start_s = first_s - (all.length - index) * SLOT_S;
      const cap_kw = caps.get(start_s);
      if (mean_kw !== null && cap_kw !== undefined) slots.set(start_s, { start_s, mean_kw, cap_kw });
    });
    round.hour_caps_kw.forEach((cap_kw, index) => caps.set(first_s + index * SLOT_S, cap_kw));
  }
  for (const slot of measured) slots.set(slot.start_s, slot);
  const sorted = [...slots.values()].sort((one, other) => one.start_s - other.start_s);
  return sorted.filter((slot) => slot.start_s > sorted.at(-1).start_s - SLOTS_SHOWN * SLOT_S);
}

// Only a level of 1 is shown as that, since any other leaves farms less after a lapse.
const levelText = (level) => (level > 0.99 && level < 1 ? Math.min(level, 0.999).toFixed(3) : twoPlaces(level));

function levelInWords({ level, firm_only }) {
  const allowance = firm_only ? "the firm allowance" : "the bold allowance";
  if (level >= 1) return `Farms may charge up to ${allowance}.`;
  if (level >= 0) return `Farms may charge ${percent(level)} of what ${allowance} gives.`;
  return `No charging. Batteries are asked to take on ${percent(-level)} of their farms' load.`;
}

function showSignal({ now, alarms }, isHeld) {
  const level = (fault) => (fault ? "warn" : "good");
  const meter = ([name, fault]) =>
    h("p.row", h("span", name), h(`span.state.${level(fault)}`, FAULTS[fault] ?? "sound"));
  const room = (words, room_kw) => h("p.row", h("span", words), h("b", kw(room_kw)));
  const isSent = now && now.level !== null;
  const unsent = now ? "Not sent" : "Not known";
  const meters = Object.entries(now?.meters ?? {});
  show(
    "signal",
    h("h2", "Live signal"),
    isSent ? h("p.verdict", `Level ${levelText(now.level)}`) : h("p.verdict.unknown", unsent),
    isHeld && h("p.warn", "Charging is held, so there is no room to charge at any level."),
    now && !(isHeld && isSent && now.level >= 0) && h("p", isSent ? levelInWords(now) : sentence(now.why_no_signal)),
    now?.firm_only && h("p.warn", "Too few meters report, so the bold allowance is not released."),
    now && h("p.note", `Batteries are allowed ${now.response_s} s to answer it.`),
    h(
      "ul.entries",
      !isHeld &&
        now?.bold_room_kw != null &&
        h(
          "li",
          h("h3", "Room to charge ", h("span.note", "all farms, this quarter-hour")),
          room("Firm: with no signal", now.firm_room_kw),
          room("Bold: at level 1", now.bold_room_kw),
        ),
      h(
        "li",
        h("h3", "Meters"),
        meters.map(meter),
        !meters.length && h("p.note", now ? "None has been heard." : "Not known."),
        alarms.map((alarm) => h("p.bad", sentence(alarm.text))),
      ),
    ),
  );
}
