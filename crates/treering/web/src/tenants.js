// Who sends what, and which senders are refused.

/** @import { Tenants } from "./types.js" */
import { byId, element, redraw, table } from "./dom.js";
import { bytes, count, dollars, sum, time } from "./format.js";

const MAX_TENANTS = 100;
const MAX_REFUSALS = 20;
const GROWTH_SECONDS = 300;
/** How far back the earlier of the two rates that are compared reaches. */
const COUNTED_SECONDS = GROWTH_SECONDS + 120;
/** A rate that has changed by less than this share is only unsteady. */
const LEAST_CHANGE = 0.2;

/** @type {{ seconds: number, tenants: Tenants["tenants"] }[]} Whole reports, oldest first. */
let history = [];

/** For each signal, the graph that tells which part of a tenant grows. */
const BREAKDOWNS = [
  { name: "by metric", language: "promql", query: 'count by (__name__) ({__name__=~".+"})' },
  {
    name: "lines by service",
    language: "logql",
    query: 'sum by (service_name) (bytes_rate({service_name=~".+"}[30s]))',
  },
  {
    name: "spans by service",
    language: "traceql",
    query: "{} | rate() by (resource.service.name)",
  },
];

/** @type {(now: number, then: number) => boolean} */
const hasGrown = (now, then) => now - then > LEAST_CHANGE * then;

/** @type {(now: number, then: number, show: (value: number) => string) => HTMLElement} */
function withGrowth(now, then, show) {
  const growth = hasGrown(now, then) ? ` +${show(now - then)}` : "";
  return element("span", show(now), element("span.warning", growth));
}

/**
 * Links to the graphs of the signals that a tenant sends.
 * @param {string} tenant
 * @param {number[]} rates
 */
function breakdowns(tenant, rates) {
  const sent = BREAKDOWNS.filter((_, signal) => rates[signal] > 0);
  const links = sent.map(({ name, language, query }) => {
    const link = element("a", name);
    link.setAttribute("href", `#${new URLSearchParams({ language, query, tenant })}`);
    link.onclick = () => byId("explorer").scrollIntoView();
    return element("div.note", link);
  });
  return element("div", ...links);
}

/**
 * What the figures cannot tell. A gateway's counts end with it.
 * @param {Tenants} report
 */
function doubts({ counted_seconds: seconds, unanswered }) {
  if (unanswered.length > 0) {
    return `Without ${unanswered.length} nodes, which did not answer, so growth is unknown.`;
  }
  const cause = `A gateway left or the cluster started ${Math.round(seconds)} s ago`;
  return seconds < COUNTED_SECONDS ? `${cause}, so earlier rates and growth are unknown.` : "";
}

/**
 * @param {Tenants} report
 * @param {number} bill The whole cluster's, for a month.
 * @param {number} seconds
 */
export function drawTenants(report, bill, seconds) {
  const { tenants, unanswered } = report;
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
  const rows = all.slice(0, MAX_TENANTS).map((tenant) => {
    // A silent gateway's senders have moved to the others, where they would seem new.
    const isWhole = unanswered.length === 0;
    const earlierSeries = earlier.get(tenant.name)?.active_series ?? 0;
    const earlierLoad = isWhole ? tenant.earlier_bytes_per_second : tenant.load;
    const grows =
      hasGrown(tenant.active_series, earlierSeries) || hasGrown(tenant.load, earlierLoad);
    return [
      element("div", tenant.name, grows ? breakdowns(tenant.name, tenant.records_per_second) : ""),
      ...tenant.records_per_second.map(count),
      withGrowth(tenant.active_series, earlierSeries, count),
      withGrowth(tenant.load, earlierLoad, bytes),
      dollars((bill * tenant.load) / load),
    ];
  });
  const headings = ["Tenant", "Samples/s", "Lines/s", "Spans/s", "Series", "Bytes/s", "30 days"];
  const gaps = [
    all.length > MAX_TENANTS ? `Only the largest ${MAX_TENANTS} of ${all.length}.` : "",
    doubts(report),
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
