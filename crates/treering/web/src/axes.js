// A graph's ticks. uPlot's own follow the browser's time zone across a change of its clocks, and
// never end for values that differ only in their later digits.

import { tickLabels, utc } from "./format.js";

const STYLE = { stroke: "#9ba1a9", grid: { stroke: "#23272d" }, ticks: { show: false } };
const DAY = 86_400;
/** In seconds. Shorter and longer intervals are decimal. */
const CLOCK_INTERVALS = [
  1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10_800, 21_600, 43_200,
];
const TIME_LABEL_PIXELS = 110;
const VALUE_INTERVALS = 5;
/** Values that are closer than this share of their size are drawn as level. */
const FINEST_SPREAD = 1e-14;
const MARGIN = 0.08;

/**
 * The next of 1, 2, 5, 10, 20 and so on.
 * @param {number} least
 */
function roundUp(least) {
  const power = Number(`1e${Math.floor(Math.log10(least))}`);
  return power * ([1, 2, 5].find((factor) => factor * power >= least) ?? 10);
}

/** @type {(interval: number, least: number, most: number) => number[]} */
function multiples(interval, least, most) {
  const [first, last] = [Math.ceil(least / interval), Math.floor(most / interval)];
  return Array.from({ length: last - first + 1 }, (_, at) => (first + at) * interval);
}

/**
 * The time of day, with the digits that times of this interval need.
 * @type {(seconds: number, interval: number) => string}
 */
export const clock = (seconds, interval) =>
  utc(Math.round(seconds * 1000)).slice(11, interval % 1 ? 23 : interval % 60 ? 19 : 16);

/** @param {number} seconds */
export const date = (seconds) => utc(Math.round(seconds * 1000)).slice(0, 10);

/** @type {(chart: uPlot, start: number, end: number) => number} */
function timeInterval({ width }, start, end) {
  const least = ((end - start) * TIME_LABEL_PIXELS) / Math.max(width, 2 * TIME_LABEL_PIXELS);
  if (least < 1) return roundUp(least);
  return CLOCK_INTERVALS.find((one) => one >= least) ?? DAY * roundUp(Math.max(least / DAY, 1));
}

/** @type {(start: number, end: number) => uPlot.Axis} */
export const timeAxis = (start, end) => ({
  ...STYLE,
  splits: (chart) => multiples(timeInterval(chart, start, end), start, end),
  values(chart, ticks) {
    const interval = timeInterval(chart, start, end);
    if (interval >= DAY) return ticks.map(date);
    return ticks.map((tick, at) => {
      const isNewDay = at === 0 || date(tick) !== date(ticks[at - 1]);
      return clock(tick, interval) + (isNewDay ? `\n${date(tick)}` : "");
    });
  },
});

/**
 * An axis for these finite values, and the height from 0 to 1 at which each is drawn on it.
 * @param {number[]} values
 */
export function valueAxis(values) {
  let least = values.reduce((a, b) => Math.min(a, b), values[0] ?? 0);
  let most = values.reduce((a, b) => Math.max(a, b), least);
  // In this unit no difference overflows or vanishes.
  const size = Math.max(-least, most) || 1;
  const unit = Number(`1e${Math.max(Math.floor(Math.log10(size)), -307)}`);
  [least, most] = [least / unit, most / unit];
  if (most - least < FINEST_SPREAD) {
    [least, most] = [Math.min(least, 0), most === 0 ? 1 : Math.max(most, 0)];
  }
  const margin = (most - least) * MARGIN;
  const [bottom, top] = [least === 0 ? 0 : least - margin, most + margin];
  const ticks = multiples(roundUp((most - least) / VALUE_INTERVALS), bottom, top)
    .map((tick) => tick * unit)
    .filter(Number.isFinite);
  const height = (/** @type {number} */ value) => (value / unit - bottom) / (top - bottom);
  const labels = tickLabels(ticks);
  const width = 24 + 7 * Math.max(4, ...labels.map((label) => label.length));
  /** @type {uPlot.Axis} */
  const axis = { ...STYLE, size: width, splits: ticks.map(height), values: () => labels };
  return { axis, height };
}
