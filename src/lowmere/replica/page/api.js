// Asking the replica that served the page.

const DEADLINE_MS = 15_000;
const ROUNDS_SHOWN = 48;
const CHANGES_SHOWN = 6;
const SAVINGS_KEPT_MS = 10_000;

export class Refusal extends Error {
  constructor(status, { error, outage, is_unchanged }) {
    super(error);
    this.status = status;
    this.is_unchanged = status < 500 || is_unchanged;
    this.outage = outage; // the replicas' states, if none has a quorum
  }
}

async function send(path, options) {
  const response = await fetch(`/api/v1/${path}`, { signal: AbortSignal.timeout(DEADLINE_MS), ...options });
  if (response.ok) return response;
  const failure = await response.json().catch(() => ({ error: response.statusText }));
  throw new Refusal(response.status, failure);
}

export const ask = async (path) => (await send(path)).json();

// The cookie can only read. A change needs a token. Only the login's own is kept, until the page is next loaded.
let token = "";
const bearing = (secret) => ({ Authorization: `Bearer ${encodeURIComponent(secret)}` });
export const hasToken = () => Boolean(token);

export async function logIn(secret) {
  await send("session", { method: "POST", headers: bearing(secret) });
  token = secret;
}

/** With the store's revision, a change that is held up on its way can undo no later one. */
export async function change(method, path, body, typedToken) {
  const secret = typedToken || token;
  try {
    const revision = await (await send("revision", { headers: bearing(secret) })).text();
    const headers = { ...bearing(secret), "Lowmere-Since": revision };
    return await (await send(path, { method, headers, body: JSON.stringify(body) })).json();
  } catch (error) {
    if ([401, 403].includes(error.status)) token = "";
    throw error;
  }
}

export const logOut = () => send("session", { method: "DELETE" });
export const readChanges = () => ask(`changes?limit=${CHANGES_SHOWN}`);

/** All that is shown of one feeder. Rounds are costly to read, so those of `before` stay until one is added. */
export async function readFeeder(feederId, pickedRound, before) {
  const path = `feeders/${encodeURIComponent(feederId)}`;
  const [detail, caps] = await Promise.all([ask(path), ask(`${path}/caps`)]);
  const hasEnded = before?.rounds[0]?.outcome !== "waiting" && before?.latest?.outcome !== "waiting";
  const known = hasEnded && before?.feeder.feeder_id === feederId ? before : null;
  const last = detail.feeder.last?.round;
  if (!last) return { ...detail, caps, rounds: [] };
  const rounds = known?.latest?.round === last ? known.rounds : await readRounds(path, last);
  const explain = (round) =>
    [known?.latest, known?.why].find((each) => each?.round === round) ??
    ask(`${path}/rounds/${round}?waiting=true`);
  const latest = await explain(last);
  const why = rounds.some((each) => each.round === pickedRound) ? await explain(pickedRound) : latest;
  const savings = Date.now() < known?.savings?.kept_until_ms ? known.savings : await readSavings(path, last, known?.savings);
  return { ...detail, caps, rounds, latest, why, savings };
}

/** They change only with a round, and are costly to read if rounds are short. */
async function readSavings(path, round, before) {
  if (before?.round === round) return before;
  const [days, feeders] = await Promise.all([ask(`${path}/savings`), ask("savings")]);
  return { days, feeders, round, kept_until_ms: days.length ? Date.now() + SAVINGS_KEPT_MS : 0 };
}

/** The status was read first. A round that it doesn't know of waits, or the panels would disagree. */
async function readRounds(path, last) {
  const rounds = await ask(`${path}/rounds?limit=${ROUNDS_SHOWN + 2}&waiting=true`);
  return rounds.filter((each) => each.round <= last).slice(0, ROUNDS_SHOWN);
}
