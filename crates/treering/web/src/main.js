// Starts the page, and keeps its view of the cluster fresh.

/** @import { Status, Tenants } from "./types.js" */
import { Denied, get } from "./api.js";
import { drawBill } from "./bill.js";
import { byId, field, messageOf } from "./dom.js";
import { changeIdentity, startExplorer } from "./explorer.js";
import { drawHealth } from "./health.js";
import { drawMap } from "./map.js";
import { Meter } from "./meter.js";
import { drawNodes, drawRefusals } from "./nodes.js";
import { drawTenants } from "./tenants.js";
import { drawTiles } from "./tiles.js";

const POLL_MILLIS = 2000;
const TIMEOUT_MILLIS = 15_000;
/** Kept for the life of the tab. Only the tenant is ever in the address. */
const IDENTITY = ["tenant", "user", "token"];

const meter = new Meter();
let denied = false;
let bill = Number.NaN;
/** @type {Status | undefined} */
let status;
/** @type {{ usage?: string, status?: string, tenants?: string }} */
const failures = {};

/**
 * Each is polled apart, because the status needs the store and the members' figures do not.
 * @param {"usage" | "status" | "tenants"} name
 * @param {(body: any, seconds: number) => void} take
 */
async function poll(name, take) {
  if (!denied && !document.hidden) {
    const seconds = performance.now() / 1000;
    try {
      take((await get(`admin/${name}`, {}, AbortSignal.timeout(TIMEOUT_MILLIS))).body, seconds);
      delete failures[name];
    } catch (error) {
      denied = error instanceof Denied;
      failures[name] = messageOf(error);
    }
    draw();
  }
  setTimeout(poll, POLL_MILLIS, name, take);
}

function draw() {
  const stale = failures.usage ? "The figures below are stale" : "The map below is stale";
  const effect = denied ? "The map and the figures need the admin right" : stale;
  const failure = failures.usage ?? failures.status;
  byId("trouble").textContent = failure ? `${effect}: ${failure}` : "";
  byId("map").classList.toggle("is-stale", "status" in failures);
  byId("tenants").classList.toggle("is-stale", "tenants" in failures);
  byId("tiles").classList.toggle("is-stale", "usage" in failures);
  if (denied) return byId("health").replaceChildren();
  drawHealth(meter, status, failures);
  drawRefusals(meter);
  if (!status) return;
  bill = drawBill(status, meter);
  drawNodes(status, meter);
}

for (const name of IDENTITY) field(name).value = sessionStorage.getItem(name) ?? "";
byId("identity").onsubmit = (event) => {
  event.preventDefault();
  for (const name of IDENTITY) sessionStorage.setItem(name, field(name).value.trim());
  denied = false;
  delete failures.usage;
  delete failures.status;
  changeIdentity();
};
poll("usage", (usage, seconds) => {
  meter.record(usage, seconds);
  drawTiles(meter);
});
poll("status", (/** @type {Status} */ fresh) => {
  fresh.members.sort((a, b) => a.address.localeCompare(b.address, "en", { numeric: true }));
  status = fresh;
  drawMap(status);
});
poll("tenants", (/** @type {Tenants} */ report) => drawTenants(report, bill));
startExplorer();
