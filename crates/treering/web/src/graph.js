// Series over time.

/** @import { Period, Series } from "./types.js" */
import { colour, element } from "./dom.js";
import { tickLabels } from "./format.js";

const MAX_SERIES = 100;
const HEIGHT = 220;
const AXIS = { stroke: "#9ba1a9", grid: { stroke: "#23272d" }, ticks: { show: false } };

/** @type {uPlot | undefined} There is one at a time, and it listens to the window until destroyed. */
let chart;

/**
 * @param {Series[]} all
 * @param {Period} period A wait of over a step between two points is drawn as a gap.
 * @param {(start: number, end: number) => void} zoom Is given the time that is dragged over.
 */
export function graph(all, { start, end, step }, zoom) {
  const series = all.slice(0, MAX_SERIES);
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

  const holder = element("div");
  chart?.destroy();
  const drawn = new uPlot(
    {
      width: 0,
      height: HEIGHT,
      tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "UTC"),
      scales: { x: { range: () => [start, end] } },
      cursor: { drag: { setScale: false } },
      hooks: {
        setSelect: [
          (self) => {
            const { left, width } = self.select;
            if (width > 0) zoom(self.posToVal(left, "x"), self.posToVal(left + width, "x"));
          },
        ],
      },
      axes: [AXIS, { ...AXIS, size: axisWidth, values: (_chart, ticks) => tickLabels(ticks) }],
      series: [
        { label: "UTC" },
        ...series.map(({ name }, index) => ({
          label: name,
          stroke: colour(index),
          width: 1.5,
          points: { size: 4, show: true, filter: lonePoints },
          /** @type {(chart: uPlot, value: number | null) => string} */
          value: (_chart, value) => (value === null ? "–" : String(value)),
        })),
      ],
    },
    [grid, ...columns],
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
    holder.append(element("p.warning", `Only the first ${MAX_SERIES} of ${all.length} series.`));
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

/** @type {(chart: uPlot, labels: string[] | null) => number} */
const axisWidth = (_chart, labels) => 24 + 7 * Math.max(4, ...(labels ?? []).map((l) => l.length));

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
