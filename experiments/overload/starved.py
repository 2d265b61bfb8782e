"""Writers that are short of cores should still store what their cores allow.

Many nodes share one core. They take a light load, and then one that is several times too much.
"""

import csv
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/known-issues"))
from lab import Lab, expect_failure

NODES, SECONDS = 24, 24


def records_a_second(lab: Lab, nodes: list[int], scale: float) -> float:
    """As acknowledged in the second half of the load."""
    timeline, urls = lab.folder / "timeline.csv", (f"--url=http://127.0.0.1:{n}" for n in nodes)
    load = [f"--scale={scale}", f"--duration={SECONDS}s", "--give-up=5s", "--dashboards=20"]
    rest = ["--steps=send", "--settle=0s", f"--timeline={timeline}"]
    subprocess.run([lab.binary, "bench", *urls, *load, *rest], capture_output=True, check=False)
    rows = list(csv.DictReader(timeline.read_text().splitlines()))[SECONDS // 2 : SECONDS]
    return sum(float(row[it]) for row in rows for it in ["samples", "lines", "spans"]) / len(rows)


def trial(lab: Lab) -> tuple[bool, str]:
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    nodes = lab.start_nodes(NODES, "--cores=1", "--cache-size=40MiB", "--flush-interval=10s")
    os.sched_setaffinity(0, cores - {min(cores)} or cores)
    light, heavy = (records_a_second(lab, nodes, scale) for scale in (0.002, 0.04))
    return heavy >= light, f"{light:.0f} records a second were stored, and then {heavy:.0f}"


expect_failure(trial)
