// Numbers and times in words. Times are in the co-op's time zone.

export const SLOT_S = 900;

const formatIn = (timeZone) => new Intl.DateTimeFormat("sv", { timeZone, dateStyle: "short", timeStyle: "short" });
let local = formatIn("UTC"); // Swedish dates are those of ISO 8601.

export let zone = "UTC";
export function useZone(name) {
  if (name !== zone) [local, zone] = [formatIn(name), name];
}

export const unixOf = (time) => Date.parse(time) / 1000;
export const dayAndClock = (unix_s) => local.format(unix_s * 1000);
export const clock = (unix_s) => dayAndClock(unix_s).slice(-5);
export const utcClock = (unix_s) => new Date(unix_s * 1000).toISOString().slice(11, 16);
export const since = (unix_s, now_s) =>
  `${now_s - unix_s < 43_200 ? clock(unix_s) : dayAndClock(unix_s)}, ${ago(now_s - unix_s)}`;

/** The coordinator's sentences give times of day in UTC, and may not say so. */
export const markUtc = (text) =>
  zone === "UTC" ? text : text.replace(/\b(at|from|until|to) \d\d:\d\d\b(?!:\d| UTC)/gi, "$& UTC");

/** The same text, with each date and time in UTC given in the co-op's zone. */
export const inLocalTime = (text) =>
  text.replace(/(\d{4}-\d\d-\d\d) (\d\d:\d\d) UTC/g, (whole, day, time) => {
    const unix_s = unixOf(`${day}T${time}Z`);
    return Number.isNaN(unix_s) ? whole : `${dayAndClock(unix_s)} ${zone}`;
  });

export const whole = (value) => Math.round(value).toLocaleString("en");
export const kw = (value) => `${whole(value)} kW`;
export const percent = (part) => `${Math.round(100 * part)}%`;
export const twoPlaces = (value) =>
  value
    .toFixed(2)
    .replace(/^-0.00$/, "0.00")
    .replace("-", "−");
export const count = (number, thing) => `${whole(number)} ${thing}${number === 1 ? "" : "s"}`;
export const sentence = (text) => markUtc(text.charAt(0).toUpperCase() + text.slice(1).replace(/\.?$/, "."));

/** A clock that was wrong can leave an age that is negative. */
export const ago = (seconds) =>
  seconds > -120 ? `${duration(Math.max(seconds, 0))} ago` : `${duration(-seconds)} in the future`;

export function duration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}
