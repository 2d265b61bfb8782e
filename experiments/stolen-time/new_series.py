"""How many writes are late while waves of new series take the nodes' cores.

    PYTHONPATH=experiments/overload new_series.py BINARY PORT NODES NODE_CPUS SCALE

The nodes take a steady load. Then pods are added in bursts, each a quarter as many as at first.
"""

import os
import sys
import time
from itertools import pairwise

from rig import cluster

WARM_SECONDS = 24
WAVE_SECONDS = 8
WAVES = 4


def growth(before: dict[str, float], after: dict[str, float], prefix: str) -> float:
    names = [name for name in after if name.startswith(f"treering_{prefix}")]
    return sum(after[name] - before.get(name, 0) for name in names)


def measure(binary: str, port: int, nodes: int, cpus: str, scale: str) -> None:
    with cluster(binary, port, nodes, cores=cpus) as running:
        time.sleep(3)
        waves = f"--incident {WARM_SECONDS + 1}s --ramp {8 * WAVE_SECONDS}s --bursts 8"
        bench = running.bench(f"--scale {scale} {waves} --steps send --dashboards 0 --duration 2m")
        time.sleep(WARM_SECONDS)
        marks = [running.totals()]
        for _ in range(WAVES):
            time.sleep(WAVE_SECONDS)
            marks.append(running.totals())
        bench.terminate()
        bench.wait()
    late = [round(growth(before, after, "late_acks_total")) for before, after in pairwise(marks)]
    first, last = marks[0], marks[-1]
    writes = growth(first, last, "acks_total")
    waits = {}
    for stage in ("queue", "table", "retry"):
        seconds = growth(first, last, f'ack_stage_seconds_total{{stage="{stage}"')
        waits[stage] = round(1000 * seconds / writes)
    print(
        f"late {late} of {writes:.0f}, failed {growth(first, last, 'failed_writes_total'):.0f}, "
        f"CPU {last['cpu'] - first['cpu']:.0f} s, mean ms {waits}",
        flush=True,
    )


if __name__ == "__main__":
    os.environ.setdefault("TREERING_CORES", "2")
    os.environ.setdefault("TREERING_MEMORY", "8GiB")
    measure(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4], sys.argv[5])
