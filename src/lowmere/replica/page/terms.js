// The panel that breaks a round's allowances down, in one quarter-hour, into the terms that the API names.

import { byId, h, show, withCode } from "./dom.js";
import { SLOT_S, clock, inLocalTime, unixOf, utcClock } from "./format.js";

const TIMES = Array.from({ length: 96 }, (_, slot) => utcClock(slot * SLOT_S)); // as in the address

const places = (value, digits) =>
  value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits }).replace("-", "−");

/** Whether farms may not charge in this slot with no grant, and the unannounced cut is one of the reasons. */
export const isClosedByCut = ({ firm }, slot) =>
  Boolean(firm.why[slot] && firm.worst_day?.terms.find(({ name }) => name === "cut_kw")?.kw[slot]);

export const firmCapAdvice = ({ feeder_id }) =>
  withCode(
    "The unannounced cut keeps room for a lower cap that farms may not hear of. If the network operator never cuts " +
      `below some figure without notice, state it: \`lowmere feeders set-check ${feeder_id} --firm-cap-kw KW\`.`,
  );

/** `pick` is given a time of day in UTC, or "" for the tightest. */
export function offerSlots(pick) {
  byId("slot").addEventListener("change", (event) => pick(event.target.value));
}

/** `at` is the time of day that the reader picked, if any. */
export function showTerms({ feeder, why }, at) {
  byId("terms").hidden = !why?.firm;
  if (!why?.firm) return;
  const first = Math.floor(unixOf(why.start) / SLOT_S);
  const intervals = TIMES.map((_, index) => first + index);
  const option = (interval) => h("option", { value: TIMES[interval % TIMES.length] }, clock(interval * SLOT_S));
  show("slot", h("option", { value: "" }, "Tightest"), intervals.map(option));
  const picked = TIMES.includes(at) ? at : "";
  if (byId("slot").value !== picked) byId("slot").value = picked;
  const slot = picked ? TIMES.indexOf(picked) : why.tightest_slot;
  const time = clock(intervals.find((interval) => interval % TIMES.length === slot) * SLOT_S);
  const columns = [why.firm.why[slot] && why.firm.worst_day, why.firm, why.bold].filter(Boolean);

  const row = (kind, label, meaning, cell) =>
    h(kind, h("th", { scope: "row" }, label, " ", meaning && h("span.note", meaning)), columns.map(cell));
  const kwOf = (list) => (column) => h("td", places(list(column)[slot], 1));
  const terms = (kind, sign, part) =>
    why.firm.terms.map(
      (term, index) =>
        term.part === part &&
        row(kind, sign + term.label, term.meaning, kwOf((column) => column.terms[index].kw)),
    );
  // With no sum the total rests on guesses, so being over the cap is no alarm. Nor is it on the worst day.
  const spare = ({ title, spare_kw }) =>
    h(spare_kw[slot] < 0 && why.summed_kw.length && title !== "worst day" ? "td.bad" : "td", places(spare_kw[slot], 1));
  const nothing = (title) => (title === "awards" ? "none" : "closed");
  const allowance = ({ title, allowance, price }) =>
    h("td", price[slot] !== null ? "by bids" : allowance[slot] === null ? nothing(title) : places(allowance[slot], 4));
  const price = ({ price }) => h("td", price[slot] === null ? "" : places(price[slot], 3));
  const titles = columns.map(({ title }) => h("th", title[0].toUpperCase() + title.slice(1)));

  show("terms-heading", h("h2", "Why this allowance?", h("small", `round ${why.round}, at ${time}`)));
  show(
    "terms-body",
    columns.map((column) => column.why[slot] && h("p.why", column.why[slot])),
    isClosedByCut(why, slot) && h("p.remedy", firmCapAdvice(feeder)),
    why.firm.title === "fallback" &&
      why.firm.allowance[slot] > 0 &&
      h("p.why", `Without a grant, each 100 kWh of battery may charge at ${places(100 * why.firm.allowance[slot], 1)} kW at this time.`),
    h(
      "table",
      h("thead", h("tr", h("th", "The check, in kW"), titles)),
      h(
        "tbody",
        terms("tr", "", "summed"),
        terms("tr", "+ ", "reserve"),
        row("tr", "+ Margin", why.firm.margin_rule, kwOf((column) => column.margin_kw)),
        terms("tr.part", "", "margin"),
        row("tr.result", "= Total", "", kwOf((column) => column.total_kw)),
        row("tr", "Cap", "", kwOf(() => why.caps_kw)),
        row("tr", "Spare", "the cap less the total", spare),
        row("tr.result", "Allowance", why.firm.allowance_unit, allowance),
        columns.some((column) => column.price[slot] !== null) &&
          row("tr.result", "Price", "of congestion, as a part of the mean import price", price),
      ),
    ),
    h("p.note", columns.map((column) => `${column.note} `)),
    why.branches.map(({ branch_id, binds, reason }) =>
      h("p", `Branch ${branch_id}`, binds && h("b", " binds"), `: ${inLocalTime(reason, unixOf(why.start))}.`),
    ),
  );
}
