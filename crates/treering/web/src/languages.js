// How each language is asked, and how its answer is shown.

/** @import { Labels, Period, Series } from "./types.js" */
import { element } from "./dom.js";
import { labels } from "./format.js";
import { graph } from "./graph.js";
import { logLines, MAX_LINES } from "./logs.js";
import { traceList } from "./traces.js";

/**
 * @typedef {(path: string, parameters?: Record<string, string | number>) => Promise<any>} Ask
 * @typedef {{ openTrace: (id: string) => void, zoom: (start: number, end: number) => void }} Actions
 * @typedef {object} Language
 * @property {Record<string, string>} examples
 * @property {(ask: Ask, query: string, period: Period, actions: Actions) =>
 *   Promise<HTMLElement>} run
 */

export const LOGS_PATH = "loki/api/v1/query_range";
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
    async run(ask, query, period, actions) {
      const {
        data,
        warnings = [],
        infos = [],
      } = await ask("api/v1/query_range", { query, ...period });
      const notes = [...warnings, ...infos].map((note) => element("p.warning", note));
      return element("div", matrix(data.result, period, actions), ...notes);
    },
  },
  logql: {
    examples: {
      "Lines with traces": '{service_name=~".+"} |= "trace_id"',
      Errors: '{service_name=~".+"} | detected_level="error"',
      "Volume by level": 'sum by (detected_level) (rate({service_name=~".+"}[30s]))',
    },
    async run(ask, query, period, actions) {
      const { data } = await ask(LOGS_PATH, { query, limit: MAX_LINES + 1, ...period });
      if (data.resultType !== "streams") return matrix(data.result, period, actions);
      return data.result.length > 0 ? logLines(data.result, actions.openTrace) : nothing();
    },
  },
  traceql: {
    examples: {
      Slow: "{ duration > 100ms }",
      Failed: "{ status = error }",
      "Spans by service": "{} | rate() by (resource.service.name)",
    },
    async run(ask, q, period, actions) {
      const { start, end, step } = period;
      if (!TRACE_METRICS.test(q.replace(STRINGS, ""))) {
        const { traces = [] } = await ask("api/search", {
          q,
          start: Math.floor(start),
          end: Math.ceil(end),
          limit: MAX_TRACES + 1,
        });
        if (traces.length === 0) return nothing();
        const cut =
          traces.length > MAX_TRACES ? `Only ${MAX_TRACES} traces are shown, and more match.` : "";
        return element(
          "div",
          traceList(traces.slice(0, MAX_TRACES), actions.openTrace),
          element("p.warning", cut),
        );
      }
      const finishedBy = Math.min(end, Date.now() / 1000);
      const { series = [] } = await ask("api/metrics/query_range", {
        q,
        start,
        end,
        step: `${Math.round(step * 1000)}ms`,
      });
      return plot(
        series.map((/** @type {object} */ one) => tempoSeries(one, finishedBy)),
        period,
        actions,
      );
    },
  },
};

const nothing = () => element("p.quiet", "Nothing matches in this time range.");

/** @type {(series: Series[], period: Period, actions: Actions) => HTMLElement} */
function plot(series, period, { zoom }) {
  const drawable = series.filter(({ points }) => points.length > 0);
  return drawable.length > 0 ? graph(drawable, period, zoom) : nothing();
}

/**
 * A native histogram is drawn as its count.
 * @param {{ metric: Labels, values?: [number, string][], histograms?: [number, Labels][] }[]} result
 * @param {Period} period
 * @param {Actions} actions
 */
function matrix(result, period, actions) {
  /** @type {Series[]} */
  const series = result.flatMap(({ metric, values = [], histograms = [] }) => [
    {
      name: labels(metric),
      points: values.map(([time, value]) => [time, Number(value.replace("Inf", "Infinity"))]),
    },
    {
      name: `count of ${labels(metric)}`,
      points: histograms.map(([time, { count }]) => [time, Number(count)]),
    },
  ]);
  return plot(series, period, actions);
}

/**
 * @param {{ labels?: { key: string, value: Labels }[], samples?: Labels[] }} series
 * @param {number} finishedBy A sample is dated by its step's end, and the last step may end later.
 * @returns {Series}
 */
function tempoSeries({ labels: pairs = [], samples = [] }, finishedBy) {
  return {
    name: labels(Object.fromEntries(pairs.map(({ key, value }) => [key, Object.values(value)[0]]))),
    points: samples
      .filter(({ timestampMs }) => Number(timestampMs) / 1000 <= finishedBy)
      .map(({ timestampMs, value }) => [Number(timestampMs) / 1000, Number(value ?? 0)]),
  };
}
