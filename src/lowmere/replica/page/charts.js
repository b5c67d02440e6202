// Charts as SVG, drawn at the width that they are shown at, so that their text keeps its size on a phone.

import { svg } from "./dom.js";
import { SLOT_S, clock, kw, utcClock, whole } from "./format.js";

const scale = (from, to, start, end) => (value) =>
  start + ((value - from) / (to - from || 1)) * (end - start);
const line = (kind, x1, y1, x2, y2) => svg(`line.${kind}`, { x1, y1, x2, y2 });
const text = (x, y, anchor, words) => svg("text", { x, y, "text-anchor": anchor }, words);
const chart = (width, height, label, ...parts) =>
  svg("svg.chart", { width, height, role: "img", "aria-label": label }, parts);

/** About `most` round numbers that span `low` to `high`. */
function ticks(low, high, most) {
  const rough = (high - low || 1) / most;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= rough);
  const first = Math.floor(low / step);
  const steps = Math.max(1, Math.ceil(high / step) - first);
  return Array.from({ length: steps + 1 }, (_, index) => (first + index) * step);
}

const kwAxis = (levels, y, left, width) => [
  text(left - 8, 8, "end", "kW"),
  levels.map((level) => [
    line("grid", left, y(level), width, y(level)),
    text(left - 8, y(level) + 4, "end", whole(level)),
  ]),
];

/** `slots` are consecutive: {start_s, draw_kw, reserve_kw, total_kw, cap_kw, is_cut, is_closed}. Each links to `linkAt(time)`. */
export function dayChart(slots, now_s, width, linkAt) {
  const [left, top, bottom] = [50, 18, 236];
  const low_kw = Math.min(0, ...slots.map((slot) => slot.draw_kw));
  const high_kw = 1.06 * Math.max(...slots.map((slot) => Math.max(slot.total_kw, slot.cap_kw)));
  const levels = ticks(low_kw, high_kw, 8).filter((level) => level >= low_kw && level <= high_kw);
  const [from_s, to_s] = [slots[0].start_s, slots.at(-1).start_s + SLOT_S];
  const x = scale(from_s, to_s, left, width);
  const y = scale(low_kw, high_kw, bottom, top);
  const slotWidth = (width - left) / slots.length;

  const bar = (kind, slot, one_kw, other_kw, gap = slotWidth > 5 ? 1 : 0) =>
    svg(`rect.${kind}`, {
      x: x(slot.start_s),
      y: y(Math.max(one_kw, other_kw)),
      width: slotWidth - gap,
      height: Math.abs(y(one_kw) - y(other_kw)),
      "shape-rendering": gap ? "auto" : "crispEdges",
    });
  const column = (slot) => {
    const pointer = bar("slot", slot, low_kw, high_kw);
    const expected_kw = slot.draw_kw + slot.reserve_kw;
    const figures =
      `draw ${kw(slot.draw_kw)}, reserve ${kw(slot.reserve_kw)}, ` +
      `total ${kw(slot.total_kw)} with the margin, cap ${kw(slot.cap_kw)}`;
    pointer.append(svg("title", `${clock(slot.start_s)}: ${figures}`));
    return [
      slot.is_cut && bar("cut", slot, low_kw, high_kw, 0),
      bar("draw", slot, 0, slot.draw_kw),
      bar("reserve", slot, slot.draw_kw, expected_kw),
      bar("margin", slot, expected_kw, slot.total_kw),
      slot.total_kw > slot.cap_kw && bar("over", slot, slot.cap_kw, slot.total_kw),
      slot.is_closed && bar("closed", slot, low_kw, low_kw + (high_kw - low_kw) / 30, 0),
      svg("a", { href: linkAt(utcClock(slot.start_s)), tabindex: -1 }, pointer),
    ];
  };
  const cap = slots.map(
    (slot) => `${x(slot.start_s)},${y(slot.cap_kw)} ${x(slot.start_s + SLOT_S)},${y(slot.cap_kw)}`,
  );
  const labelled = slots.filter((slot) => slot.start_s % ((width > 520 ? 3 : 6) * 3600) === 0);
  return chart(
    width,
    bottom + 20,
    "The checked draw, the reserve and the margin against the cap, for each quarter-hour",
    kwAxis(levels, y, left, width),
    labelled.map((slot) => text(x(slot.start_s), bottom + 16, "middle", clock(slot.start_s))),
    slots.map(column),
    svg("polyline.cap", { points: cap.join(" ") }),
    now_s >= from_s &&
      now_s < to_s && [line("mark", x(now_s), top - 4, x(now_s), bottom), text(x(now_s), 8, "start", "now")],
  );
}

