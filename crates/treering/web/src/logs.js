// Log lines, whose trace ids open their traces.

/** @import { Stream } from "./types.js" */
import { button, element } from "./dom.js";
import { labels, time } from "./format.js";

const TRACE_ID = /\b([0-9a-f]{32})\b/;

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
  const rows = entries.map(({ nanos, text, fields }) => {
    const id = fields.trace_id;
    const whole = id && !text.includes(id) ? `${text} trace_id=${id}` : text;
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
  return element("div.lines", ...rows);
}
