// The map: a column for each epoch, cut into its databases by key.

/** @import { Database, Epoch, Stats, Status } from "./types.js" */
import { byId, colour, element, nodeColour, redraw, styled } from "./dom.js";
import { bytes, count, host, sum, time } from "./format.js";

const KEY_SPACE = 2 ** 64;
const HINT =
  "Colour is the owner, brightness the load, and grey is dormant. Point at a database for more.";

/** @type {Set<string>} */
let touched = new Set();
/** The database that the line under the map describes. */
let chosen = "";

/** @param {Database} database */
export const sizeOf = ({ usage }) => (usage ? sum(usage.bytes) + usage.unflushed_bytes : 0);

/** @param {Database} database */
export const loadOf = ({ usage }) => usage?.load_bytes_per_second ?? 0;

/**
 * Marks the databases that these queries touched, and returns how many there are.
 * @param {Stats[]} queries
 */
export function lightUp(queries) {
  touched = new Set(
    queries.flatMap((stats) => stats.databases.map((id) => `${id.epoch}-${id.range}`)),
  );
  for (const cell of byId("map").querySelectorAll("button")) {
    cell.classList.toggle("touched", touched.has(cell.dataset.id ?? ""));
  }
  return touched.size;
}

/** @param {Status} status */
export function drawMap(status) {
  const databases = status.epochs.flatMap((epoch) => epoch.databases);
  const busiest = databases.reduce((most, database) => Math.max(most, loadOf(database)), 1);
  const ranges = Math.max(...status.epochs.map((epoch) => epoch.databases.length));
  for (const { address } of status.members) nodeColour(address);
  const isFirst = !byId("map").hasChildNodes();
  const focused = document.activeElement?.getAttribute("data-id");
  const columns = status.epochs.map((epoch) => {
    const cells = epoch.databases.map((database) =>
      cell(database, database.owner ? nodeColour(database.owner) : 0, loadOf(database) / busiest),
    );
    const column = element("div.epoch", heading(epoch, status), element("div.keys", ...cells));
    return styled(column, { "--weight": weight(epoch, status) });
  });
  styled(byId("map"), { "--height": `${Math.min(Math.max(ranges * 18, 168), 480)}px` });
  byId("map").replaceChildren(...columns);
  if (isFirst) byId("map").scrollLeft = byId("map").scrollWidth;
  for (const cell of byId("map").querySelectorAll("button")) {
    if (cell.dataset.id === focused) cell.focus({ preventScroll: true });
  }
  describe(databases.find((database) => database.id === chosen));
}

/**
 * Epochs last from minutes to weeks, so width follows the logarithm of their length. One that is
 * awake has more to say, and gets more room.
 * @param {Epoch} epoch
 * @param {Status} status
 */
function weight(epoch, status) {
  const minutes = ((epoch.end ?? status.time) - (epoch.start ?? status.floor)) / 60e9;
  const awake = epoch.databases.some((database) => database.state !== "dormant");
  return Math.log2(4 + Math.max(minutes, 0)) + (awake ? 16 : 0);
}

/**
 * @param {Epoch} epoch
 * @param {Status} status
 */
function heading({ id, start, databases }, status) {
  const next = start !== null && start > status.time;
  const from = start === null ? "from the start" : `${time(start).slice(0, 11)} UTC`;
  const name = `Epoch ${id}${next ? " (next)" : ""}`;
  const made = element("div.epoch-name", name, element("div.quiet", from));
  made.title = `${name}, ${databases.length} ranges, ${from}`;
  return made;
}

/**
 * Its state, in which damage that its owner reports comes before serving.
 * @param {Database} database
 */
export const stateOf = ({ state, usage }) => (usage?.damage?.length ? "damaged" : state);

/**
 * @param {Database} database
 * @param {number} owner Its place in the palette.
 * @param {number} heat Its share of the busiest database's load.
 */
function cell(database, owner, heat) {
  const { id, first_key, last_key } = database;
  const state = stateOf(database);
  /** @param {number} value */
  const known = (value) => bytes(database.usage ? value : Number.NaN);
  const lines = [`${id} · ${known(sizeOf(database))}`, state.replace("_", " ")];
  if (database.owner)
    lines.splice(1, 1, host(database.owner), `${lines[1]} · ${known(loadOf(database))}/s`);
  const made = element(`button.database.${state}`, ...lines.map((line) => element("span", line)));
  made.dataset.id = id;
  made.classList.toggle("touched", touched.has(id));
  made.onfocus = made.onpointerenter = () => describe(database);
  return styled(made, {
    top: `${(100 * first_key) / KEY_SPACE}%`,
    height: `${(100 * (last_key - first_key)) / KEY_SPACE}%`,
    "--colour": colour(owner),
    "--heat": database.owner ? `${14 + 26 * heat}%` : "0%",
  });
}

/** @param {Database | undefined} database */
function describe(database) {
  chosen = database?.id ?? "";
  redraw(byId("database"), database ? facts(database).join(" · ") : HINT);
}

/** @param {Database} database */
function facts(database) {
  const { id, owner, usage } = database;
  const state = stateOf(database).replace("_", " ");
  const name = `Database ${id} is ${state}${owner ? ` on ${host(owner)}` : ""}`;
  if (!usage) return [name];
  const [samples, lines, spans] = usage.records.map(count);
  return [
    name,
    ...(usage.damage ?? []),
    `${bytes(usage.load_bytes_per_second)}/s`,
    `${bytes(sum(usage.bytes))} in files (${samples} samples, ${lines} lines, ${spans} spans)`,
    `${bytes(usage.unflushed_bytes)} unflushed`,
    `${bytes(usage.compaction_backlog_bytes)} to compact`,
  ];
}
