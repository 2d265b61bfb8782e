// Starts the page, and keeps its view of the cluster fresh.

/** @import { Status } from "./types.js" */
import { Denied, get } from "./api.js";
import { drawBill } from "./bill.js";
import { byId, field, messageOf } from "./dom.js";
import { followAddress, startExplorer } from "./explorer.js";
import { drawMap } from "./map.js";
import { Meter } from "./meter.js";
import { drawNodes, drawRefusals } from "./nodes.js";
import { drawTiles } from "./tiles.js";

const POLL_MILLIS = 2000;
const TIMEOUT_MILLIS = 15_000;
/** Kept for the life of the tab, and never in the address. */
const IDENTITY = ["tenant", "user", "token"];

const meter = new Meter();
let denied = false;

async function refresh() {
  const signal = AbortSignal.timeout(TIMEOUT_MILLIS);
  const seconds = performance.now() / 1000;
  const replies = await Promise.all([
    get("admin/status", {}, signal),
    get("admin/usage", {}, signal),
  ]);
  /** @type {Status} */
  const status = replies[0].body;
  status.members.sort((a, b) => a.address.localeCompare(b.address, "en", { numeric: true }));
  meter.record(replies[1].body, seconds);
  drawTiles(meter);
  drawMap(status);
  drawBill(status, meter);
  drawNodes(status, meter);
  drawRefusals(meter);
}

async function poll() {
  try {
    if (!denied && !document.hidden) {
      await refresh();
      byId("trouble").textContent = "";
    }
  } catch (error) {
    denied = error instanceof Denied;
    const effect = denied
      ? "The map and the figures need the admin right"
      : "The figures below are stale";
    byId("trouble").textContent = `${effect}: ${messageOf(error)}`;
  }
  setTimeout(poll, POLL_MILLIS);
}

for (const name of IDENTITY) field(name).value = sessionStorage.getItem(name) ?? "";
byId("identity").onsubmit = (event) => {
  event.preventDefault();
  for (const name of IDENTITY) sessionStorage.setItem(name, field(name).value.trim());
  denied = false;
  followAddress();
};
poll();
startExplorer();
