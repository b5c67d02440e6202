// The alarms and notices: what is wrong, since when, and what the runbook says to do.

import { byId, h, show, withCode } from "./dom.js";
import { alarmText, count, since } from "./format.js";

const IN_VIEW = 3; // of each list, until the reader asks for all
const LIST = "/page/alarms.html";
const RUNBOOK = "/page/runbook.html";

let advice = new Map(); // in Markdown, by kind
let showsAll = false;

/** Reads the last column of the runbook's table of alarms, so that the advice is written once. */
export async function readAdvice() {
  const rows = (await (await fetch("/page/alarms.md")).text()).matchAll(/^\| `(\w+)` \|.*\| (.+) \|$/gm);
  advice = new Map([...rows].map(([, kind, words]) => [kind, words]));
}

const manualLink = (href, words) => h("a.link", { href, target: "_blank" }, words);

/** A page of the manual that replicas don't serve is named, and not linked. */
function withLinks(markdown) {
  return markdown.split(/(\[.+?\]\(.+?\))/).map((part) => {
    const [, words, path, anchor = ""] = part.match(/^\[(.+)\]\((?:\.\.\/)*([^#]*)(#.*)?\)$/) ?? [];
    if (!words) return withCode(part);
    const page = { "": LIST, "docs/runbook.md": RUNBOOK }[path];
    return page ? manualLink(page + anchor, words) : [words, " (", h("code", path), ")"];
  });
}

/** Each feeder's first alarm, then each one's second, and so on, so that one feeder's can't fill the view. */
function inTurns(alarms) {
  const seen = new Map();
  const turnOf = ({ feeder_id }) => (feeder_id ? seen.set(feeder_id, (seen.get(feeder_id) ?? 0) + 1).get(feeder_id) : 1);
  const turns = new Map(alarms.map((alarm) => [alarm, turnOf(alarm)]));
  return alarms.toSorted((one, other) => turns.get(one) - turns.get(other));
}

/** `render` is called when the reader asks for more or fewer. */
export function offerAllAlarms(render) {
  for (const id of ["problems", "notices"]) {
    byId(id).addEventListener("click", ({ target }) => {
      if (!target.closest("button")) return;
      showsAll = !showsAll;
      render();
    });
  }
}

export function showAlarms({ quorum, alarms, notices, since_s, now_s }) {
  const entry = (level, title) => (alarm) => {
    const began_s = since_s[`${alarm.kind} ${alarm.feeder_id ?? ""}`];
    return h(
      `li.state.${level}`,
      title,
      withCode(alarmText(alarm)),
      h(
        "p.note",
        began_s ? `Since ${since(began_s, now_s)}. ` : "New. ",
        advice.has(alarm.kind) && [withLinks(advice.get(alarm.kind)), ". "],
        manualLink(`${LIST}#${alarm.kind}`, `More on ${alarm.kind}`),
        " · ",
        manualLink(RUNBOOK, "Runbook"),
      ),
    );
  };
  const list = (id, all, thing, entryOf) =>
    show(
      id,
      inTurns(all).slice(0, showsAll ? Infinity : IN_VIEW).map(entryOf),
      all.length > IN_VIEW && h("li", h("button", showsAll ? "Show fewer" : `Show all ${count(all.length, thing)}`)),
    );
  list("problems", quorum ? alarms : [], "alarm", entry("bad")); // The banner tells of a lost quorum.
  list("notices", notices, "notice", entry("unknown", "Notice: "));
}
