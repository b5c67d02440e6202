// One feeder's tree of limits, and the limits of the whole cluster that are in trouble.

import { h, show } from "./dom.js";
import { count, kw, whole } from "./format.js";
import { capCalled, isNear, isPressing, limitsInTrouble, nameOf } from "./standing.js";

const TROUBLES_SHOWN = 5;
const ROWS_SHOWN = 40; // Beyond that, a tree shows only the limits that are measured or in trouble, until it is opened.
const DEEPEST = 6; // of the indents in page.css

/** The first few limits in trouble, of feeders that are given worst first. */
export function showTroubles(feeders) {
  const total = feeders.reduce((sum, { limits }) => sum + limits, 0);
  if (total <= feeders.length) return show("troubles");
  const found = feeders.flatMap((feeder) => limitsInTrouble(feeder).map((name) => [feeder.feeder_id, name]));
  const verb = ["is known to be", "is"][found.length] ?? "are";
  const entry = ([feeder, name]) =>
    h("li", h("a.link.state.bad", { href: `#${new URLSearchParams({ feeder })}` }, `${feeder}: ${capCalled(name)}`));
  show(
    "troubles",
    h("p.note", `${found.length ? whole(found.length) : "None"} of ${count(total, "limit")} ${verb} in trouble.`),
    h("ul", found.slice(0, TROUBLES_SHOWN).map(entry)),
  );
}

/** A level and a few words. Only a fresh measurement under the cap is good news. */
function stateOf(limit, measured, isInTrouble, doubt) {
  const holding = measured?.binds ? ", and is holding farms back" : "";
  if (measured?.verdict === "over") return ["bad", `Over its cap${holding}`];
  if (doubt?.is_likely_over) return ["bad", "Not measured, and its farms' usual peaks are over its cap"];
  if (doubt) return ["warn", "Not measured, and its farms' declared peaks don't fit"];
  if (isInTrouble && measured?.verdict !== "may_be_over") return ["bad", `Has an alarm${holding}`];
  if (!limit.is_summed) return ["unknown", "Not measured: each farm keeps to its part"];
  if (!measured || measured.verdict === "not_measured") return ["unknown", "No reading"];
  if (measured.verdict === "may_be_over") {
    const words = isNear(measured) ? "Reads under its cap, but may be over" : "Not proved to be under its cap";
    const isOver = isPressing(measured) || measured.over_cap_s > 0;
    return [isInTrouble ? "bad" : "unknown", `${isOver ? "May be over its cap" : words}${holding}`];
  }
  return ["good", measured.binds ? "Binds: it is holding farms back" : "Under its cap"];
}

function limitRow(limit, measured, isInTrouble, doubt) {
  const { direction, branch_id, depth, farms, cap_kw, usual_kw, limited_sites } = limit;
  const [level, words] = stateOf(limit, measured, isInTrouble, doubt);
  const flow = measured?.kw == null ? "" : `${whole(Math.max(measured.kw, 0))} of `;
  const notes = [
    count(farms, "farm"),
    limited_sites > 0 && `${count(limited_sites, "site")} with a limit of its own`,
    usual_kw > cap_kw && `usually ${kw(usual_kw)}`,
    measured?.reserved_kw >= 0.5 && `${kw(measured.reserved_kw)} reserved`,
  ];
  return h(
    `li.depth-${Math.min(depth, DEEPEST)}${measured?.binds ? ".binds" : ""}`,
    h("p.row", h("b", branch_id || "Whole feeder", direction === "export" && ", export"), h("span", flow, kw(cap_kw))),
    h("p.row.wraps", h(`span.state.${level}`, words), h("span.note", notes.filter(Boolean).join(" · "))),
  );
}

export function showTree({ feeder, limits = [] }) {
  if (limits.length < 2) return show("limits");
  const measured = new Map(feeder.live?.now?.caps.map((cap) => [nameOf(cap), cap]));
  const troubled = new Set(limitsInTrouble(feeder));
  const doubts = new Map(feeder.doubted_branches?.map((each) => [`branch ${each.branch_id}`, each]));
  const row = (limit) => limitRow(limit, measured.get(limit.name), troubled.has(limit.name), doubts.get(limit.name));
  const rows = (some) => h("ul.tree", some.map(row));
  const binding = limits.filter(({ name }) => measured.get(name)?.binds).map(({ name }) => `the ${capCalled(name)}`);
  const isLarge = limits.length > ROWS_SHOWN;
  show(
    "limits",
    h("h2", "Limits", h("small", binding.length ? `Binding now: ${binding.join(", ")}` : "")),
    rows(limits.filter(({ name, is_summed }) => !isLarge || is_summed || troubled.has(name) || doubts.has(name))),
    isLarge && h("details", h("summary", `All ${count(limits.length, "limit")}`), rows(limits)),
  );
}
