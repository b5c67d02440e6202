// Logging in, asking again and again, and saying so whenever what is shown can't be trusted.

import { offerAllAlarms, readAdvice, showAlarms } from "./alarms.js";
import { Refusal, ask, logIn, logOut, readChanges, readFeeder } from "./api.js";
import { offerCaps, showCaps } from "./caps.js";
import { showChanges, showCluster, showFeeders } from "./cluster.js";
import { byId, h, show } from "./dom.js";
import { showFeeder } from "./feeder.js";
import { count, dayAndClock, duration, sentence, useZone, zone } from "./format.js";
import { showLearning } from "./learning.js";
import { showTree, showTroubles } from "./limits.js";
import { aged, showLive } from "./live.js";
import { showMoney } from "./money.js";
import { moveOn, notePages, otherPages } from "./moving.js";
import { standing, worstFirst } from "./standing.js";
import { offerSlots, showTerms } from "./terms.js";

const POLL_MS = 2000;
const STALE_MS = 10_000; // A paused replica neither answers nor hangs up.
const MOVE_MS = 15_000; // without a whole answer: longer than an election takes
const CLICK_MS = 2000; // the longest that a press holds the page still

let who = null; // while logged in
let health = null; // the latest, with or without a quorum
let picture = null; // the latest that was whole: {health, view, changes, time_ms}
let failure = null; // of the latest try
let answered_ms = 0;
const opened_ms = Date.now();
let turn = 0; // Only the newest refresh may show what it finds.
let pressed_ms = -Infinity; // while a pointer is down

const wanted = () => new URLSearchParams(location.hash.slice(1));

async function refresh() {
  const mine = ++turn;
  const found = await look();
  if (mine !== turn) return;
  if (found.failure?.status === 401) return who ? location.reload() : showLogin();
  failure = found.failure;
  who = found.who ?? who;
  if (found.health) [health, answered_ms] = [found.health, Date.now()];
  if (health?.quorum) useZone(health.timezone, health.now_s);
  if (health) notePages(health);
  if (found.changes) picture = found;
  setTimeout(() => mine === turn && refresh(), POLL_MS);
  render();
}

/** As much as could be had, and the failure that stopped the rest. */
async function look() {
  const found = {};
  try {
    found.who = who ?? (await ask("session")).name;
    found.health = await ask("status?brief=true");
    const ids = worstFirst(found.health.feeders).map((feeder) => feeder.feeder_id);
    const id = [wanted().get("feeder"), picture?.view.feeder.feeder_id, ids[0]].find((each) =>
      ids.includes(each),
    );
    const round = Number(wanted().get("round"));
    found.time_ms = Date.now();
    [found.view, found.changes] = await Promise.all([readFeeder(id, round, picture?.view), readChanges()]);
  } catch (error) {
    if (error.outage) found.health = error.outage.health;
    else found.failure = error;
  }
  return found;
}

function render() {
  if (performance.now() - pressed_ms < CLICK_MS) return; // A click is lost if its button moves before the release.
  byId("login").hidden = true;
  byId("room").hidden = false;
  byId("room").classList.toggle("blank", !picture);
  showFreshness();
  if (health) showCluster(health);
  if (health) showAlarms(health);
  if (!picture) return;
  const held_s = (Date.now() - picture.time_ms) / 1000;
  const view = { ...picture.view, feeder: aged(picture.view.feeder, held_s) };
  const feeders = worstFirst(picture.health.feeders.map((feeder) => aged(feeder, held_s)));
  showTroubles(feeders);
  showFeeders(feeders, view.feeder.feeder_id, byId("filter").value.trim().toLowerCase());
  showOthersAmiss(feeders.filter((feeder) => feeder.feeder_id !== view.feeder.feeder_id));
  showFeeder(view, picture.health);
  showTerms(view, wanted().get("at"));
  showLive(view, picture.health);
  showTree(view);
  showCaps(view, { now_s: picture.health.now_s + held_s });
  showMoney(view);
  showLearning(view);
  showChanges(picture.changes);
}

/** On a phone, the list of feeders is below the first screen. */
function showOthersAmiss(others) {
  const [worst, ...more] = others.filter((feeder) => ["bad", "warn"].includes(standing(feeder).level));
  if (!worst) return show("others");
  const { level, words } = standing(worst);
  const href = `#${new URLSearchParams({ feeder: worst.feeder_id })}`;
  const rest = more.length > 0 && `, and ${count(more.length, "more feeder")} to look at`;
  show("others", h(`a.link.state.${level}`, { href }, `${worst.feeder_id}: ${words}`, rest));
}

