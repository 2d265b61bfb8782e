// The explorer's view as an address, which can be shared and gone back to.

import { byId, element, field } from "./dom.js";
import { time } from "./format.js";
import { chooseTenant } from "./identity.js";

const DEFAULT_RANGE = "300";
/** The range's option for a fixed time, whose value is its start and end in seconds. */
const FIXED = /^(\d+)-(\d+)$/;

/** Sets the fields from the address, and returns it. */
export function readAddress() {
  const state = new URLSearchParams(location.hash.slice(1));
  field("language").value = state.get("language") ?? "";
  field("language").value ||= "promql";
  chooseRange(state.get("range") ?? "");
  const tenant = state.get("tenant");
  if (tenant !== null) chooseTenant(tenant);
  return state;
}

/**
 * Writes the fields, for the query that is about to run.
 * @param {Record<string, string>} more
 * @param {boolean} isNewView Whether Back should return to the address that this replaces.
 */
export function writeAddress(more, isNewView) {
  const fields = ["language", "query", "range"].map((id) => [id, field(id).value]);
  const tenant = sessionStorage.getItem("tenant") ?? "";
  go(new URLSearchParams({ ...Object.fromEntries(fields), tenant, ...more }), isNewView);
}

/**
 * Adds it to the query that ran, whatever has been typed since.
 * @type {(id: string, isNewView: boolean) => void}
 */
export function writeTrace(id, isNewView) {
  const state = new URLSearchParams(location.hash.slice(1));
  state.set("trace", id);
  go(state, isNewView);
}

/** @type {(state: URLSearchParams, isNewView: boolean) => void} */
function go(state, isNewView) {
  const hash = `#${state}`;
  if (hash !== location.hash) history[isNewView ? "pushState" : "replaceState"](null, "", hash);
}

/** @param {string} value Seconds up to now, or a fixed `start-end`. */
export function chooseRange(value) {
  byId("range").querySelector(".fixed")?.remove();
  const [, start, end] = value.match(FIXED)?.map(Number) ?? [];
  if (start < end && end < 2 ** 33) {
    const [from, to] = [start, end].map((seconds) => time(seconds * 1e9).slice(0, 14));
    const option = element("option.fixed", `${from} to ${to} UTC`);
    option.setAttribute("value", value);
    byId("range").append(option);
  }
  field("range").value = value;
  field("range").value ||= DEFAULT_RANGE;
}

/** In seconds. */
export function chosenTime() {
  const [, start, end] = field("range").value.match(FIXED)?.map(Number) ?? [];
  const now = Math.ceil(Date.now() / 1000);
  return end ? { start, end } : { start: now - Number(field("range").value), end: now };
}
