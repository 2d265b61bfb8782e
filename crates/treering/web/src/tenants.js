// Who sends what, and which senders are refused.

/** @import { Tenants } from "./types.js" */
import { byId, element, table } from "./dom.js";
import { bytes, count, dollars, sum, time } from "./format.js";

const MAX_TENANTS = 100;
const MAX_REFUSALS = 20;

/**
 * @param {Tenants} report
 * @param {number} bill The whole cluster's, for a month.
 */
export function drawTenants({ tenants, unanswered }, bill) {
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
      count(tenant.active_series),
      bytes(tenant.load),
      dollars((bill * tenant.load) / load),
    ]);
  const headings = ["Tenant", "Samples/s", "Lines/s", "Spans/s", "Series", "Bytes/s", "30 days"];
  const gaps = [
    all.length > MAX_TENANTS ? `Only the largest ${MAX_TENANTS} of ${all.length}.` : "",
    unanswered.length > 0 ? `Without ${unanswered.length} nodes, which did not answer.` : "",
  ];
  byId("tenants").replaceChildren(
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
  byId("refused").replaceChildren(...entries);
}
