// Series over time.

/** @import { Series } from "./types.js" */
import { colour, element } from "./dom.js";
import { count } from "./format.js";

const MAX_SERIES = 100;
const HEIGHT = 220;
const AXIS = { stroke: "#9ba1a9", grid: { stroke: "#23272d" }, ticks: { show: false } };

/** @type {uPlot | undefined} There is one at a time, and it listens to the window until destroyed. */
let chart;

/**
 * @param {Series[]} all
 * @param {number} step In seconds. A longer wait between two points is drawn as a gap.
 */
export function graph(all, step) {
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
      axes: [AXIS, { ...AXIS, size: 60, values: (_chart, ticks) => ticks.map(count) }],
      series: [
        { label: "UTC" },
        ...series.map(({ name }, index) => ({
          label: name,
          stroke: colour(index),
          width: 1.5,
          points: { size: 3 },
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
    holder.append(element("p.note", `The first ${MAX_SERIES} of ${all.length} series.`));
  return holder;
}
