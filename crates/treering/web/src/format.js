// Figures as people read them.

const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const DOLLARS = new Intl.NumberFormat("en", { style: "currency", currency: "USD" });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

/** @param {number} value */
export const count = (value) => (Number.isNaN(value) ? "–" : COMPACT.format(value));

/**
 * An axis's ticks, with as many digits as tell them apart.
 * @param {number[]} ticks
 */
export function tickLabels(ticks) {
  const largest = Math.max(...ticks.map(Math.abs));
  const digits = Math.ceil(Math.log10(largest / (ticks[1] - ticks[0]))) + 2 || 3;
  const notation = largest < 1e-4 || largest >= 1e15 ? "scientific" : "compact";
  const maximumSignificantDigits = Math.min(Math.max(digits, 3), 17);
  return ticks.map(new Intl.NumberFormat("en", { notation, maximumSignificantDigits }).format);
}

/** @param {number} value */
export const dollars = (value) => (Number.isNaN(value) ? "–" : DOLLARS.format(value));

/** @param {number} value */
export function bytes(value) {
  if (Number.isNaN(value)) return "–";
  const power = Math.min(Math.floor(Math.log2(Math.max(value, 1)) / 10), BYTE_UNITS.length - 1);
  return `${Number((value / 1024 ** power).toPrecision(3))} ${BYTE_UNITS[power]}`;
}

/** @param {number} seconds */
export function duration(seconds) {
  if (Number.isNaN(seconds)) return "–";
  // The unit follows the rounded figure.
  const rounded = Number(seconds.toPrecision(3));
  if (rounded < 0.001) return `${Math.round(seconds * 1e6)} µs`;
  return rounded < 1 ? `${count(rounded * 1000)} ms` : `${rounded} s`;
}

/**
 * Month, day and time, in UTC.
 * @param {number | string} nanos
 */
export function time(nanos) {
  // A number has today's times only to within 256 ns.
  const micros = typeof nanos === "string" ? BigInt(nanos) / 1000n : Math.round(nanos / 1000);
  return utc(Math.floor(Number(micros) / 1000)).slice(5);
}

/** @param {number} millis */
export const utc = (millis) => new Date(millis).toISOString().slice(0, 23).replace("T", " ");

/** @param {string} url */
export const host = (url) => url.replace(/^https?:\/\//, "");

/** @param {Record<string, unknown>} set */
export function labels({ __name__: name = "", ...set }) {
  const pairs = Object.entries(set).map(([key, value]) => `${key}=${JSON.stringify(value)}`);
  return `${name}{${pairs.join(", ")}}`;
}

/** @param {number[]} values */
export const sum = (values) => values.reduce((total, value) => total + value, 0);
