// The panel about a feeder's farms: how many need attention, and which.

import { h, show } from "./dom.js";
import { count, since, whole } from "./format.js";

const NAMED_ADVICE = "Have its installer read its status, and revoke the farm if this goes on";
const NAMES_IN_VIEW = 10; // A longer list is folded.
const MOST_NAMES = 300;

function softwareInWords({ farms, reports }) {
  const counts = Object.entries(reports.software);
  const unreported = counts.reduce((left, [, number]) => left - number, farms);
  const parts = counts.map(([version, number]) => `${whole(number)} on ${version}`);
  return [...parts, unreported > 0 && `${whole(unreported)} not reported`].filter(Boolean).join(" · ");
}

export function showFarms({ feeder, why, latest, late, silent, silent_since_s, revoked, in_fallback, faults, other_software }, { now_s, since_s }) {
  const heard = (round_s) => (round_s === null ? "never heard" : `last in the round of ${since(round_s, now_s)}`);
  const unrevoked = (farms) => farms.filter((farm) => !revoked.includes(farm));
  const began = (began_s) => (began_s ? ` since ${since(began_s, now_s)}` : ""); // The first few farms are dated.
  const faulty = Object.entries(faults).map(
    ([farm, flags]) => `${farm} (${flags.join(", ")})${began(since_s[`farm ${feeder.feeder_id} ${farm}`])}`,
  );
  const outdated = Object.entries(other_software).map(([farm, version]) => `${farm} (${version})`);
  const troubled = [late, silent, in_fallback, Object.keys(faults), Object.keys(latest?.named ?? {})];
  const fine = feeder.farms - new Set(troubled.flat()).size;
  const tally = (number, words, level) =>
    h("li", h(number && level ? `b.${level}` : "b", whole(number)), h("span.note", words));
  const group = (names, title, meaning) => {
    const more = names.length > MOST_NAMES && `and ${whole(names.length - MOST_NAMES)} more`;
    const all = h("p.names.scroll", names.slice(0, MOST_NAMES).map((name) => [h("span", name), " "]), more);
    const list = names.length > NAMES_IN_VIEW ? h("details", h("summary", `Show ${count(names.length, "farm")}`), all) : all;
    return h("li", h("h3", title, " ", h("span.note", meaning)), names.length ? list : h("p.note", "None."));
  };
  const named = Object.entries(why?.named ?? {});
  const namedFor = (reason) => named.filter((each) => each[1] === reason).map(([farm]) => farm);
  const reasons = [...new Set(named.map(([, reason]) => reason))];
  show(
    "farms",
    h("h2", "Farms"),
    h(
      "ul.tally",
      tally(fine, "in step"),
      tally(late.length, "late", "warn"),
      tally(unrevoked(silent).length, "silent", "warn"),
      tally(unrevoked(in_fallback).length, "in fallback", "warn"),
      tally(faulty.length, "faulty", "warn"),
      tally(latest?.named_farms ?? 0, "named", "warn"),
      revoked.length > 0 && tally(revoked.length, "revoked"),
      feeder.uninstalled > 0 && tally(feeder.uninstalled, "not installed"),
    ),
    h(
      "ul.entries",
      reasons.map((reason) => group(namedFor(reason), `Named in round ${why.round}`, `${reason}. ${NAMED_ADVICE}`)),
      group(faulty, "Faulty", "by what they last reported; the farm's own status says more"),
      group(late, "Late", "in touch, but missed the last uploads"),
      group(
        silent.flatMap((farm, index) => (revoked.includes(farm) ? [] : `${farm} (${heard(silent_since_s[index])})`)),
        "Silent",
        "ask the farmer to check the controller's power and line",
      ),
      revoked.length > 0 && group(revoked, "Revoked", "and so silent, until invited again"),
      group(unrevoked(in_fallback), "In fallback", "by what they last acknowledged"),
      outdated.length > 0 && group(outdated, "Other software", "than the replicas'"),
      h("li", h("h3", "Software"), h("p.note", softwareInWords(feeder) || "None.")),
    ),
  );
}
