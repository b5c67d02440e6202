// Numbers and times in words. Times are in the co-op's time zone.

export const SLOT_S = 900;

const formatIn = (timeZone) => new Intl.DateTimeFormat("sv", { timeZone, dateStyle: "short", timeStyle: "short" });
let local = formatIn("UTC"); // Swedish dates are those of ISO 8601.

export let zone = "UTC";
let present_s = 0; // on the feeder's clock

export function useZone(name, now_s) {
  if (name !== zone) [local, zone] = [formatIn(name), name];
  present_s = now_s;
}

export const unixOf = (time) => Date.parse(time) / 1000;
export const dayAndClock = (unix_s) => local.format(unix_s * 1000);
export const clock = (unix_s) => dayAndClock(unix_s).slice(-5);
export const utcClock = (unix_s) => new Date(unix_s * 1000).toISOString().slice(11, 16);
export const since = (unix_s, now_s) =>
  `${now_s - unix_s < 43_200 ? clock(unix_s) : dayAndClock(unix_s)}, ${ago(now_s - unix_s)}`;

const DAY_S = 86_400;
const DATED = String.raw`\d{4}-\d\d-\d\d \d\d:\d\d(?::\d\d)?`;
const IN_UTC = new RegExp(String.raw`(${DATED})(?: UTC|(?= to ${DATED} UTC))|\b(\d\d):(\d\d) UTC`, "g");
const LOOKS_BACK = ["cap_breached", "export_over_cap"]; // Other alarms' times of day are forecasts.

/** The text with its times in UTC given in the co-op's zone. A bare time of day is the first from `from_s` on. */
export const inLocalTime = (text, from_s = present_s) =>
  text.replace(IN_UTC, (whole, dated, hours, minutes) => {
    if (dated) {
      const unix_s = unixOf(`${dated.replace(" ", "T")}Z`);
      return Number.isNaN(unix_s) ? whole : dayAndClock(unix_s) + (whole.endsWith("UTC") ? ` ${zone}` : "");
    }
    const [first_s, into_s] = [from_s - (from_s % 3600), 3600 * hours + 60 * minutes];
    return clock(into_s + DAY_S * Math.ceil((first_s - into_s) / DAY_S));
  });

/** An alarm's text in the co-op's zone. `at_s` is when it was raised. */
export const alarmText = ({ kind, text }, at_s = present_s) =>
  inLocalTime(text, LOOKS_BACK.includes(kind) ? at_s - DAY_S / 2 : at_s);

const WHOLE = new Intl.NumberFormat("en");
export const whole = (value) => WHOLE.format(Math.round(value));
export const kw = (value) => `${whole(value)} kW`;
export const percent = (part) => `${Math.round(100 * part)}%`;
export const twoPlaces = (value) =>
  value
    .toFixed(2)
    .replace(/^-0.00$/, "0.00")
    .replace("-", "−");
export const count = (number, thing) => `${whole(number)} ${thing}${number === 1 ? "" : "s"}`;
export const capitalised = (text) => text.charAt(0).toUpperCase() + text.slice(1);
export const sentence = (text, from_s) => inLocalTime(capitalised(text).replace(/\.?$/, "."), from_s);

/** A number of farms from an earlier time, against those that are listed now. Some may have been removed since. */
export const ofFarms = (number, listed) =>
  number > listed ? `${count(number, "farm")} (${whole(listed)} listed now)` : `${whole(number)} of ${count(listed, "farm")}`;

/** A clock that was wrong can leave an age that is negative. */
export const ago = (seconds) =>
  seconds > -120 ? `${duration(Math.max(seconds, 0))} ago` : `${duration(-seconds)} in the future`;

export function duration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}
