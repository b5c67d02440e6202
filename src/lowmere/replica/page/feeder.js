// The panels about one feeder: its safety, its round and its outcomes.

import { capInWords, isPlain, lowestBetween, soonestFirst } from "./caps.js";
import { dayChart } from "./charts.js";
import { h, roomIn, show } from "./dom.js";
import { showFarms } from "./farms.js";
import { SLOT_S, ago, alarmText, clock, count, duration, kw, ofFarms, sentence, unixOf, whole } from "./format.js";
import { breachInWords, drawInWords, meanInWords, standing, troubledCap } from "./standing.js";
import { firmCapAdvice, isClosedByCut } from "./terms.js";

const DAY = 96; // slots
const STEPS = {
  collecting: "collect",
  merging: "merge",
  checking: "check",
  unmasking: "unmask",
  decided: "decide",
};
const CAPS_SHOWN = 3;
const DELAYED =
  "This view is delayed. A viewer sees a quarter-hour once it has ended, and an overload once its alarm is raised, " +
  "which takes up to a minute. An operator's login sees the draw now.";

export function showFeeder(view, health) {
  showHeading(view, health);
  showSafety(view);
  showProgress(view.feeder, health);
  showDay(view, health);
  showFarms(view, health);
  showRounds(view);
}

const link = (feeder, round, at) =>
  `#${new URLSearchParams({ feeder: feeder.feeder_id, ...(round && { round }), ...(at && { at }) })}`;

function showHeading({ feeder, caps }, { now_s }) {
  const { paused, to_share, going_back, holds_go_back, shares_until_round } = feeder.orders;
  const orders = [
    paused && "Publishing paused",
    to_share && "Farms sent to their shares",
    shares_until_round && `Farms on their shares until round ${shares_until_round}`,
    going_back !== null && `Going back to version ${going_back}${holds_go_back ? " after the pause" : ""}`,
    ...soonestFirst(caps).slice(0, CAPS_SHOWN).map((cap) => capInWords(cap, now_s)),
    caps.length > CAPS_SHOWN && `and ${count(caps.length - CAPS_SHOWN, "more cap")}`,
  ];
  show(
    "heading",
    h("h2", feeder.feeder_id),
    h(
      "span.note",
      `${count(feeder.farms, "farm")} · cap ${kw(feeder.cap_kw)} · version ${feeder.version} · `,
      `owner ${feeder.owner ?? "none"}`,
    ),
    orders.filter(Boolean).map((order) => h("span.chip.warn", order)),
  );
}

function alarmsAndNotices({ alarms, notices, start }) {
  return [
    ...alarms.map((each) => h("p.bad", sentence(alarmText(each, unixOf(start))))),
    ...notices.map((each) => h("p.note", `Notice: ${alarmText(each, unixOf(start))}.`)),
  ];
}

/** What the last round found. Its figures are left to the Rounds table: awards always fill the cap. */
function checkInWords({ last, is_cap_unchecked, doubted_branches = [] }) {
  const ending = `Round ${last.round} was ${endingOf(last)}`;
  // A refusal may be of the very cap that is in force, and leave it unchecked.
  const shares = is_cap_unchecked ? " Farms keep to their shares until a round can check the cap in force." : "";
  if (!last.published) return `${ending}. ${sentence(last.reason, last.start_s)}${shares}`;
  if (is_cap_unchecked) return `${ending}, but under a higher cap than the one in force.`;
  const but = doubted_branches.length ? ` That does not cover branch ${doubted_branches[0].branch_id}, which has no sum.` : "";
  return `${ending}: on last week's load, all that it allows fits under the cap.${but}`;
}

function showSafety({ feeder, latest, caps }) {
  const { last, version } = feeder;
  let { level, words } = standing(feeder);
  if (["good", "unknown"].includes(level) && latest && daySlots(latest, caps).some((slot) => slot.is_unchecked)) {
    [level, words] = ["warn", "New cap not checked yet"];
  }
  const [draw, breach] = [drawInWords(feeder), feeder.live?.cap_breaches[0]];
  const whose = troubledCap(feeder.live)?.includes("branch ") && "The whole feeder: ";
  show(
    "safety",
    h("h2", "Is the feeder safe?"),
    h(`p.verdict.state.${level}`, words),
    breach && h("p", breachInWords(breach)),
    feeder.live?.now?.caps.map(meanInWords).filter(Boolean).slice(0, CAPS_SHOWN).map((figures) => h("p", figures)),
    ![`${words}.`, `${words} now.`].includes(draw) && h("p", whose, draw.startsWith(words) ? sentence(draw.slice(words.length + 1)) : draw),
    feeder.live?.now?.is_mean && h("p", DELAYED),
    last && h("p", checkInWords(feeder)),
    last?.is_signed && !last.published && h("p", `Version ${version} stays active, within the refusal's limit.`),
    last &&
      h(
        "p.note",
        `Decided ${ago(last.age_s)}, with ${ofFarms(last.checked, feeder.farms)} checked.`,
      ),
    !last && h("p", "No battery charges until the first outcome."),
  );
}

/** The owner notes its progress once a second, so an outcome may be known first. */
function progressOf({ progress, last }) {
  if (!last || progress?.round > last.round) return progress;
  return { round: last.round, step: "decided", deadline_s: null, updates: last.counted, draws: last.checked };
}