function showFreshness() {
  const isSilent = failure ? !(failure instanceof Refusal) : Date.now() - answered_ms > STALE_MS;
  const isDelayed = health?.feeders.some(({ live }) => live?.now?.is_mean);
  const [state, warning] = doubt(isSilent) ?? [isDelayed ? "Delayed view" : "Live"];
  const age = picture && ` What is greyed out is ${duration((Date.now() - picture.time_ms) / 1000)} old.`;
  const links = otherPages().map(([name, url]) => [" ", h("a.link", { href: url + location.hash }, `Open ${name}.`)]);
  show("banner", warning && [warning, age, links]);
  // A hidden tab is seldom woken, so its silence says nothing of the replica.
  const hasFailed = () => (failure || health?.quorum === false) && Date.now() - (picture?.time_ms ?? opened_ms) > MOVE_MS;
  if (hasFailed()) moveOn(health?.answered_by, hasFailed);
  byId("room").classList.toggle("stale", Boolean(warning));
  byId("room").classList.toggle("silent", isSilent);
  document.title = warning ? `${state} · Lowmere` : "Lowmere";
  show(
    "masthead",
    health && h("span", `${dayAndClock(health.now_s)} ${zone}`),
    h(`span.state.${warning ? "bad" : isDelayed ? "unknown" : "good"}`, state, health && ` · ${health.answered_by}`),
    !warning && health.alarms.length > 0 && h("b.state.bad", count(health.alarms.length, "alarm")),
    who && h("span.unknown.roomy", who),
  );
}

function doubt(isSilent) {
  if (isSilent) return ["Stale", "This replica does not answer."];
  if (failure) return ["Stale", sentence(failure.message)];
  if (!health.quorum) return ["No quorum", health.problems.join(" ")];
}

function showLogin() {
  byId("room").hidden = true;
  byId("login").hidden = false;
  byId("login-moved").hidden = !wanted().has("from");
  byId("token").focus();
}

async function enter(token) {
  try {
    await logIn(token);
  } catch (error) {
    show(
      "login-refusal",
      error instanceof Refusal ? sentence(error.message) : "This replica does not answer.",
    );
    return showLogin();
  }
  byId("login").reset();
  return refresh();
}

/** `lowmere simulate` prints an address with the token in it. */
function followAddress() {
  const token = wanted().get("token");
  if (!token) return refresh();
  history.replaceState(null, "", location.pathname);
  return enter(token);
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  enter(byId("token").value.trim());
});
byId("logout").addEventListener("click", () =>
  logOut().then(
    ({ status }) => {
      if (status === 202) alert("You are logged out here. Other replicas follow once this one has a quorum again.");
      location.reload();
    },
    () => alert("You are still logged in, because this replica does not answer. Close the browser instead."),
  ),
);
offerSlots((at) => {
  const address = wanted();
  at ? address.set("at", at) : address.delete("at");
  location.hash = address;
  render();
});
offerCaps(refresh);
offerAllAlarms(render);
// On a narrow screen, the panel that a tap changes is out of sight.
for (const [tapped, changed] of Object.entries({ day: "terms", rounds: "day" })) {
  byId(tapped).addEventListener("click", ({ target }) => {
    if (target.closest("a") && matchMedia("(max-width: 1150px)").matches) byId(changed).scrollIntoView();
  });
}
for (const list of ["feeders", "others"]) {
  byId(list).addEventListener("click", ({ target }) => target.closest("a") && scrollTo(0, 0));
}
readAdvice();
byId("filter").addEventListener("input", render);
byId("filter").addEventListener("keydown", async ({ key, target }) => {
  if (key !== "Enter" || !target.value.trim()) return;
  const find = (path, key) => ask(`${path}?${new URLSearchParams({ [key]: target.value.trim() })}`).catch(() => []);
  const feeder = (await find("farms", "site_id"))[0]?.feeder_id ?? (await find("branches", "branch_id"))[0];
  if (feeder) [target.value, location.hash] = [feeder, new URLSearchParams({ feeder })];
});
addEventListener("pointerdown", () => (pressed_ms = performance.now()));
for (const end of ["pointerup", "pointercancel", "change"]) addEventListener(end, () => (pressed_ms = -Infinity), true);
addEventListener("resize", () => health && render());
addEventListener("hashchange", followAddress);
setInterval(() => health && render(), 1000); // so that a figure that has grown old is withdrawn
followAddress();
