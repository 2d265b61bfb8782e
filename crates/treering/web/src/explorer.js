// Runs queries, opens traces, and keeps both in the address so that a view can be shared.

/** @import { Ask } from "./languages.js" */
/** @import { Stats, Trace } from "./types.js" */
import { chooseRange, chosenTime, readAddress, writeAddress, writeTrace } from "./address.js";
import { get } from "./api.js";
import { button, byId, element, field, messageOf } from "./dom.js";
import { bytes, count, duration, sum } from "./format.js";
import { applyIdentity } from "./identity.js";
import { LANGUAGES, LOGS_PATH } from "./languages.js";
import { logLines, MAX_LINES, TRACE_FIELDS } from "./logs.js";
import { lightUp } from "./map.js";
import { extent, waterfall } from "./traces.js";

const STEPS = 300;
const EXAMPLE_REFRESH_MILLIS = 5000;
const EXAMPLE_LIFE_MILLIS = 300_000;
/** How far before and after a trace its log lines are looked for. */
const LOG_MARGIN_SECONDS = 60;
const MAX_QUERY_ROWS = 12;
const TRACE_ID = /^[0-9a-f]{16}([0-9a-f]{16})?$/i;
/** Such as a time in microseconds. An id that looks like this opens under TraceQL. */
const NUMBER = /^[1-9]\d*(e\d{1,3})?$/i;

/** @type {Map<string, AbortController>} */
const running = new Map();
/** The time that the last query covered, in seconds. */
let shown = { start: 0, end: 0 };

export function startExplorer() {
  byId("explorer").onsubmit = (event) => {
    event.preventDefault();
    runQuery();
  };
  byId("query").oninput = fitQuery;
  byId("query").onkeydown = (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    runQuery();
  };
  byId("range").onchange = () => runQuery();
  byId("fix").onclick = () => zoom(shown.start, shown.end);
  byId("language").onchange = () => {
    const examples = Object.values(LANGUAGES).flatMap(({ examples }) => Object.values(examples));
    const [example, query] = [offerExamples(), field("query").value];
    runExample(query === "" || examples.includes(query) ? example : query);
  };
  window.onhashchange = followAddress;
  if (!location.hash) keepExampleFresh();
  followAddress();
}

/** A new cluster has nothing to draw yet, so the first graph is redrawn until someone takes over. */
function keepExampleFresh() {
  const timer = setInterval(() => {
    if (!document.hidden && byId("result").ariaBusy !== "true") runQuery(false);
  }, EXAMPLE_REFRESH_MILLIS);
  for (const event of ["pointerdown", "keydown", "input", "hashchange"]) {
    window.addEventListener(event, () => clearInterval(timer));
  }
  setTimeout(() => clearInterval(timer), EXAMPLE_LIFE_MILLIS);
}

async function followAddress() {
  const state = readAddress();
  const example = offerExamples();
  field("query").value = state.get("query") ?? example;
  const trace = state.get("trace");
  await Promise.all([runQuery(false), trace && openTrace(trace, false)]);
}

export function changeIdentity() {
  const trace = new URLSearchParams(location.hash.slice(1)).get("trace");
  writeAddress(trace ? { trace } : {}, true);
  followAddress();
}

function fitQuery() {
  const rows = Math.min(field("query").value.split("\n").length, MAX_QUERY_ROWS);
  byId("query").setAttribute("rows", String(rows));
}

/** @type {(start: number, end: number) => void} */
function zoom(start, end) {
  chooseRange(`${Math.floor(start)}-${Math.ceil(end)}`);
  runQuery();
}

/** Returns the first of them. */
function offerExamples() {
  const examples = Object.entries(LANGUAGES[field("language").value].examples);
  const buttons = examples.map(([name, query]) => button("button", name, () => runExample(query)));
  byId("examples").replaceChildren(...buttons);
  return examples[0][1];
}

/** @param {string} query */
function runExample(query) {
  field("query").value = query;
  runQuery();
}

