// The dialog in which an operator sets or cancels an emergency cap.

import { Refusal, change, hasToken } from "./api.js";
import { byId, h, show } from "./dom.js";
import { dayAndClock, inLocalTime, kw, sentence, unixOf, zone } from "./format.js";

const DOUBTED = " Nothing was changed. If it is meant"; // how the API ends the refusal of a likely mistake
// A change moves the list's rows. A click this soon afterwards was aimed at whatever was there before.
const SETTLE_MS = 1000;
const STEP_S = 300;

let settling = null; // a timer, while the list takes no clicks
let listed = ""; // the ids of the caps in the list
let latest = null; // {view, now_s}
let feederId = null; // that the dialog was opened for, whatever the page has shown since

export const capInWords = ({ cap_kw, start, end, event_id, branch_id, site_id, direction, schedule, steps_kw, unheld }, now_s) =>
  `${event_id ? `Network operator's ${direction === "export" ? "export " : ""}cap` : direction === "export" ? "Export cap" : "Cap"} of ${kw(cap_kw)}` +
  (schedule ? " or more, by a schedule," : steps_kw?.length ? " or more, in steps of 5 minutes," : "") +
  (branch_id ? ` on branch ${branch_id}` : site_id ? ` on site ${site_id}` : "") +
  (unixOf(start) > now_s ? ` from ${dayAndClock(unixOf(start))}` : "") +
  ` until ${end ? `${dayAndClock(unixOf(end))} ${zone}` : "cancelled"}` +
  (unheld ? ` (not held: ${unheld.replace(/\.$/, "")})` : "");

/** Whether it is on the whole feeder's import, and has no schedule. */
export const isPlain = ({ branch_id, site_id, direction, schedule }) => !(branch_id || site_id || schedule) && direction !== "export";

/** Such a cap's lowest figure between two times. */
export function lowestBetween({ cap_kw, start, end, steps_kw }, from_s, to_s) {
  if (to_s <= unixOf(start) || (end && unixOf(end) <= from_s)) return Infinity;
  const [first, last] = [from_s, to_s].map((time_s) => Math.max((time_s - unixOf(start)) / STEP_S, 0));
  return steps_kw?.length ? Math.min(...steps_kw.slice(first, last).map((each) => each ?? Infinity)) : cap_kw;
}

export const soonestFirst = (caps) => caps.toSorted((one, other) => unixOf(one.start) - unixOf(other.start));

export function showCaps(view, { now_s }) {
  latest = { view, now_s };
  const entry = (cap) =>
    h("li.row", h("span", capInWords(cap, now_s)), h("button", { type: "button", value: cap.id }, "Cancel it"));
  const caps = view.feeder.feeder_id === feederId ? soonestFirst(view.caps) : [];
  const before = listed;
  listed = caps.map((cap) => cap.id).join();
  if (listed !== before && byId("caps").open) settle();
  show("cap-list", caps.map(entry));
}

function settle() {
  clearTimeout(settling);
  byId("cap-rows").disabled = true;
  settling = setTimeout(() => (byId("cap-rows").disabled = false), SETTLE_MS);
}

/** `refresh` is called after each change. */
export function offerCaps(refresh) {
  async function ask(method, path, body) {
    const typedToken = byId("cap-token").value.trim();
    if (!typedToken && !hasToken()) return show("cap-answer", h("span.bad", "Give an operator's token. Nothing was changed."));
    byId("cap-fields").disabled = byId("cap-insist").hidden = true;
    show("cap-answer", h("span.warn", "Waiting for the replica. This change is not confirmed yet."));
    try {
      const { message } = await change(method, `feeders/${encodeURIComponent(feederId)}/caps${path}`, body, typedToken);
      show("cap-answer", h("span", inLocalTime(message)));
      byId("cap-form").reset();
    } catch (error) {
      const [words, doubted] = (error instanceof Refusal ? error.message : "the replica does not answer").replace(/^`\w+`: /, "").split(DOUBTED);
      const isUnchanged = error instanceof Refusal && error.is_unchanged;
      const fate = isUnchanged ? "Nothing was changed." : "It may or may not have been done: see the list.";
      show("cap-answer", h("span.bad", `${sentence(words)} ${fate}`));
      byId("cap-insist").hidden = doubted === undefined;
    }
    settle();
    byId("cap-fields").disabled = false;
    byId("cap-login").hidden = hasToken();
    refresh();
  }

  byId("cap-open").addEventListener("click", () => {
    const { feeder } = latest.view;
    feederId = feeder.feeder_id;
    show("cap-title", `Emergency cap on ${feederId}`, h("small", `usually ${kw(feeder.nominal_cap_kw)}`));
    show("cap-answer");
    showCaps(latest.view, latest);
    [byId("cap-login").hidden, byId("cap-insist").hidden] = [hasToken(), true];
    byId("caps").showModal();
  });
  byId("cap-close").addEventListener("click", () => byId("caps").close());
  byId("caps").addEventListener("close", () => byId("cap-form").reset());
  byId("cap-kw").addEventListener("input", () => (byId("cap-insist").hidden = true));
  byId("cap-list").addEventListener("click", ({ target }) => {
    if (target.matches("button")) ask("DELETE", `/${target.value}`);
  });
  byId("cap-form").addEventListener("submit", (event) => {
    event.preventDefault();
    const hours = Number(byId("cap-hours").value);
    const end = hours ? new Date((latest.now_s + 3600 * hours) * 1000).toISOString() : null;
    const insist = event.submitter === byId("cap-insist");
    ask("POST", `?insist=${insist}`, { cap_kw: byId("cap-kw").valueAsNumber, end });
  });
}
