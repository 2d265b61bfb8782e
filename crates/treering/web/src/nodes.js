// The members, and what they have turned away.

/** @import { Meter } from "./meter.js" */
/** @import { Member, Status } from "./types.js" */
import { byId, element, nodeColour, redraw, swatch, table } from "./dom.js";
import { bytes, count, host, sum, time } from "./format.js";
import { loadOf } from "./map.js";

const REFUSALS = {
  treering_refused_records_total: "Records",
  treering_failed_writes_total: "Writes",
  treering_denied_requests_total: "Access",
  treering_query_duration_seconds_count: "Queries",
};
/** Queries with any other status were answered, or were at fault themselves. */
const UNREFUSED = /status="(?!5|422|429)/;
/** A node is hot at this many times the median node's CPU, and from half a core. */
const HOT_FACTOR = 1.5;
const GONE_SHOWN_NANOS = 900e9;

/** @type {Map<string, { member: Member, seenAt: number }>} */
const seen = new Map();
const CORDONS = { unreachable: "unreachable", store: "bad link to the store", slow: "slow" };

/**
 * @param {Status} status
 * @param {Meter} meter
 */
export function drawNodes(status, meter) {
  const databases = status.epochs.flatMap((epoch) => epoch.databases);
  /** @param {Member} member */
  const cores = ({ id }) => meter.rate("process_cpu_seconds_total", [id]);
  const all = status.members.map((member) => cores(member) || 0).sort((a, b) => a - b);
  /** @param {Member} member */
  const isHot = (member) => cores(member) > Math.max(HOT_FACTOR * all[(all.length - 1) >> 1], 0.5);
  /** @type {(member: Member, tags: (Node | string)[]) => HTMLElement} */
  const name = ({ address }, tags) =>
    element("div", swatch(nodeColour(address)), `${host(address)} `, ...tags);
  const hotFirst = [...status.members].sort((a, b) => Number(isHot(b)) - Number(isHot(a)));
  const rows = hotFirst.map((member) => [
    name(member, [
      isHot(member) ? element("span.tag.bad", "hot") : "",
      " ",
      ...tags(member, status),
    ]),
    count(member.counters?.databases_owned ?? Number.NaN),
    `${bytes(sum(databases.filter(({ owner }) => owner === member.address).map(loadOf)))}/s`,
    count(Number(cores(member).toFixed(2))),
    bytes(meter.total("process_resident_memory_bytes", [member.id])),
  ]);
  for (const member of status.members) seen.set(member.id, { member, seenAt: status.time });
  for (const [id, { member, seenAt }] of seen) {
    if (status.time - seenAt > GONE_SHOWN_NANOS) seen.delete(id);
    if (status.members.some((present) => present.id === id)) continue;
    const at = time(seenAt).slice(6, 14);
    const [tag, how] =
      member.leaving && !member.cordon ? ["span.tag", "left"] : ["span.tag.bad", "gone"];
    rows.unshift([name(member, [element(tag, `${how} at ${at} UTC`)]), "–", "–", "–", "–"]);
  }
  redraw(byId("nodes"), table(["Address", "Owns", "Writes", "Cores", "Memory"], rows, 1));

  const writers = status.members.filter((member) => member.roles.writer).length;
  const scaling =
    status.scaling === "Automatic" ? "follow the writers" : `fixed at ${status.scaling.Fixed}`;
  byId("summary").textContent =
    `${writers} writing, ${status.wanted_writers} wanted · ranges ${scaling} · generation ${status.generation}`;
}

/**
 * @param {Member} member
 * @param {Status} status
 */
function tags({ address, roles, leaving, cordon, zone, ignored_flags, counters }, status) {
  const held = Object.keys(roles).filter((role) => roles[role]);
  const names = held.length < Object.keys(roles).length ? held : [];
  if (zone) names.push(`zone ${zone}`);
  if (address === status.coordinator) names.push("coordinator");
  // The map says of a cordoned member too that it is leaving.
  if (leaving && !cordon) names.push("leaving");
  const made = names.flatMap((name) => [element("span.tag", name), " "]);
  if (cordon) made.push(element("span.tag.bad", `cordoned: ${CORDONS[cordon]}`), " ");
  if (counters?.cold_standbys)
    made.push(element("span.tag.bad", `cold standby of ${counters.cold_standbys}`), " ");
  for (const flag of ignored_flags) made.push(element("span.tag.bad", `ignored: ${flag}`), " ");
  return counters ? made : [...made, element("span.tag.bad", "not answering")];
}

/** @param {Meter} meter */
export function drawRefusals(meter) {
  const rows = Object.entries(REFUSALS).flatMap(([name, kind]) =>
    meter
      .series(name)
      .filter((series) => meter.total(series) > 0 && !UNREFUSED.test(series))
      .map((series) => [
        kind,
        [...series.matchAll(/"(.*?)"/g)].map(([, value]) => value.replace("_", " ")).join(", "),
        count(meter.total(series)),
        count(meter.rate(series)),
      ]),
  );
  redraw(
    byId("refusals"),
    rows.length > 0
      ? table(["Of", "Cause", "In all", "A second"], rows, 2)
      : element("div.quiet", "None."),
  );
}
