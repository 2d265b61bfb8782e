"""Plots an incident: load, writers and acknowledgment latency.

Usage: plot_incident.py OUT.png WRITERS.csv TIMELINE.csv...     Needs matplotlib.

Each generator has a timeline. Their records are summed, and their worst latency is shown.
"""

import csv
import sys
from collections import defaultdict
from collections.abc import Callable

from matplotlib import pyplot

Row = dict[str, float]


def read(path: str) -> list[Row]:
    with open(path, newline="") as file:
        return [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)]


def main(image: str, writers_path: str, *timeline_paths: str) -> None:
    seconds: dict[float, list[Row]] = defaultdict(list)
    for path in timeline_paths:
        for row in read(path):
            seconds[row["unix_s"]].append(row)
    times = sorted(seconds)
    start = next(time for time in times if any(row["samples"] for row in seconds[time]))

    def line(name: str, combine: Callable[[list[float]], float]) -> tuple[list[float], list[float]]:
        values = [combine([row[name] for row in seconds[time]]) for time in times]
        return [time - start for time in times], [value or float("nan") for value in values]

    def total(values: list[float]) -> float:
        # A generator whose clock ticks on a second's edge may skip one, and repeat the next.
        return sum(values) / len(values) * len(timeline_paths)

    figure, (load, writers, latency) = pyplot.subplots(3, sharex=True, figsize=(9, 7))
    for name in ("samples", "spans", "lines"):
        load.plot(*line(name, total), label=name, linewidth=1)
    load.set(yscale="log", ylim=(5e4, 5e7), ylabel="acknowledged a second")
    rows = read(writers_path)
    for name, label in (("writers", "members"), ("writing", "taking writes")):
        writers.step(
            [row["unix_s"] - start for row in rows], [row[name] for row in rows], label=label
        )
    writers.set(ylim=(0, None), ylabel="writers")
    for name, label in (("ack_p50_ms", "acknowledgment p50"), ("ack_p99_ms", "acknowledgment p99")):
        latency.plot(*line(name, max), label=label, linewidth=1)
    latency.plot(*line("dashboard_p99_ms", max), ".", label="slowest dashboard", markersize=2)
    latency.axhline(500, color="grey", linestyle=":", linewidth=1)
    latency.set(yscale="log", ylabel="ms", xlabel="seconds", xlim=(0, times[-1] - start))
    for axes in (load, writers, latency):
        axes.legend(loc="best", fontsize="small", ncols=3)
        axes.grid(alpha=0.3)
    figure.savefig(image, dpi=100, bbox_inches="tight")


if __name__ == "__main__":
    main(*sys.argv[1:])