async function runQuery(isNewView = true) {
  fitQuery();
  const query = field("query").value.trim();
  const isNumber = field("language").value !== "traceql" && NUMBER.test(query);
  const byTraceId = TRACE_ID.test(query) && !isNumber;
  if (isNewView) applyIdentity();
  shown = chosenTime();
  running.get(byTraceId ? "result" : "trace")?.abort();
  byId(byTraceId ? "result" : "trace").replaceChildren();
  writeAddress(byTraceId ? { trace: query } : {}, isNewView);
  if (byTraceId) return openTrace(query, false);
  const { start, end } = shown;
  const period = { start, end, step: Math.ceil((1000 * (end - start)) / STEPS) / 1000 };
  const [language, actions] = [
    LANGUAGES[field("language").value],
    { openTrace: revealTrace, zoom },
  ];
  await fill("result", async (ask) => [await language.run(ask, query, period, actions)]);
}

/** @param {string} id */
async function revealTrace(id) {
  await openTrace(id);
  byId("trace").scrollIntoView({ block: "nearest" });
}

/** @param {string} id */
async function openTrace(id, isNewView = true) {
  writeTrace(id, isNewView);
  await fill("trace", async (ask) => {
    /** @type {Trace} */
    const trace = (await ask(`jaeger/api/traces/${encodeURIComponent(id)}`)).data[0];
    const logs = await logsOf(trace, ask).catch((error) => element("p.error", messageOf(error)));
    return [...waterfall(trace), element("h3", "Its log lines"), logs];
  });
}

/**
 * A line has the id in its text or else in its metadata, and LogQL cannot ask for both at once.
 * @param {Trace} trace
 * @param {Ask} ask
 */
async function logsOf(trace, ask) {
  const { start, end } = extent(trace);
  const id = trace.traceID.padStart(32, "0");
  // A 64-bit id is logged with or without its zeros, and any id in either case.
  const cases = (/** @type {string} */ text) => [...new Set([text, text.toUpperCase()])];
  const short = cases(id.replace(/^0{16}/, ""));
  const inText = short.map((text) => `"${text}"`);
  const spellings = [...new Set([...cases(id), ...short])].join("|");
  const inMetadata = TRACE_FIELDS.map((name) => `${name}=~"${spellings}"`).join(" or ");
  const replies = await Promise.all(
    [`|= ${inText.join(" or ")}`, `| ${inMetadata} != ${inText.join(" != ")}`].map((filter) =>
      ask(LOGS_PATH, {
        query: `{service_name=~".+"} ${filter}`,
        start: Math.floor(start / 1e6) - LOG_MARGIN_SECONDS,
        end: Math.ceil(end / 1e6) + LOG_MARGIN_SECONDS,
        limit: MAX_LINES + 1,
      }),
    ),
  );
  const streams = replies.flatMap((reply) => reply.data.result);
  return streams.length > 0
    ? logLines(streams, revealTrace)
    : element("p.quiet", "None within a minute of it.");
}

/**
 * Replaces a pane's contents, unless newer work for it has begun, and shows what that touched.
 * @param {string} id
 * @param {(ask: Ask) => Promise<HTMLElement[]>} work
 */
async function fill(id, work) {
  const [pane, controller, started] = [byId(id), new AbortController(), performance.now()];
  running.get(id)?.abort();
  running.set(id, controller);
  pane.ariaBusy = "true";
  /** @type {Stats[]} */
  const queries = [];
  /** @type {Ask} */
  const ask = async (path, parameters) => {
    const { body, stats } = await get(path, parameters, controller.signal);
    if (stats) queries.push(stats);
    return body;
  };
  const contents = await work(ask).catch((error) => [element("p.error", messageOf(error))]);
  if (running.get(id) === controller) pane.ariaBusy = "false";
  if (controller.signal.aborted) return;
  pane.replaceChildren(...contents);
  showStats(queries, (performance.now() - started) / 1000);
}

/**
 * @param {Stats[]} queries
 * @param {number} seconds
 */
function showStats(queries, seconds) {
  /** @param {Exclude<keyof Stats, "databases">} name */
  const total = (name) => sum(queries.map((stats) => stats[name]));
  const facts = [
    duration(seconds),
    `${lightUp(queries)} databases`,
    `files: ${count(total("files_read"))} read, ${count(total("files_pruned"))} pruned`,
    `blocks: ${count(total("blocks_read"))} read, ${count(total("blocks_pruned"))} pruned`,
    `${count(total("records_scanned"))} records`,
    `${count(total("requests"))} requests for ${bytes(total("bytes_fetched"))}`,
  ];
  byId("stats").textContent = queries.length > 0 ? facts.join(" · ") : "";
}
