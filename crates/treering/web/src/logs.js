// Log lines, whose trace ids open their traces.

/** @import { Stream } from "./types.js" */
import { button, element } from "./dom.js";
import { labels, time } from "./format.js";

/** One more is asked for, to tell whether these are all. */
export const MAX_LINES = 200;
/** Sixteen digits alone are more often a span's id, or a time. */
const TRACE_ID = /\b([0-9a-f]{32}|(?<=trace[\w.-]{0,4}["']?\s?[=:]\s?["']?)[0-9a-f]{16})\b/i;
/** The names that a line's metadata may give its trace's id. */
export const TRACE_FIELDS = ["trace", "Trace", "TRACE"].flatMap((trace) =>
  ["_id", "_Id", "_ID", "id", "Id", "ID"].map((id) => trace + id),
);

/**
 * @param {Stream[]} streams
 * @param {(id: string) => void} openTrace
 */
export function logLines(streams, openTrace) {
  const entries = streams.flatMap(({ stream, values }) =>
    values.map(([nanos, text, extra]) => ({
      nanos,
      text,
      fields: { ...stream, ...extra?.structuredMetadata, ...extra?.parsed },
    })),
  );
  entries.sort((a, b) => Number(BigInt(b.nanos) - BigInt(a.nanos)));
  const rows = entries.slice(0, MAX_LINES).map(({ nanos, text, fields }) => {
    const id = TRACE_FIELDS.map((name) => fields[name]).find(Boolean);
    const whole = id && !text.split(TRACE_ID).includes(id) ? `${text} trace_id=${id}` : text;
    // Splitting on a group puts the ids at the odd places.
    const pieces = whole
      .split(TRACE_ID)
      .map((piece, at) => (at % 2 ? button("button.link", piece, () => openTrace(piece)) : piece));
    const source = element("span.quiet.clip", fields.service_name ?? "");
    source.title = labels(fields);
    const row = element("div.line", element("span.quiet", time(nanos)), source, element("span"));
    for (const piece of pieces) row.lastElementChild?.append(piece);
    row.dataset.level = fields.detected_level;
    return row;
  });
  const cut = entries.length > MAX_LINES ? `Only the newest ${MAX_LINES} lines are shown.` : "";
  return element("div", element("div.lines", ...rows), element("p.warning", cut));
}
