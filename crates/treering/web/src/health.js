// Says whether writes, queries, the store and the databases are well, and what is wrong if not.

/** @import { Meter } from "./meter.js" */
/** @import { Status } from "./types.js" */
import { byId, element, redraw } from "./dom.js";
import { count, host } from "./format.js";
import { stateOf } from "./map.js";

/** @typedef {{ level: "good" | "warn" | "bad" | "idle", word: string, detail: string }} Verdict */

/** Short, so that a fault shows at once and its end soon. */
const WINDOW_SECONDS = 10;
/** A node reads the map every second or so. */
const STALE_MAP_SECONDS = 5;
/** Object stores fail a few requests even when they are well. */
const USUAL_STORE_FAILURES = 0.05;
const MOST_NAMED = 6;
const WELL_STATES = ["serving", "dormant", "handing_over"];

/**
 * @param {Meter} meter
 * @param {Status | undefined} status The last that could be had.
 * @param {{ usage?: string, status?: string }} failures Why each could not be had just now.
 */
export function drawHealth(meter, status, failures) {
  const unknown = failures.usage && verdict("bad", "Unknown", failures.usage);
  /** @type {[string, Verdict][]} */
  const verdicts = [
    ["Writes", unknown || writes(meter)],
    ["Queries", unknown || queries(meter, failures.status)],
    ["Store", unknown || store(meter, status)],
    ["Databases", databases(meter, status, failures.status)],
  ];
  const cards = verdicts.map(([title, { level, word, detail }]) => {
    const card = element(
      `div.tile.verdict.is-${level}`,
      element("div", element("span.quiet", `${title} `), element("strong", word)),
      element("div.note", detail),
    );
    card.id = `health-${title.toLowerCase()}`;
    return card;
  });
  redraw(byId("health"), ...cards);
}

/** @type {(level: Verdict["level"], word: string, detail: string) => Verdict} */
const verdict = (level, word, detail) => ({ level, word, detail });

/** @type {(meter: Meter, series: string | RegExp, members?: string[]) => number} */
const recent = (meter, series, members = undefined) => meter.rate(series, members, WINDOW_SECONDS);

/** @param {string[]} names */
function listed(names) {
  const more = names.length > MOST_NAMED ? `, and ${names.length - MOST_NAMED} more` : "";
  return names.slice(0, MOST_NAMED).join(", ") + more;
}

/** @type {(done: number, failed: number, noun: string, how?: string) => Verdict} */
function outcomes(done, failed, noun, how = "fail") {
  if (Number.isNaN(done + failed)) return verdict("idle", "–", "Measuring.");
  if (done + failed === 0) return verdict("idle", "Idle", `No ${noun} in ${WINDOW_SECONDS} s.`);
  if (failed === 0) return verdict("good", "Well", `${count(done)} ${noun} a second.`);
  const share = failed / (done + failed);
  const detail = `${count(100 * share)}% of ${count(done + failed)} ${noun} a second ${how}.`;
  return share < 0.5 ? verdict("warn", "Some failing", detail) : verdict("bad", "Failing", detail);
}

/** @param {Meter} meter */
function writes(meter) {
  const done = recent(meter, "treering_write_duration_seconds_count");
  const failed = recent(meter, "treering_failed_writes_total");
  const denied = recent(meter, 'treering_denied_requests_total{right="write"');
  const how = denied > failed ? "are denied for their credentials or tenant" : "fail";
  const found = outcomes(done, failed + denied, "writes", how);
  const [stored, refused] = ["records", "refused_records"].map((name) =>
    recent(meter, `treering_${name}_total`),
  );
  if (found.level === "bad" || !(refused > 0)) return found;
  if (found.level === "warn" && refused <= stored) return found;
  const detail = `${count((100 * refused) / (stored + refused))}% of records are refused for good.`;
  return verdict(refused > stored ? "bad" : "warn", "Refusing", detail);
}

/**
 * @param {Meter} meter
 * @param {string | undefined} statusFailure
 */
function queries(meter, statusFailure) {
  const failed = recent(meter, /^treering_query_duration_seconds_count.*status="(5|499|422|429)/);
  const all = recent(meter, "treering_query_duration_seconds_count");
  if (
    !(failed > 0) &&
    meter.members.length > 0 &&
    meter.members.every((member) => hasStaleMap(meter, member))
  ) {
    return verdict("bad", "Failing", statusFailure ?? "No node has a fresh map to answer from.");
  }
  return outcomes(all - failed, failed, "queries");
}

/** @type {(meter: Meter, member: string) => boolean} */
const hasStaleMap = (meter, member) =>
  meter.total("treering_map_age_seconds", [member]) > STALE_MAP_SECONDS;

/**
 * What keeps a member from the store, if anything.
 * @param {Meter} meter
 * @param {string} member
 */
function storeFault(meter, member) {
  if (hasStaleMap(meter, member)) return "cannot read the map";
  for (const operation of ["put", "get"]) {
    const series = (/** @type {string} */ name) =>
      `treering_store_${name}{operation="${operation}"`;
    const [all, failed] = ["requests_total", "failures_total"].map((name) =>
      recent(meter, series(name), [member]),
    );
    // Few requests begin or end while the store hangs, so those that still wait count too.
    const overdue = meter.total(series("overdue_requests"), [member]) / WINDOW_SECONDS;
    const name = operation.toUpperCase();
    if (overdue > 0 && overdue + failed > all / 2) return `waits seconds for its ${name}s`;
    if (failed > all / 2) return `has its ${name}s fail`;
  }
}

/**
 * @param {Meter} meter
 * @param {Status | undefined} status
 */
function store(meter, status) {
  const faults = meter.members.flatMap((id) => {
    const address = status?.members.find((member) => member.id === id)?.address ?? id;
    const fault = storeFault(meter, id);
    return fault ? [`${host(address)} ${fault}`] : [];
  });
  if (faults.length > 0) return verdict("bad", "Failing", `${listed(faults)}.`);
  const all = recent(meter, "treering_store_requests_total");
  const failed = recent(meter, "treering_store_failures_total");
  return failed > all * USUAL_STORE_FAILURES
    ? outcomes(Math.max(all - failed, 0), failed, "requests")
    : outcomes(all, 0, "requests");
}

/**
 * @param {Meter} meter
 * @param {Status | undefined} status
 * @param {string | undefined} failure
 */
function databases(meter, status, failure) {
  const all = status?.epochs.flatMap((epoch) => epoch.databases) ?? [];
  const faults = all.flatMap((database) => {
    const { id, owner } = database;
    const state = stateOf(database);
    if (!WELL_STATES.includes(state)) return [`${id} is ${state.replace("_", " ")}`];
    const member = status?.members.find(({ address }) => address === owner);
    return member && storeFault(meter, member.id) ? [`${id} is cut off from the store`] : [];
  });
  if (faults.length > 0) return verdict("bad", `${faults.length} unwell`, `${listed(faults)}.`);
  if (failure) return verdict("bad", "Unknown", failure);
  if (!status) return verdict("idle", "–", "Asking.");
  const awake = all.filter(({ state }) => state !== "dormant").length;
  return verdict("good", "Well", `${awake} serving, ${all.length - awake} dormant.`);
}
