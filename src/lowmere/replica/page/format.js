// Numbers and times in words. Times are UTC, as in the reasons that the coordinator gives.

export const SLOT_S = 900;

const iso = (unix_s) => new Date(unix_s * 1000).toISOString();
export const unixOf = (time) => Date.parse(time) / 1000;
export const clock = (unix_s) => iso(unix_s).slice(11, 16);
export const dayAndClock = (unix_s) => `${iso(unix_s).slice(0, 10)} ${clock(unix_s)}`;

export const whole = (value) => Math.round(value).toLocaleString("en");
export const kw = (value) => `${whole(value)} kW`;
export const percent = (part) => `${Math.round(100 * part)}%`;
export const twoPlaces = (value) =>
  value
    .toFixed(2)
    .replace(/^-0.00$/, "0.00")
    .replace("-", "−");
export const count = (number, thing) => `${whole(number)} ${thing}${number === 1 ? "" : "s"}`;
export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1).replace(/\.?$/, ".");

/** A clock that was wrong can leave an age that is negative. */
export const ago = (seconds) =>
  seconds > -120 ? `${duration(Math.max(seconds, 0))} ago` : `${duration(-seconds)} in the future`;

export function duration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}
