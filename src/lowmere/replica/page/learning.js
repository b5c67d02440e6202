// Whether a feeder is learning.

import { sparkline, trendChart } from "./charts.js";
import { h, roomIn, show } from "./dom.js";
import { count, ofFarms, twoPlaces } from "./format.js";

const RECENT = 24; // rounds: a whole day of hourly ones, since the reward follows the time of day
const STEADY = 0.05; // half the largest step that one round may take
const LABELS_PX = 166; // beside each sparkline
const isShown = (name) => name !== "stored_value"; // the API's older name for "pace"

export function showLearning({ feeder, rounds }) {
  const rewarded = rounds.filter((each) => each.updates_counted);
  showAnswer(feeder, rounds.slice(0, RECENT), rewarded);
  showSignals(rounds.filter((each) => each.parameters).toReversed(), rewarded.toReversed());
}

/** The furthest that any one parameter has come. Going to and fro doesn't count. */
function movement(published) {
  const [newest, oldest] = [published[0].parameters, published.at(-1).parameters];
  return Math.max(...Object.keys(newest).map((name) => Math.abs(newest[name] - oldest[name])));
}

function verdict({ orders, owner, overdue, clock_problem, awaits_farms }, recent, published) {
  if (!owner || overdue || clock_problem) return ["warn", "No rounds are running"];
  if (orders.paused) return ["warn", "Paused"];
  if (awaits_farms || recent.length < 2) return ["unknown", "Too early to say"];
  if (!recent[0].updates_counted) return ["warn", "No updates are coming"];
  if (!recent.slice(0, 3).some((each) => each.parameters)) return ["warn", "Nothing is published"];
  if (published.length < 2) return ["unknown", "Too early to say"];
  return ["good", movement(published) < STEADY ? "Running, and steady" : "Running, and adjusting"];
}

function showAnswer(feeder, recent, rewarded) {
  const published = recent.filter((each) => each.parameters);
  const [level, words] = verdict(feeder, recent, published);
  const mean = (some) => (some.reduce((sum, each) => sum + each.median_reward, 0) / some.length).toFixed(3);
  const [newer, older] = [rewarded.slice(0, RECENT), rewarded.slice(RECENT)];
  show(
    "learning",
    h("h2", "Is it learning?"),
    h(`p.verdict.state.${level}`, words),
    h(
      "p",
      published.length > 1 &&
        `Parameters moved a net ${twoPlaces(movement(published))} at most in ${recent.length} rounds. `,
      newer.length > 0 &&
        `Reward averaged ${mean(newer)}${older.length === RECENT ? `, after ${mean(older)}` : ""}.`,
    ),
    recent.length > 0 &&
      h(
        "p.note",
        `${published.length} of ${count(recent.length, "round")} published; `,
        `the last had updates from ${ofFarms(recent[0].updates_counted, feeder.farms)}.`,
      ),
  );
}

function showSignals(published, rewarded) {
  const width = roomIn("signals");
  const rewards = rewarded.map((each) => [each.round, each.median_reward]);
  const reach = Math.max(0.1, ...published.flatMap((each) => Object.values(each.parameters).map(Math.abs)));
  const parameter = (name) => {
    const points = published.map((each) => [each.round, each.parameters[name]]);
    const line = sparkline(points, reach, `${name}, by round`, width - LABELS_PX);
    return h("li.parameter", h("span", name.replace("_", " ")), line, h("span", twoPlaces(points.at(-1)[1])));
  };
  show(
    "signals",
    h("h2", "Learning signals"),
    h("h3", "Median reward ", h("span.note", "yesterday's saving, in battery fills")),
    rewards.length
      ? trendChart(rewards, "The farms' median reward, by round", width)
      : h("p.note", "No updates yet."),
    h("p.note", "It also follows prices and weather, so a rise is no proof of learning."),
    h("h3", "Parameters ", h("span.note", "from −1 to +1; they start at 0")),
    published.length
      ? h("ul", Object.keys(published[0].parameters).filter(isShown).map(parameter))
      : h("p.note", "None published."),
  );
}
