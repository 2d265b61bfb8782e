// What the cluster would cost in a month if it went on as now, at the benchmark's fixed prices.

/** @import { Meter } from "./meter.js" */
/** @import { Status } from "./types.js" */
import { byId, element, redraw, table } from "./dom.js";
import { bytes, count, dollars, sum } from "./format.js";
import { sizeOf } from "./map.js";

const MONTH_SECONDS = 30 * 86_400;
/** Requests come in bursts, so a shorter time gives each tab a bill of its own. */
const LEAST_SECONDS = 30;
const DOLLARS = { core: 25, memoryGib: 3.3, storedGb: 0.023, put: 5e-6, get: 0.4e-6 };

/**
 * Returns the total.
 * @param {Status} status
 * @param {Meter} meter
 */
export function drawBill(status, meter) {
  /** @param {string[]} operations */
  const requests = (...operations) =>
    sum(operations.map((name) => meter.rate(`treering_store_requests_total{operation="${name}"`)));
  const cores = meter.rate("process_cpu_seconds_total");
  const memory = meter.total("process_resident_memory_bytes");
  const stored = sum(status.epochs.flatMap((epoch) => epoch.databases.map(sizeOf)));
  const [puts, gets] = [requests("put", "list"), requests("get", "head")];
  /** @type {[string, string, string, number][]} */
  const items = [
    ["CPU", `${count(cores)} cores`, "$25 a core", cores * DOLLARS.core],
    ["Memory", bytes(memory), "$3.30 a GiB", (memory / 2 ** 30) * DOLLARS.memoryGib],
    ["Stored", bytes(stored), "$0.023 a GB", (stored / 1e9) * DOLLARS.storedGb],
    ["PUT, LIST", `${count(puts)}/s`, "$5 a million", puts * MONTH_SECONDS * DOLLARS.put],
    ["GET, HEAD", `${count(gets)}/s`, "$0.40 a million", gets * MONTH_SECONDS * DOLLARS.get],
  ];
  const isSteady = meter.seconds >= LEAST_SECONDS;
  const rows = items.map(([name, use, price, cost]) => [
    name,
    use,
    element("span.note", price),
    dollars(isSteady ? cost : Number.NaN),
  ]);
  const total = isSteady ? sum(items.map((item) => item[3])) : Number.NaN;
  redraw(
    byId("bill"),
    element("div.big", isSteady ? dollars(total) : "Measuring"),
    table(["", "Measured", "Price", "30 days"], rows, 1),
    element(
      "p.note",
      `Measured on ${meter.members.length} of ${status.members.length} nodes over the last minute ` +
        "at most, and extrapolated to 30 days. Stored is today's files and unflushed logs, and " +
        "grows until retention is reached. PUTs follow the number of writers, not their load.",
    ),
  );
  return total;
}
