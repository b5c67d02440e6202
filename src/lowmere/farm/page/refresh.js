// Keeps the page up to date in place, and says so when the controller does not answer.

const REFRESH_MS = 15_000;
const DEADLINE_MS = 10_000;

let isAsking = false;
const edited = new WeakSet(); // fields in which the farmer has chosen something

async function refresh() {
  if (isAsking || document.hidden) return;
  isAsking = true;
  const fresh = await freshPage().catch(() => null);
  isAsking = false;
  if (fresh && !fresh.querySelector("main")) return location.assign("/"); // The session has ended.
  document.body.classList.toggle("old", !fresh);
  document.getElementById("silent").hidden = Boolean(fresh);
  if (!fresh) return;
  for (const time of document.querySelectorAll("time")) time.textContent = fresh.querySelector("time").textContent;
  const wanted = fresh.querySelectorAll("section"); // Even an empty one is there, hidden.
  document.querySelectorAll("section").forEach((section, index) => update(section, wanted[index]));
}

async function freshPage() {
  const deadline = new AbortController();
  const timer = setTimeout(() => deadline.abort(), DEADLINE_MS);
  try {
    const response = await fetch("/", { signal: deadline.signal });
    return response.ok ? new DOMParser().parseFromString(await response.text(), "text/html") : null;
  } finally {
    clearTimeout(timer);
  }
}

/** A time that is being chosen stays, with the zone that it was chosen in. So does an open list. */
function update(section, wanted) {
  const [field, wantedField] = [section, wanted].map((each) => each.querySelector("input[name=until]"));
  if (field && wantedField && (edited.has(field) || field === document.activeElement)) {
    if (field.form.zone.value !== wantedField.form.zone.value) return;
    [field.min, field.max] = [wantedField.min, wantedField.max];
    section.querySelector("label span").replaceWith(wanted.querySelector("label span"));
    return;
  }
  wanted.querySelector("details")?.toggleAttribute("open", Boolean(section.querySelector("details[open]")));
  if (!section.isEqualNode(wanted)) section.replaceWith(wanted);
}

setInterval(refresh, REFRESH_MS);
document.addEventListener("visibilitychange", refresh);
addEventListener("input", ({ target }) => edited.add(target));