function showProgress(feeder, { round_s }) {
  const progress = progressOf(feeder);
  if (!progress) return show("progress", h("h2", "Round in progress"), h("p.verdict.unknown", "None yet"));
  const isOver = progress.step === "decided";
  const reached = Object.keys(STEPS).indexOf(progress.step);
  const step = (name, index) =>
    h(index < reached || isOver ? "li.done" : index === reached ? "li.now" : "li", name);
  const left_s = progress.deadline_s - Date.now() / 1000;
  show(
    "progress",
    h("h2", isOver ? "Latest round" : "Round in progress"),
    h("p.verdict", `Round ${progress.round}: ${progress.step}`),
    h("ol.steps", Object.values(STEPS).map(step)),
    h(
      "p",
      `${count(progress.updates, "update")} and ${count(progress.draws, "masked draw")}.`,
      ` The feeder has ${count(feeder.farms, "farm")}.`,
    ),
    h(
      "p.note",
      left_s > 0 && `This step has at most ${duration(left_s)} left. `,
      `A round starts every ${duration(round_s)}.`,
    ),
  );
}

/** The day that a round was checked for, under its own caps and any of `caps` that were set since. */
function daySlots(why, caps) {
  if (!why.firm) return [];
  const first = Math.floor(unixOf(why.start) / SLOT_S);
  const [highest_kw, plain] = [Math.max(...why.caps_kw), caps.filter(isPlain)];
  return Array.from({ length: DAY }, (_, index) => {
    const [start_s, slot] = [(first + index) * SLOT_S, (first + index) % DAY];
    const temporary_kw = Math.min(...plain.map((cap) => lowestBetween(cap, start_s, start_s + SLOT_S)));
    return {
      start_s,
      draw_kw: why.summed_kw[slot] ?? 0,
      reserve_kw: why.firm.reserve_kw[slot],
      total_kw: why.firm.total_kw[slot],
      cap_kw: Math.min(why.caps_kw[slot], temporary_kw),
      is_closed: !why.firm.allowance[slot],
      is_cut: why.caps_kw[slot] < highest_kw || temporary_kw < Infinity,
      is_unchecked: temporary_kw < why.caps_kw[slot] - 0.1, // The API rounds to a tenth.
    };
  });
}

function showDay({ feeder, why, latest, caps }, { now_s }) {
  if (!why) return show("day", h("h2", "The checked day"), h("p.note", "No round has been decided."));
  const isLatest = why.round === latest.round;
  const back = !isLatest && h("small", h("a.link", { href: link(feeder) }, "Back to the latest"));
  const heading = h("h2", "The checked day", h("small", `round ${why.round}, ${why.outcome}`), back);
  if (!why.firm) return show("day", heading, h("p", "The check's terms were not stored for this round."));
  if (!why.summed_kw.length) {
    const words = "This round had no usable sum, so nothing was checked. Its limits assume the worst of every farm.";
    return show("day", heading, h("p", words));
  }
  const slots = daySlots(why, isLatest ? caps : []);
  const legend = [
    h("li.draw", "Checked draw"),
    h("li.reserve", "Reserve"),
    h("li.margin", "Margin"),
    h("li.cap", "Cap"),
    slots.some((slot) => slot.is_closed) && h("li.closed", "No charging without a grant"),
    slots.some((slot) => slot.is_cut) && h("li.cut", "Temporary cap"),
    slots.some((slot) => slot.total_kw > slot.cap_kw) && h("li.over", "Forecast over the cap"),
  ];
  show(
    "day",
    heading,
    h("ul.legend", legend),
    dayChart(slots, now_s, roomIn("day"), (at) => link(feeder, !isLatest && why.round, at)),
    slots.filter((_, slot) => isClosedByCut(why, slot)).length > DAY / 2 && h("p.note", firmCapAdvice(feeder)),
    h(
      "p.note",
      ["unsigned", "waiting"].includes(why.outcome) &&
        "No farm runs this candidate, since no majority has signed it. ",
      why.outcome === "refused" && "No farm runs this refused candidate. ",
      "This is no meter reading: it is what the checked farms would take if all charged as far as allowed ",
      "with no grant. The live signal may release more. ",
      "The reserve is for load that is not in the sum, and the margin for error. ",
      "Click a quarter-hour for its terms, and for why it is closed.",
    ),
  );
}

function showRounds({ feeder, rounds, why }) {
  const ended = (outcome) => rounds.filter((each) => each.outcome === outcome).length;
  const mark = ({ round, outcome }) =>
    h(`a.${outcome}`, { href: link(feeder, round), title: `Round ${round}: ${outcome}`, tabindex: -1 });
  const row = (each) =>
    h(
      "tr",
      each.round === why?.round ? { "aria-current": "true" } : {},
      h("td", h("a.link", { href: link(feeder, each.round) }, each.round)),
      h("td.roomy", clock(unixOf(each.start))),
      h("td", h(each.outcome === "published" ? "span" : "span.state.warn", each.outcome)),
      h("td.roomy", whole(each.updates_counted)),
      h("td.roomy", whole(each.sites_checked)),
      h(
        "td",
        sentence(each.reason, unixOf(each.start)),
        alarmsAndNotices(each),
      ),
    );
  const optional = (...names) => names.map((name) => h("th.roomy", name));
  const head = [
    h("th", "Round"),
    optional("Start"),
    h("th", "Outcome"),
    optional("Updates", "Checked"),
    h("th", "Reason"),
  ];
  show(
    "rounds",
    h("h2", "Rounds", h("small", `${ended("published")} published, ${ended("refused")} refused`)),
    h("div.strip", rounds.toReversed().map(mark)),
    h("div.scroll", h("table", h("thead", h("tr", head)), h("tbody", rounds.map(row)))),
  );
}

function endingOf({ published, is_signed, is_unknown }) {
  if (is_unknown) return "waiting for signatures at the backup, and whether farms got it was lost with the store";
  if (!is_signed) return "left unsigned, so no farm has it";
  return published ? "published" : "refused";
}
