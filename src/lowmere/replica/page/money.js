// The money that the farms have saved. Every figure is a secure sum, so none is any one farm's.

import { h, show } from "./dom.js";
import { count, ofFarms } from "./format.js";

const NOISE_SPAN = 2; // standard deviations

function amount(money, currency) {
  const style = /^[A-Z]{3}$/.test(currency) ? { style: "currency", currency } : {};
  return (Math.round(money) || 0).toLocaleString("en", { ...style, maximumFractionDigits: 0 }).replace("-", "−");
}

/** The total of those savings that are in the first one's currency. One that is within its noise is not given. */
function total(savings) {
  const { currency } = savings[0];
  const alike = savings.filter((each) => each.currency === currency);
  const money = alike.reduce((sum, each) => sum + each.money, 0);
  const noise = NOISE_SPAN * Math.hypot(...alike.map((each) => each.noise));
  const [error, parts] = [`± ${amount(noise, currency)}`, alike.length];
  if (Math.abs(money) < noise) return { figure: h("b.unknown", "Too small to tell"), error: `under the noise of ${error}`, parts };
  return { figure: h("b", amount(money, currency)), error, parts };
}

export function showMoney({ feeder, savings }) {
  const heading = h("h2", "Money saved", h("small", "against idle batteries, after wear"));
  if (!savings?.days.length) {
    return show("money", heading, h("p.note", "No figure yet. A day's saving is known on the next day, once farms with prices have made a secure sum."));
  }
  const [latest, feeders] = [savings.days[0], Object.values(savings.feeders)];
  const item = (some, words) => {
    const { figure, error, parts } = total(some);
    return h("li", figure, h("span.note", `${error}, ${words(parts)}`));
  };
  show(
    "money",
    heading,
    h(
      "ul.tally",
      item([latest], () => `on ${latest.day}, by ${ofFarms(latest.farms, feeder.farms)}`),
      savings.days.length > 1 && item(savings.days, (days) => `in ${count(days, "day")}`),
      feeders.length > 1 && item(feeders, (number) => `yesterday, on ${count(number, "feeder")} together`),
    ),
    h("p.note", "The ± is noise that hides any one farm. Each farmer's own page has that farm's exact figures."),
  );
}
