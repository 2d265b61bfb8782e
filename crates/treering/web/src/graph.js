// Series over time.

/** @import { Period, Series } from "./types.js" */
import { clock, date, timeAxis, valueAxis } from "./axes.js";
import { colour, element } from "./dom.js";

const MAX_SERIES = 100;
const HEIGHT = 220;

/** @type {uPlot | undefined} There is one at a time, and it listens to the window until destroyed. */
let chart;

/**
 * @param {Series[]} all
 * @param {Period} period A wait of over a step between two points is drawn as a gap.
 * @param {(start: number, end: number) => void} zoom Is given the time that is dragged over.
 */
export function graph(all, { start, end, step }, zoom) {
  const series = all.length > MAX_SERIES ? largestFirst(all).slice(0, MAX_SERIES) : all;
  const times = series.flatMap(({ points }) => points.map(([time]) => time));
  const first = times.reduce((least, time) => Math.min(least, time));
  const last = times.reduce((most, time) => Math.max(most, time));
  const grid = Array.from(
    { length: Math.round((last - first) / step) + 1 },
    (_, at) => first + at * step,
  );
  const columns = series.map(({ points }) => {
    /** @type {(number | null)[]} */
    const column = grid.map(() => null);
    for (const [time, value] of points) {
      if (Number.isFinite(value)) column[Math.round((time - first) / step)] = value;
    }
    return column;
  });
  const { axis, height } = valueAxis(columns.flat().filter((value) => value !== null));
  const heights = columns.map((column) =>
    column.map((value) => (value === null ? null : height(value))),
  );

  const holder = element("div");
  chart?.destroy();
  const drawn = new uPlot(
    {
      width: 0,
      height: HEIGHT,
      scales: { x: { time: false, range: () => [start, end] }, y: { range: () => [0, 1] } },
      cursor: { drag: { setScale: false } },
      hooks: {
        setSelect: [
          (self) => {
            const { left, width } = self.select;
            if (width > 0) zoom(self.posToVal(left, "x"), self.posToVal(left + width, "x"));
          },
        ],
      },
      axes: [timeAxis(start, end), axis],
      series: [
        {
          label: "UTC",
          value: (_chart, time) =>
            time === null ? "–" : `${date(time)} ${clock(time, step % 1 || 1)}`,
        },
        ...series.map(({ name }, index) => ({
          label: name,
          stroke: colour(index),
          width: 1.5,
          points: { size: 4, show: true, filter: lonePoints },
          /** @type {(chart: uPlot, height: number, series: number, at: number | null) => string} */
          value: (_chart, _height, _series, at) => String(columns[index][at ?? -1] ?? "–"),
        })),
      ],
    },
    [grid, ...heights],
    holder,
  );
  chart = drawn;
  const sizer = new ResizeObserver(() => {
    if (!holder.isConnected) sizer.disconnect();
    else if (drawn.width !== holder.clientWidth)
      drawn.setSize({ width: holder.clientWidth, height: HEIGHT });
  });
  sizer.observe(holder);
  if (all.length > MAX_SERIES)
    holder.append(element("p.warning", `Only the largest ${MAX_SERIES} of ${all.length} series.`));
  const odd = series.flatMap(({ points }) => points.filter(([, value]) => !Number.isFinite(value)));
  if (odd.length > 0) {
    const kinds = [...new Set(odd.map(([, value]) => value))].join(" or ");
    holder.append(element("p.warning", `${odd.length} points are ${kinds}, and are not drawn.`));
  }
  // The legend then gives each series' last value, until the pointer picks another time.
  const showLast = () => drawn.setLegend({ idx: grid.length - 1 });
  drawn.over.addEventListener("mouseleave", () => setTimeout(showLast));
  drawn.hooks.draw = [showLast];
  return holder;
}

/**
 * By how far each gets from zero.
 * @param {Series[]} all
 */
function largestFirst(all) {
  /** @param {Series} series */
  const peak = ({ points }) =>
    points.reduce((most, [, value]) => Math.max(most, Math.abs(value) || 0), 0);
  return all
    .map((series) => ({ ...series, peak: peak(series) }))
    .sort((a, b) => b.peak - a.peak || 0);
}

/**
 * The points that no line reaches.
 * @type {(chart: uPlot, series: number) => number[]}
 */
function lonePoints({ data }, series) {
  const column = [...data[series]];
  const isAbsent = (/** @type {number} */ at) => (column[at] ?? null) === null;
  return column.flatMap((_, at) =>
    !isAbsent(at) && isAbsent(at - 1) && isAbsent(at + 1) ? [at] : [],
  );
}
