// The panels about the whole cluster.

import { h, show, withCode } from "./dom.js";
import { ago, count, dayAndClock, sentence, unixOf } from "./format.js";
import { nameOf, standing } from "./standing.js";

const MOST_LISTED = 300; // feeders
const REPLICA_LEVELS = { voting: "good", catching_up: "warn" };

export function showCluster(health) {
  const voting = health.replicas.filter((replica) => replica.state === "voting").length;
  show(
    "replicas",
    h("h2", "Replicas", h("small", `${voting} of ${health.replicas.length} voting`)),
    h("ul.entries", health.replicas.map(replicaEntry), health.openadr && openAdrEntry(health)),
  );
}

function openAdrEntry({ openadr: { replica, synced_s }, alarms, now_s }) {
  const isLost = alarms.some(({ kind }) => kind === "openadr_unreachable");
  return h(
    "li",
    h("p.row", h("b", "Network operator"), isLost ? h("span.state.bad", "not heard") : h("span.state.good", "heard")),
    h("p.note", "OpenADR", synced_s && ` · ${ago(now_s - synced_s)}, by ${replica}`),
  );
}

function replicaEntry({ name, state, sentence: said, workers, is_signing, is_leader, software, unresponsive = [] }) {
  const isIdle = state === "voting" && workers === 0;
  const cantSign = state === "voting" && is_signing === false;
  const hangs = unresponsive.length > 0;
  const level = cantSign || hangs ? "bad" : isIdle ? "warn" : (REPLICA_LEVELS[state] ?? "bad");
  const facts = [is_leader && "leader", workers !== null && count(workers, "worker"), software, hangs && `not responding: ${unresponsive.join(", ")}`];
  return h(
    "li",
    h("p.row", h("b", name), h(`span.state.${level}`, cantSign ? "not signing" : state.replace("_", " "))),
    h("p.note", state === "voting" ? facts.filter(Boolean).join(" · ") : withCode(said)),
  );
}

/** `feeders` come worst first. */
export function showFeeders(feeders, shownId, filter) {
  const amiss = feeders.filter((feeder) => ["bad", "warn"].includes(standing(feeder).level)).length;
  show("feeder-counts", amiss ? `${amiss} of ${feeders.length} to look at` : feeders.length);
  const matches = (feeder) => [feeder.feeder_id, standing(feeder).words, ...factsOf(feeder)].join(" ").toLowerCase().includes(filter);
  const found = filter ? feeders.filter(matches) : feeders;
  const listed = found.filter((each, index) => index < MOST_LISTED || each.feeder_id === shownId);
  show(
    "feeders",
    listed.map((each) => feederEntry(each, shownId)),
    found.length > listed.length && h("p.note", `and ${count(found.length - listed.length, "more feeder")}. Type to find one.`),
    !found.length && h("p.note", "No feeder matches. For a farm or a branch, type its whole id and press Enter."),
  );
}

function factsOf({ farms, late, silent, revoked, uninstalled, reports, live }) {
  const counts = Object.entries({ late, silent: Math.max(silent - revoked, 0), revoked, "not installed": uninstalled, faulty: reports.faulty });
  const binding = (live?.now?.caps ?? []).filter(({ binds }) => binds).map((cap) => `${nameOf(cap)} binds`);
  return [count(farms, "farm"), ...counts.filter(([, number]) => number).map(([words, number]) => `${number} ${words}`), ...binding.slice(0, 2)];
}

function feederEntry(feeder, shownId) {
  const { feeder_id, version } = feeder;
  const { level, words } = standing(feeder);
  const href = `#${new URLSearchParams({ feeder: feeder_id })}`;
  return h(
    "a",
    feeder_id === shownId ? { href, "aria-current": "true" } : { href },
    h("p.row.wraps", h("b", feeder_id), h(`span.state.${level}`, words)),
    h("p.row.note", h("span", factsOf(feeder).join(" · ")), h("span", `version ${version}`)),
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
