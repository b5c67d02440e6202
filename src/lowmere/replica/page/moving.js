// Moving to another replica's page when this one fails. No login goes along: a replica must not see another's.

const PROBE_MS = 3000;
const RECOVERY_MS = 8000; // When a quorum returns, another replica may be ready this much sooner.

let pages = {}; // the other replicas' addresses, as last heard with a quorum
let isLooking = false;

export function notePages(health) {
  if (health.quorum) pages = Object.fromEntries(Object.entries(health.pages).filter(([name]) => name !== health.answered_by));
}

export const otherPages = () => Object.entries(pages);

/** Goes to the first other replica that says that it is ready, unless this one recovers meanwhile. */
export async function moveOn(from, hasFailed) {
  if (isLooking) return;
  isLooking = true;
  const ready = async (url) => {
    if ((await fetch(`${url}/readyz`, { signal: AbortSignal.timeout(PROBE_MS) })).ok) return url;
    throw new Error("not ready");
  };
  const url = await Promise.any(Object.values(pages).map(ready)).catch(() => null);
  if (url) await new Promise((resolve) => setTimeout(resolve, RECOVERY_MS));
  const address = new URLSearchParams(location.hash.slice(1));
  address.set("from", from);
  if (url && hasFailed()) location.assign(`${url}/#${address}`);
  else isLooking = false;
}
