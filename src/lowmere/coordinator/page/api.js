// Asking the replica that served the page.

const DEADLINE_MS = 15_000;
const ROUNDS_SHOWN = 48;
const CHANGES_SHOWN = 6;

export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export async function ask(path, options) {
  const response = await fetch(`/api/v1/${path}`, { signal: AbortSignal.timeout(DEADLINE_MS), ...options });
  if (response.ok) return options ? null : response.json();
  const failure = await response.json().catch(() => ({ error: response.statusText }));
  throw new Refusal(response.status, failure.error);
}

export const logIn = (token) =>
  ask("session", { method: "POST", headers: { Authorization: `Bearer ${encodeURIComponent(token)}` } });
export const logOut = () => ask("session", { method: "DELETE" });
export const readChanges = () => ask(`changes?limit=${CHANGES_SHOWN}`);

/** All that is shown of one feeder. Rounds are costly to read, so those of `before` stay until one is added. */
export async function readFeeder(feederId, pickedRound, before) {
  const path = `feeders/${encodeURIComponent(feederId)}`;
  const [detail, caps] = await Promise.all([ask(path), ask(`${path}/caps`)]);
  const known = before?.feeder.feeder_id === feederId ? before : null;
  const isCurrent = known && known.feeder.last?.round === detail.feeder.last?.round;
  const rounds = isCurrent ? known.rounds : await ask(`${path}/rounds?limit=${ROUNDS_SHOWN}`);
  const round = rounds.find((each) => each.round === pickedRound)?.round ?? detail.feeder.last?.round;
  const why = round && (known?.why?.round === round ? known.why : await ask(`${path}/rounds/${round}`));
  return { ...detail, caps, rounds, why };
}
