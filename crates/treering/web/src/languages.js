// How each language is asked, and how its answer is shown.

/** @import { Labels, Series } from "./types.js" */
import { element } from "./dom.js";
import { labels } from "./format.js";
import { graph } from "./graph.js";
import { logLines } from "./logs.js";
import { traceList } from "./traces.js";

/**
 * @typedef {(path: string, parameters?: Record<string, string | number>) => Promise<any>} Ask
 * @typedef {{ start: number, end: number, step: number }} Period In seconds.
 * @typedef {object} Language
 * @property {Record<string, string>} examples
 * @property {(ask: Ask, query: string, period: Period, openTrace: (id: string) => void) =>
 *   Promise<HTMLElement>} run
 */

export const LOGS_PATH = "loki/api/v1/query_range";
export const MAX_LINES = 200;
const MAX_TRACES = 30;
const TRACE_METRICS = /\|\s*(rate|compare|\w+_over_time)\s*\(/;
const STRINGS = /"(\\.|[^"\\])*"|`[^`]*`/g;

/** @type {Record<string, Language>} */
export const LANGUAGES = {
  promql: {
    examples: {
      "CPU by job": "sum by (job) (rate(process_cpu_seconds_total[1m]))",
      "Memory by job": "sum by (job) (process_resident_memory_bytes)",
    },
    async run(ask, query, period) {
      const { data } = await ask("api/v1/query_range", { query, ...period });
      return matrix(data.result, period);
    },
  },
  logql: {
    examples: {
      "Lines with traces": '{service_name=~".+"} |= "trace_id"',
      Errors: '{service_name=~".+"} | detected_level="error"',
      "Volume by level": 'sum by (detected_level) (rate({service_name=~".+"}[30s]))',
    },
    async run(ask, query, period, openTrace) {
      const { data } = await ask(LOGS_PATH, { query, limit: MAX_LINES, ...period });
      if (data.resultType !== "streams") return matrix(data.result, period);
      return data.result.length > 0 ? logLines(data.result, openTrace) : nothing();
    },
  },
  traceql: {
    examples: {
      Slow: "{ duration > 100ms }",
      Failed: "{ status = error }",
      "Spans by service": "{} | rate() by (resource.service.name)",
    },
    async run(ask, q, period, openTrace) {
      const { start, end, step } = period;
      if (!TRACE_METRICS.test(q.replace(STRINGS, ""))) {
        const { traces = [] } = await ask("api/search", { q, start, end, limit: MAX_TRACES });
        return traces.length > 0 ? traceList(traces, openTrace) : nothing();
      }
      const { series = [] } = await ask("api/metrics/query_range", {
        q,
        start,
        end,
        step: `${step}s`,
      });
      return plot(series.map(tempoSeries), period);
    },
  },
};

const nothing = () => element("p.quiet", "Nothing matches in this time range.");

/** @type {(series: Series[], period: Period) => HTMLElement} */
function plot(series, { step }) {
  const drawable = series.filter(({ points }) => points.length > 0);
  return drawable.length > 0 ? graph(drawable, step) : nothing();
}

/**
 * A native histogram is drawn as its count.
 * @param {{ metric: Labels, values?: [number, string][], histograms?: [number, Labels][] }[]} result
 * @param {Period} period
 */
function matrix(result, period) {
  /** @type {Series[]} */
  const series = result.flatMap(({ metric, values = [], histograms = [] }) => [
    { name: labels(metric), points: values.map(([time, value]) => [time, Number(value)]) },
    {
      name: `count of ${labels(metric)}`,
      points: histograms.map(([time, { count }]) => [time, Number(count)]),
    },
  ]);
  return plot(series, period);
}

/**
 * @param {{ labels?: { key: string, value: Labels }[], samples?: Labels[] }} series
 * @returns {Series}
 */
function tempoSeries({ labels: pairs = [], samples = [] }) {
  return {
    name: labels(Object.fromEntries(pairs.map(({ key, value }) => [key, Object.values(value)[0]]))),
    points: samples.map(({ timestampMs, value }) => [
      Number(timestampMs) / 1000,
      Number(value ?? 0),
    ]),
  };
}
