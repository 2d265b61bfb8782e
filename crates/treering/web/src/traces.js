// Search hits, and one trace as a waterfall.

/** @import { Span, Tag, Trace, TraceHit } from "./types.js" */
import { button, colour, element, styled, swatch, table } from "./dom.js";
import { duration, time } from "./format.js";

const MAX_SPANS = 2000;
const MAX_INDENT = 16;

/**
 * @param {TraceHit[]} hits
 * @param {(id: string) => void} openTrace
 */
export function traceList(hits, openTrace) {
  const rows = hits.map((hit) => [
    time(hit.startTimeUnixNano),
    button("button.link", hit.traceID, () => openTrace(hit.traceID)),
    hit.rootServiceName ?? "",
    hit.rootTraceName ?? "",
    `${hit.durationMs ?? 0} ms`,
  ]);
  return element("div.lines", table(["Start", "Trace", "Service", "Name", "Duration"], rows, 4));
}

/**
 * When it began and ended, in microseconds.
 * @param {Trace} trace
 */
export function extent({ spans }) {
  const start = spans.reduce((least, span) => Math.min(least, span.startTime), Infinity);
  const end = spans.reduce((most, span) => Math.max(most, span.startTime + span.duration), start);
  return { start, end };
}

/** @type {(tags: Tag[], separator: string) => string} */
const written = (tags, separator) =>
  tags.map(({ key, value }) => `${key} = ${value}`).join(separator);

/** @param {Trace} trace */
export function waterfall(trace) {
  const { start, end } = extent(trace);
  /** @param {number} micros */
  const share = (micros) => `${(100 * micros) / Math.max(end - start, 1)}%`;
  const services = [
    ...new Set(Object.values(trace.processes).map((process) => process.serviceName)),
  ];
  const rows = inTreeOrder(trace.spans)
    .slice(0, MAX_SPANS)
    .map(({ span, depth }) => {
      const process = trace.processes[span.processID];
      const service = services.indexOf(process.serviceName);
      const failed = span.tags?.some((tag) => tag.key === "error" && tag.value === true);
      const name = element(
        failed ? "span.clip.bad" : "span.clip",
        swatch(service),
        element("span.quiet", `${process.serviceName} `),
        span.operationName,
      );
      const bar = styled(element("span.bar"), {
        "--colour": failed ? "var(--bad)" : colour(service),
        "margin-left": share(span.startTime - start),
        width: share(span.duration),
      });
      const tags = [
        { key: "span id", value: span.spanID },
        ...(span.tags ?? []),
        ...(process.tags ?? []),
      ];
      const events = (span.logs ?? []).map(({ timestamp, fields }) => {
        const mark = styled(element("span.event"), { left: share(timestamp - start) });
        const offset = duration(Math.max(timestamp - span.startTime, 0) / 1e6);
        mark.title = `event at +${offset}: ${written(fields, ", ")}`;
        return mark;
      });
      return element(
        "details",
        element(
          "summary",
          styled(name, { "padding-left": `${12 * Math.min(depth, MAX_INDENT)}px` }),
          element("span.lane", bar, ...events),
          element("span.figure", duration(span.duration / 1e6)),
        ),
        element(
          "div.attributes",
          [written(tags, "\n"), ...events.map((mark) => mark.title)].join("\n"),
        ),
      );
    });
  const total = trace.spans.length;
  const shown = total > MAX_SPANS ? `the first ${MAX_SPANS} of ${total}` : total;
  const facts = `${shown} spans · ${duration((end - start) / 1e6)} · ${time(start * 1000)} UTC`;
  return [
    element("h3", `Trace ${trace.traceID}`, element("small", facts)),
    element("div.scroll", ...rows),
  ];
}

/**
 * Each span once, under its parent, even where parents are missing or form a loop.
 * @param {Span[]} spans
 */
function inTreeOrder(spans) {
  const byStart = spans.toSorted((a, b) => a.startTime - b.startTime);
  /** @type {Map<string | undefined, Span[]>} */
  const children = new Map(spans.map((span) => [span.spanID, []]));
  /** @type {Span[]} */
  const roots = [];
  for (const span of byStart) {
    const parent = span.references?.find((reference) => reference.refType === "CHILD_OF");
    (children.get(parent?.spanID) ?? roots).push(span);
  }
  /** @type {Map<Span, number>} */
  const depths = new Map();
  const pending = [...roots, ...byStart].reverse().map((span) => ({ span, depth: 0 }));
  for (let next = pending.pop(); next; next = pending.pop()) {
    if (depths.has(next.span)) continue;
    depths.set(next.span, next.depth);
    for (const span of children.get(next.span.spanID)?.toReversed() ?? []) {
      pending.push({ span, depth: next.depth + 1 });
    }
    children.delete(next.span.spanID);
  }
  return [...depths].map(([span, depth]) => ({ span, depth }));
}
