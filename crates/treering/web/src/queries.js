// The query texts that use the cores, the queries that are running, and those that have failed or cost the most.

/** @import { Queries } from "./types.js" */
import { byId, element, redraw, table } from "./dom.js";
import { bytes, count, duration } from "./format.js";

/** Of each kind. */
const MAX_ROWS = 5;

/** @param {Queries["queries"][0]} query */
const hasFailed = ({ status }) => status === 422 || (status ?? 0) >= 500;

/** @param {Queries["texts"]} texts */
function heaviestTexts(texts) {
  const rows = texts
    .slice(0, MAX_ROWS)
    .map((load) => [
      element("div", element("code", load.text), element("div.note", load.tenant)),
      count(load.runs_per_second),
      load.cores.toFixed(2),
    ]);
  return rows.length > 0 ? table(["Text, over all its runs", "Runs/s", "Cores"], rows, 1) : "";
}

/** @param {Queries} report */
export function drawQueries({ queries, texts, unanswered }) {
  const running = queries.filter(({ status }) => status === null);
  const failed = queries.filter(hasFailed).sort((a, b) => a.seconds_ago - b.seconds_ago);
  const answered = queries.filter((query) => query.status !== null && !hasFailed(query));
  const rows = [running, failed, answered]
    .flatMap((all) => all.slice(0, MAX_ROWS))
    .map((query) => {
      const tag = hasFailed(query) ? "span.tag.bad" : "span.tag";
      return [
        element(
          "div",
          element("code", query.text || query.path),
          element(
            "div.note",
            element(tag, `${query.status ?? `running as ${query.id}`}`),
            ` ${query.tenant}, from ${query.sender}`,
          ),
        ),
        duration(query.seconds),
        duration(query.cpu_seconds),
        bytes(query.bytes_fetched),
      ];
    });
  const gaps = [
    running.length > MAX_ROWS ? `Only the oldest ${MAX_ROWS} of ${running.length} running.` : "",
    failed.length > MAX_ROWS ? `Only the newest ${MAX_ROWS} of ${failed.length} failed.` : "",
    unanswered.length > 0 ? `Without ${unanswered.length} nodes, which did not answer.` : "",
  ];
  redraw(
    byId("queries"),
    heaviestTexts(texts),
    rows.length > 0
      ? table(["Query", "Time", "CPU", "Read"], rows, 1)
      : element("div.quiet", "None yet."),
    element("p.warning", gaps.join(" ").trim()),
  );
}
