// The panels about the whole cluster.

import { h, show } from "./dom.js";
import { count, dayAndClock, sentence, unixOf } from "./format.js";
import { standing, worstFirst } from "./standing.js";

const ALARMS_IN_VIEW = 3; // without scrolling
const REPLICA_LEVELS = { voting: "good", catching_up: "warn" };

/** The API puts commands between backticks. */
const withCode = (words) => words.split("`").map((part, index) => (index % 2 ? h("code", part) : part));

/** The kind is the name of its entry in the runbook. */
const withKind = ({ text, kind }) => [...withCode(text), h("span.note", ` [${kind}]`)];

export function showCluster(health) {
  const alarms = health.quorum ? health.alarms : []; // The banner tells of a lost quorum.
  show(
    "problems",
    alarms.length > ALARMS_IN_VIEW && h("li", h("b", count(alarms.length, "alarm"))),
    alarms.map((alarm) => h("li.state.bad", withKind(alarm))),
  );
  show(
    "notices",
    health.notices.map((notice) => h("li.state.unknown", "Notice: ", withKind(notice))),
  );
  const voting = health.replicas.filter((replica) => replica.state === "voting").length;
  show(
    "replicas",
    h("h2", "Replicas", h("small", `${voting} of ${health.replicas.length} voting`)),
    h("ul.entries", health.replicas.map(replicaEntry)),
  );
}

function replicaEntry({ name, state, sentence: said, workers, is_signing, is_leader, software }) {
  const isIdle = state === "voting" && workers === 0;
  const cantSign = state === "voting" && is_signing === false;
  const level = cantSign ? "bad" : isIdle ? "warn" : (REPLICA_LEVELS[state] ?? "bad");
  const facts = [is_leader && "leader", workers !== null && count(workers, "worker"), software];
  return h(
    "li",
    h("p.row", h("b", name), h(`span.state.${level}`, cantSign ? "not signing" : state.replace("_", " "))),
    h("p.note", state === "voting" ? facts.filter(Boolean).join(" · ") : withCode(said)),
  );
}

export function showFeeders(feeders, shownId, filter) {
  const amiss = feeders.filter((feeder) => ["bad", "warn"].includes(standing(feeder).level)).length;
  show("feeder-counts", amiss ? `${amiss} of ${feeders.length} to look at` : feeders.length);
  const matches = (feeder) => `${feeder.feeder_id} ${standing(feeder).words}`.toLowerCase().includes(filter);
  const found = worstFirst(feeders.filter(matches));
  show(
    "feeders",
    found.length ? found.map((each) => feederEntry(each, shownId)) : h("p.note", "No feeder matches."),
  );
}

function feederEntry(feeder, shownId) {
  const { feeder_id, farms, late, silent, version, reports } = feeder;
  const { level, words } = standing(feeder);
  const facts = [count(farms, "farm"), late && `${late} late`, silent && `${silent} silent`];
  if (feeder.uninstalled) facts.push(`${feeder.uninstalled} not installed`);
  if (reports.faulty) facts.push(`${reports.faulty} faulty`);
  const href = `#${new URLSearchParams({ feeder: feeder_id })}`;
  return h(
    "a",
    feeder_id === shownId ? { href, "aria-current": "true" } : { href },
    h("p.row", h("b", feeder_id), h(`span.state.${level}`, words)),
    h("p.row.note", h("span", facts.filter(Boolean).join(" · ")), h("span", `version ${version}`)),
  );
}

export function showChanges(changes) {
  const entry = ({ time, who, what }) =>
    h("li", h("p", sentence(what)), h("p.note", `${who} · ${dayAndClock(unixOf(time))}`));
  show(
    "changes",
    h("h2", "Recent changes"),
    changes.length ? h("ul.entries", changes.map(entry)) : h("p.note", "No operator has changed anything."),
  );
}
