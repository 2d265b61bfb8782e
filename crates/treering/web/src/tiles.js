// The row of headline rates, each with its course since the page was opened.

/** @import { Meter } from "./meter.js" */
import { byId, colour, element } from "./dom.js";
import { count, duration } from "./format.js";

const POINTS = 200;
const SPARK_HEIGHT = 30;

/** @type {(signal: string) => (meter: Meter) => number} */
const stored = (signal) => (meter) => meter.rate(`treering_records_total{signal="${signal}"`);

/** @type {[string, (meter: Meter) => number, (value: number) => string][]} */
const MEASURES = [
  ["Samples a second", stored("metrics"), count],
  ["Log lines a second", stored("logs"), count],
  ["Spans a second", stored("traces"), count],
  [
    "Write p99, from buckets",
    (meter) => meter.quantile("treering_write_duration_seconds", 0.99),
    duration,
  ],
  ["Records refused a second", (meter) => meter.rate("treering_refused_records_total"), count],
];

const tiles = MEASURES.map(([title, measure, show], index) => {
  const [figure, spark] = [element("div.big", "–"), element("div.spark")];
  byId("tiles").append(element("div.tile", element("div.quiet", title), figure, spark));
  const chart = new uPlot(
    {
      width: 0,
      height: SPARK_HEIGHT,
      axes: [{ show: false }, { show: false }],
      cursor: { show: false },
      legend: { show: false },
      scales: { y: { range: (_chart, _least, most) => [0, most * 1.2 || 1] } },
      series: [{}, { stroke: colour(index), fill: `${colour(index)}22`, points: { show: false } }],
    },
    [[], []],
    spark,
  );
  return { measure, show, figure, spark, chart };
});

/** @param {Meter} meter */
export function drawTiles(meter) {
  for (const { measure, show, figure, spark, chart } of tiles) {
    const value = measure(meter);
    figure.textContent = show(value);
    if (Number.isNaN(value)) continue;
    const [times, values] = chart.data;
    chart.setSize({ width: spark.clientWidth, height: SPARK_HEIGHT });
    chart.setData([
      [...times, Date.now() / 1000].slice(-POINTS),
      [...values, value].slice(-POINTS),
    ]);
  }
}

export function clearTiles() {
  for (const { figure, chart } of tiles) {
    figure.textContent = "–";
    chart.setData([[], []]);
  }
}
