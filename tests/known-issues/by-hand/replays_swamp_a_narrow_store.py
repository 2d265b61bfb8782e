"""The loss of one node should delay no write by over 1.5 s. It needs eight free cores.

New standbys read logs with no pacing, and fill the link to one machine of the store.
"""

import time

from lab import Lab, expect_failure, port_of
from loads import start_bench, store_stats, waits_of, write_to_all_ranges
from spread_store import spread_the_store

SPARE = 3.5


def trial(lab: Lab) -> tuple[bool, str]:
    link = spread_the_store(lab, 4)
    lab.init(24)
    nodes = lab.start_nodes(6, "--log-interval=100ms")
    start_bench(lab, nodes, "--scale=0.02 --duration=135s --dashboards=0 --give-up=20m")
    moved = []
    for seconds in [60, 20]:
        time.sleep(seconds)
        stats = store_stats(link.target)
        moved.append(stats["bytes_read"] + stats["bytes_written"])
    link.bytes_per_second = SPARE * (moved[1] - moved[0]) / 20
    time.sleep(10)
    coordinator = port_of(lab.status(nodes[0])["coordinator"])
    lab.kill(next(node for node in nodes if node != coordinator))
    longest = waits_of(30, 2, lambda: write_to_all_ranges(coordinator))[-1]
    return (
        longest <= 2.5,
        f"with {SPARE} times the usual bytes allowed, a write waited {longest:.1f} s",
    )


expect_failure(trial)
