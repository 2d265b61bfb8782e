// Starts the page, and keeps its view of the cluster fresh.

/** @import { Status, Tenants } from "./types.js" */
import { Denied, Forbidden, get } from "./api.js";
import { drawBill } from "./bill.js";
import { byId, messageOf } from "./dom.js";
import { changeIdentity, startExplorer } from "./explorer.js";
import { drawHealth } from "./health.js";
import { applyIdentity, credentials, startIdentity } from "./identity.js";
import { drawMap } from "./map.js";
import { Meter } from "./meter.js";
import { drawNodes, drawRefusals } from "./nodes.js";
import { drawQueries } from "./queries.js";
import { drawTenants } from "./tenants.js";
import { clearTiles, drawTiles } from "./tiles.js";

const POLL_MILLIS = 2000;
const TIMEOUT_MILLIS = 15_000;
/** The parts that only an admin may see. */
const PRIVILEGED = [
  "summary",
  "health",
  "map",
  "database",
  "tenants",
  "queries",
  "bill",
  "nodes",
  "refusals",
  "refused",
];

let meter = new Meter();
/** @type {string | undefined} The credentials that were denied, which are not tried again unasked. */
let denied;
let bill = Number.NaN;
/** @type {Status | undefined} */
let status;
/** @type {{ usage?: string, status?: string, tenants?: string, queries?: string }} */
let failures = {};

/**
 * Each is polled apart, because the status needs the store and the members' figures do not.
 * @param {"usage" | "status" | "tenants" | "queries"} name
 * @param {(body: any, seconds: number) => void} take
 */
async function poll(name, take) {
  const asker = credentials();
  if (asker !== denied && !document.hidden) {
    denied = undefined;
    const seconds = performance.now() / 1000;
    const isWanted = () => asker === credentials() && asker !== denied;
    try {
      const { body } = await get(`admin/${name}`, {}, AbortSignal.timeout(TIMEOUT_MILLIS));
      if (isWanted()) {
        take(body, seconds);
        delete failures[name];
      }
    } catch (error) {
      if (isWanted() && error instanceof Denied) forget(asker, error);
      else if (isWanted()) failures[name] = messageOf(error);
    }
    if (isWanted()) draw();
  }
  setTimeout(poll, POLL_MILLIS, name, take);
}

/**
 * Takes away what earlier credentials could see, and leaves the explorer. That is all that most
 * readers may use, so lacking the admin right is no trouble.
 * @param {string} asker
 * @param {Denied} error
 */
function forget(asker, error) {
  [denied, meter, status, bill, failures] = [asker, new Meter(), undefined, Number.NaN, {}];
  for (const id of PRIVILEGED) byId(id).replaceChildren();
  clearTiles();
  document.body.classList.add("is-explorer-only");
  byId("trouble").textContent = error instanceof Forbidden ? "" : `Sign in above: ${error.message}`;
}

function draw() {
  document.body.classList.remove("is-explorer-only");
  const effect = failures.usage ? "The figures below are stale" : "The map below is stale";
  const failure = failures.usage ?? failures.status;
  byId("trouble").textContent = failure ? `${effect}: ${failure}` : "";
  byId("map").classList.toggle("is-stale", "status" in failures);
  byId("tenants").classList.toggle("is-stale", "tenants" in failures);
  byId("queries").classList.toggle("is-stale", "queries" in failures);
  byId("tiles").classList.toggle("is-stale", "usage" in failures);
  drawHealth(meter, status, failures);
  drawRefusals(meter);
  if (!status) return;
  bill = drawBill(status, meter);
  drawNodes(status, meter);
}

startIdentity();
byId("identity").onsubmit = (event) => {
  event.preventDefault();
  applyIdentity();
  denied = undefined;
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
poll("tenants", (/** @type {Tenants} */ report, seconds) => drawTenants(report, bill, seconds));
poll("queries", drawQueries);
startExplorer();