/** The draw as a bar from zero, with the cap marked and the unused headroom between them. */
export function gauge(draw_kw, cap_kw, width) {
  const x = scale(0, Math.max(1.1 * cap_kw, draw_kw), 0, width);
  const bar = (kind, from_kw, to_kw) =>
    to_kw > from_kw && svg(`rect.${kind}`, { x: x(from_kw), y: 4, width: x(to_kw) - x(from_kw), height: 16 });
  return chart(
    width,
    24,
    `The draw of ${kw(draw_kw)} against the cap of ${kw(cap_kw)}`,
    bar("unused", 0, cap_kw),
    bar("draw", 0, draw_kw),
    bar("over", cap_kw, draw_kw),
    line("cap", x(cap_kw), 0, x(cap_kw), 24),
  );
}

/** `slots` are {start_s, mean_kw, cap_kw}, oldest first, and may have gaps. At least three hours are shown. */
export function measuredChart(slots, now_s, export_cap_kw, width) {
  const [left, top, bottom] = [50, 18, 130];
  const low_kw = Math.min(0, ...slots.map((slot) => slot.mean_kw));
  const high_kw = 1.06 * Math.max(...slots.map((slot) => Math.max(slot.mean_kw, slot.cap_kw)));
  const levels = ticks(low_kw, high_kw, 4).filter((level) => level >= low_kw && level <= high_kw);
  const to_s = Math.max(slots.at(-1).start_s, now_s - (now_s % SLOT_S)) + SLOT_S;
  const from_s = Math.min(slots[0].start_s, to_s - 3 * 3600);
  const [x, y] = [scale(from_s, to_s, left, width), scale(low_kw, high_kw, bottom, top)];
  const slotWidth = x(from_s + SLOT_S) - left;
  const bar = (kind, { start_s, mean_kw, cap_kw }, one_kw, other_kw) =>
    svg(
      now_s < start_s + SLOT_S ? `rect.${kind}.so-far` : `rect.${kind}`,
      {
        x: x(start_s),
        y: y(Math.max(one_kw, other_kw)),
        width: slotWidth > 5 ? slotWidth - 1 : slotWidth,
        height: Math.abs(y(one_kw) - y(other_kw)),
      },
      svg("title", `${clock(start_s)}: mean ${kw(mean_kw)}, cap ${kw(cap_kw)}`),
    );
  const every_s = 3600 * Math.ceil(((to_s - from_s) / 3600) * (70 / width));
  const hours = [];
  for (let time_s = Math.ceil(from_s / every_s) * every_s; time_s < to_s; time_s += every_s) hours.push(time_s);
  return chart(
    width,
    bottom + 20,
    "The mean draw against the cap, for each quarter-hour",
    kwAxis(levels, y, left, width),
    hours.map((time_s) => text(x(time_s), bottom + 16, "middle", clock(time_s))),
    slots.map((slot) => [
      bar("draw", slot, 0, slot.mean_kw),
      slot.mean_kw > slot.cap_kw && bar("over", slot, slot.cap_kw, slot.mean_kw),
      -slot.mean_kw > export_cap_kw && bar("over", slot, -export_cap_kw, slot.mean_kw),
      line("cap", x(slot.start_s), y(slot.cap_kw), x(slot.start_s + SLOT_S), y(slot.cap_kw)),
    ]),
  );
}

/** `points` are [round, value], oldest first. */
function trace(points, x, y) {
  const [round, value] = points.at(-1);
  return [
    svg("polyline.trace", { points: points.map((point) => `${x(point[0])},${y(point[1])}`).join(" ") }),
    svg("circle.draw", { cx: x(round), cy: y(value), r: 2.5 }),
  ];
}

/** From zero, so that a small change looks small. */
export function trendChart(points, label, width) {
  const [left, bottom] = [36, 70];
  const values = points.map((point) => point[1]);
  const levels = ticks(Math.min(0, ...values), Math.max(0, ...values), 3);
  const [first, last] = [points[0][0], points.at(-1)[0]];
  const x = scale(first, last, left, width - 3);
  const y = scale(levels[0], levels.at(-1), bottom, 8);
  return chart(
    width,
    bottom + 18,
    label,
    levels.map((level) => [
      line("grid", left, y(level), width, y(level)),
      text(left - 6, y(level) + 4, "end", String(Number(level.toPrecision(3)))),
    ]),
    text(left, bottom + 14, "start", `round ${first}`),
    text(width, bottom + 14, "end", String(last)),
    trace(points, x, y),
  );
}

/** Between -`reach` and `reach`, about a line at zero. */
export function sparkline(points, reach, label, width) {
  const x = scale(points[0][0], points.at(-1)[0], 0, width - 3);
  const y = scale(-reach, reach, 25, 1);
  return chart(width, 26, label, line("grid", 0, y(0), width, y(0)), trace(points, x, y));
}
