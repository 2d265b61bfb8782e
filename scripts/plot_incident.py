"""Plots an incident: load, writers, latency, use, and how hard the instruments worked.

Usage: plot_incident.py OUT.png TIMELINE.csv     Needs matplotlib.

`treering bench --timeline` writes the file. For several generators, merge their records first:
treering bench --report part-*.jsonl --timeline TIMELINE.csv
"""

import csv
import sys
from typing import NamedTuple

from matplotlib import pyplot

ACKNOWLEDGMENT_LIMIT_MS = 500


class Panel(NamedTuple):
    unit: str
    scale: str
    labels: dict[str, str]
    """By column."""


PANELS = (
    Panel(
        "acknowledged a second", "log", {"samples": "samples", "spans": "spans", "lines": "lines"}
    ),
    Panel("nodes", "linear", {"nodes_up": "ready", "nodes_writing": "taking writes"}),
    Panel(
        "ms, by the time due",
        "log",
        {
            "ack_p50_ms": "acknowledgment p50",
            "ack_p99_ms": "acknowledgment p99",
            "dashboard_p99_ms": "dashboard p99",
        },
    ),
    Panel("% of writes", "linear", {"late_writes_percent": "over 500 ms"}),
    Panel("all nodes", "linear", {"cores": "cores", "memory_gib": "GiB of memory"}),
    Panel(
        "own delay p99, ms",
        "log",
        {"generator_delay_p99_ms": "generators", "store_delay_p99_ms": "store"},
    ),
)


def main(image: str, timeline: str) -> None:
    with open(timeline, newline="") as file:
        rows = [{name: float(text) for name, text in row.items()} for row in csv.DictReader(file)]
    last_second = max(row["second"] for row in rows if row["sent_bytes"])
    rows = [row for row in rows if 0 <= row["second"] <= last_second]
    for row in rows:
        row["memory_gib"] = row["memory_bytes"] / 2**30

    figure, all_axes = pyplot.subplots(len(PANELS), sharex=True, figsize=(9, 13))
    for axes, panel in zip(all_axes, PANELS):
        for column, label in panel.labels.items():
            # A logarithmic axis has no zero, so a second without any is a gap.
            zero = float("nan") if panel.scale == "log" else 0.0
            values = [row[column] or zero for row in rows]
            style = "." if column == "dashboard_p99_ms" else "-"
            seconds = [row["second"] for row in rows]
            axes.plot(seconds, values, style, label=label, linewidth=1, markersize=2)
        if "ack_p99_ms" in panel.labels:
            axes.axhline(ACKNOWLEDGMENT_LIMIT_MS, color="grey", linestyle=":", linewidth=1)
        axes.set(yscale=panel.scale, ylabel=panel.unit, xlim=(0, last_second))
        if panel.scale == "linear":
            axes.set_ylim(bottom=0)
        axes.legend(loc="best", fontsize="small", ncols=3)
        axes.grid(alpha=0.3)
    all_axes[-1].set_xlabel("seconds")
    figure.savefig(image, dpi=100, bbox_inches="tight")


if __name__ == "__main__":
    main(*sys.argv[1:])
