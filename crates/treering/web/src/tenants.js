// Who sends what, and which senders are refused.

/** @import { Tenants } from "./types.js" */
import { byId, element, redraw, table } from "./dom.js";
import { bytes, count, dollars, sum, time } from "./format.js";

const MAX_TENANTS = 100;
const MAX_REFUSALS = 20;
const GROWTH_SECONDS = 300;
/** A rate that has changed by less than this share is only unsteady. */
const LEAST_CHANGE = 0.2;

/** @type {{ seconds: number, tenants: Tenants["tenants"] }[]} Whole reports, oldest first. */
let history = [];

/** @type {(now: number, then: number, show: (value: number) => string, least: number) => HTMLElement} */
function withGrowth(now, then, show, least) {
  const growth = now - then > least * then ? ` +${show(now - then)}` : "";
  return element("span", show(now), element("span.warning", growth));
}

/**
 * @param {Tenants} report
 * @param {number} bill The whole cluster's, for a month.
 * @param {number} seconds
 */
export function drawTenants({ tenants, unanswered }, bill, seconds) {
  history = history.filter((past) => seconds - past.seconds <= GROWTH_SECONDS);
  if (unanswered.length === 0) history.push({ seconds, tenants });
  const earlier = new Map(Object.entries(history[0]?.tenants ?? tenants));
  const all = Object.entries(tenants).map(([name, usage]) => ({
    name,
    ...usage,
    load: sum(usage.bytes_per_second),
  }));
  all.sort((a, b) => b.load - a.load);
  const load = sum(all.map((tenant) => tenant.load));
  const rows = all
    .slice(0, MAX_TENANTS)
    .map((tenant) => [
      tenant.name,
      ...tenant.records_per_second.map(count),
      withGrowth(tenant.active_series, earlier.get(tenant.name)?.active_series ?? 0, count, 0),
      withGrowth(tenant.load, tenant.earlier_bytes_per_second, bytes, LEAST_CHANGE),
      dollars((bill * tenant.load) / load),
    ]);
  const headings = ["Tenant", "Samples/s", "Lines/s", "Spans/s", "Series", "Bytes/s", "30 days"];
  const gaps = [
    all.length > MAX_TENANTS ? `Only the largest ${MAX_TENANTS} of ${all.length}.` : "",
    unanswered.length > 0 ? `Without ${unanswered.length} nodes, which did not answer.` : "",
  ];
  redraw(
    byId("tenants"),
    rows.length > 0 ? table(headings, rows, 1) : element("div.quiet", "None has written yet."),
    element("p.warning", gaps.join(" ").trim()),
  );

  const refusals = all.flatMap(({ name, refusals }) => refusals.map((one) => ({ name, ...one })));
  refusals.sort((a, b) => b.last_time - a.last_time);
  const entries = refusals.slice(0, MAX_REFUSALS).map((one) => {
    const what = `${count(one.count)} ${one.is_of_requests ? "requests" : "records"} of ${one.signal}`;
    const whose = one.service ? `${one.name}, service ${one.service}` : one.name;
    return element(
      "p",
      element("div", `${whose}: ${what}, ${one.reason.replace("_", " ")}`),
      element("div.note", `${time(one.last_time).slice(0, 14)} UTC, from ${one.sender}`),
      element("div.note", one.example),
    );
  });
  if (refusals.length > MAX_REFUSALS) {
    const rest = count(sum(refusals.slice(MAX_REFUSALS).map((one) => one.count)));
    const shown = `Only the newest ${MAX_REFUSALS} of ${refusals.length}.`;
    entries.push(element("p.warning", `${shown} The others refused ${rest} records or requests.`));
  }
  redraw(byId("refused"), ...entries);
}
