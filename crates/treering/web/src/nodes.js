// The members, and what they have turned away.

/** @import { Meter } from "./meter.js" */
/** @import { Member, Status } from "./types.js" */
import { byId, element, nodeColour, swatch, table } from "./dom.js";
import { bytes, count, host } from "./format.js";

const REFUSALS = {
  treering_refused_records_total: "Records",
  treering_failed_writes_total: "Writes",
  treering_denied_requests_total: "Access",
};
const CORDONS = { unreachable: "unreachable", store: "bad link to the store", slow: "slow" };

/**
 * @param {Status} status
 * @param {Meter} meter
 */
export function drawNodes(status, meter) {
  const rows = status.members.map((member) => [
    element(
      "div",
      swatch(nodeColour(member.address)),
      `${host(member.address)} `,
      ...tags(member, status),
    ),
    count(member.counters?.databases_owned ?? Number.NaN),
    count(meter.rate("treering_records_total", [member.id])),
    count(Number(meter.rate("process_cpu_seconds_total", [member.id]).toFixed(2))),
    bytes(meter.total("process_resident_memory_bytes", [member.id])),
  ]);
  byId("nodes").replaceChildren(table(["Address", "Owns", "In/s", "Cores", "Memory"], rows, 1));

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
  for (const flag of ignored_flags) made.push(element("span.tag.bad", `ignored: ${flag}`), " ");
  return counters ? made : [...made, element("span.tag.bad", "not answering")];
}

/** @param {Meter} meter */
export function drawRefusals(meter) {
  const rows = Object.entries(REFUSALS).flatMap(([name, kind]) =>
    meter
      .series(name)
      .filter((series) => meter.total(series) > 0)
      .map((series) => [
        kind,
        [...series.matchAll(/"(.*?)"/g)].map(([, value]) => value.replace("_", " ")).join(", "),
        count(meter.total(series)),
        count(meter.rate(series)),
      ]),
  );
  byId("refusals").replaceChildren(
    rows.length > 0
      ? table(["Of", "Cause", "In all", "A second"], rows, 2)
      : element("div.quiet", "None."),
  );
}
