// Whether a feeder is learning. Only what was measured is said: the coordinator can't see farms' real savings.

import { sparkline, trendChart } from "./charts.js";
import { h, roomIn, show } from "./dom.js";
import { count, twoPlaces, whole } from "./format.js";

const RECENT = 24; // rounds: a whole day of hourly ones, since the price follows the time of day
const STEADY = 0.05; // half the largest step that one round may take
const SHOWN = 6; // parameters
const LABELS_PX = 202; // beside each sparkline

export function showLearning({ feeder, rounds }) {
  showAnswer(feeder, rounds.slice(0, RECENT));
  showSignals(rounds.filter((each) => each.parameters).toReversed());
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

function showAnswer(feeder, recent) {
  const published = recent.filter((each) => each.parameters);
  const [level, words] = verdict(feeder, recent, published);
  show(
    "learning",
    h("h2", "Is it learning?"),
    h(`p.verdict.state.${level}`, words),
    h(
      "p",
      published.length > 1 &&
        `Parameters moved a net ${twoPlaces(movement(published))} at most in ${recent.length} rounds.`,
    ),
    recent.length > 0 &&
      h(
        "p.note",
        `${published.length} of ${count(recent.length, "round")} published; `,
        `the last had updates from ${whole(recent[0].updates_counted)} of ${count(feeder.farms, "farm")}.`,
      ),
  );
}

function showSignals(published) {
  const width = roomIn("signals");
  const prices = published.map((each) => [each.round, each.congestion_price]);
  const newest = published.at(-1)?.parameters ?? {};
  const largest = Object.keys(newest).toSorted((a, b) => Math.abs(newest[b]) - Math.abs(newest[a]));
  const reach = Math.max(0.1, ...published.flatMap((each) => Object.values(each.parameters).map(Math.abs)));
  const parameter = (name) => {
    const points = published.map((each) => [each.round, each.parameters[name]]);
    const line = sparkline(points, reach, `${name}, by round`, width - LABELS_PX);
    return h("li.parameter", h("span", name.replaceAll("_", " ").replace("forecast ", "")), line, h("span", twoPlaces(points.at(-1)[1])));
  };
  show(
    "signals",
    h("h2", "Learning signals"),
    h("h3", "Congestion price ", h("span.note", "the day's highest, in mean import prices")),
    prices.length ? trendChart(prices, "The congestion price, by round", width) : h("p.note", "None yet."),
    h("p.note", "What one more kWh under the cap would save the farms. Nobody pays it."),
    h("h3", "Largest parameters ", h("span.note", "from −1 to +1; they start at 0")),
    published.length
      ? h("ul", largest.slice(0, SHOWN).map(parameter))
      : h("p.note", "None published."),
  );
}
