"""Offers two nodes of four cores the queries of many tenants, stops them, and shows how they recover.

python3 stopped_tenants.py target/release/treering --tenants 1000 --queries 1300 --stop 3

It needs ten cores that nothing else uses. journal/one-index-of-waiters.md has its figures.
"""

import argparse
import os
import re
import signal
import time
from pathlib import Path

from rig import Cluster, Node, cluster

# Metrics are asked for once the first scrape of 30 s is in.
WARMING_S = 36
WINDOW_S = 4
WINDOWS_AFTER_THE_STOP = 5


def pin(node: Node, cpus: list[int]) -> None:
    for thread in os.listdir(f"/proc/{node.pid}/task"):
        os.sched_setaffinity(int(thread), cpus)


def counters(nodes: Cluster, cpus: list[int]) -> dict[str, float]:
    totals = nodes.totals()
    patterns = {
        "answers": 'query_duration_seconds_count.*"200"',
        "within 1 s": 'query_duration_seconds_bucket.*"200".*le="1"',
        "failed": 'query_duration_seconds_count.*"(499|5..)"',
        "calls for room": 'peer_calls_total.*"Room"',
        "cores of queries": 'class_cpu_seconds_total.*"(cheap|heavy)"',
    }
    counts = {
        name: sum(value for series, value in totals.items() if re.search(pattern, series))
        for name, pattern in patterns.items()
    }
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    idle = sum(int(row[4]) for row in rows if row[0] in {f"cpu{cpu}" for cpu in cpus})
    return counts | {"idle cores": idle / os.sysconf("SC_CLK_TCK")}


def show_window(nodes: Cluster, cpus: list[int], title: str) -> None:
    began, before = time.monotonic(), counters(nodes, cpus)
    time.sleep(WINDOW_S)
    after = counters(nodes, cpus)
    seconds = time.monotonic() - began
    rates = (f"{name} {(after[name] - before[name]) / seconds:.4g}" for name in after)
    print(f"{title}, each second: {', '.join(rates)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("treering", help="the binary")
    parser.add_argument("--port", type=int, default=19000)
    parser.add_argument("--tenants", type=int, default=1000)
    parser.add_argument("--queries", type=int, default=1300, help="a second")
    parser.add_argument("--stop", type=float, default=3, help="seconds")
    arguments = parser.parse_args()

    cpus = sorted(os.sched_getaffinity(0))
    of_nodes, others = cpus[:8], cpus[8:]
    os.sched_setaffinity(0, others)
    os.environ.update(TREERING_CORES="4", TREERING_MEMORY="4GiB", TREERING_CACHE_DISK_SIZE="0")
    with cluster(arguments.treering, arguments.port, 2) as nodes:
        pin(nodes.nodes[0], of_nodes[:4])
        pin(nodes.nodes[1], of_nodes[4:])
        # Ten whole dashboards are 200 queries, and the rest is half panels and half rules.
        half = (arguments.queries - 200) // 2
        bench = nodes.bench(
            f"--steps send --shape wide --scale 0.04 --duration 2m --tenants {arguments.tenants}"
            f" --dashboards {half} --rules {half} --whole-dashboards 10"
        )
        try:
            time.sleep(WARMING_S)
            show_window(nodes, of_nodes, "before")
            for sent, pause in [(signal.SIGSTOP, arguments.stop), (signal.SIGCONT, 0)]:
                for node in nodes.nodes:
                    os.kill(node.pid, sent)
                time.sleep(pause)
            for window in range(WINDOWS_AFTER_THE_STOP):
                show_window(nodes, of_nodes, f"from {window * WINDOW_S} s after the stop")
        finally:
            bench.kill()


main()
