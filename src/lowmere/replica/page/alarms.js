// The alarms and notices: what is wrong, since when, and what the runbook says to do.

import { byId, h, show, withCode } from "./dom.js";
import { count, markUtc, since } from "./format.js";

const IN_VIEW = 3; // of each list, until the reader asks for all

let advice = new Map(); // by kind
let showsAll = false;

/** Reads the last column of the runbook's table of alarms, so that the advice is written once. */
export async function readAdvice() {
  const rows = (await (await fetch("/page/alarms.md")).text()).matchAll(/^\| `(\w+)` \|.*\| (.+) \|$/gm);
  advice = new Map([...rows].map(([, kind, words]) => [kind, words.replace(/\[(.+?)\]\(.+?\)/g, "“$1”")]));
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
      withCode(markUtc(alarm.text)),
      h(
        "p.note",
        began_s ? `Since ${since(began_s, now_s)}. ` : "New. ",
        advice.has(alarm.kind) && [withCode(advice.get(alarm.kind)), ". "],
        h("a.link", { href: "/page/alarms.md", target: "_blank" }, `More on ${alarm.kind}`),
        " · ",
        h("a.link", { href: "/page/runbook.md", target: "_blank" }, "Runbook"),
      ),
    );
  };
  const list = (id, all, thing, entryOf) =>
    show(
      id,
      all.slice(0, showsAll ? Infinity : IN_VIEW).map(entryOf),
      all.length > IN_VIEW && h("li", h("button", showsAll ? "Show fewer" : `Show all ${count(all.length, thing)}`)),
    );
  list("problems", quorum ? alarms : [], "alarm", entry("bad")); // The banner tells of a lost quorum.
  list("notices", notices, "notice", entry("unknown", "Notice: "));
}
