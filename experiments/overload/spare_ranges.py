"""Grows 3 writers to 12 under steady load: spare_ranges.py BINARY PORT RANGES

RANGES is 3 for a plain cutover, and 12 for spare ranges, whose leases move instead.
"""

import os
import subprocess
import sys
import time

from rig import Node, cluster

WRITERS, GROWN = 3, 12
STEADY_SECONDS = 40
SLOTS = "treering_log_slots_total"

binary, port, ranges = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
with cluster(binary, port, WRITERS, dev_flags=f"--history 2020-01-01T00:00:00Z={ranges}") as rig:
    load = "--scale 0.01 --request-size 500,200,200 --steps send,audit --settle 0s --dashboards 0"
    steady = rig.bench(f"{load} --duration {STEADY_SECONDS}s --header X-Scope-OrgID:steady")
    print(steady.communicate()[0])

    growing = rig.bench(f"{load} --duration 170s --header X-Scope-OrgID:growing")
    time.sleep(5)
    first, joined, started = rig.nodes[0], [], time.monotonic()
    for number in range(WRITERS, GROWN):
        address = f"127.0.0.1:{port + 20 + number}"
        argv = [
            address if part == first.url.removeprefix("http://") else part for part in first.argv
        ]
        process = subprocess.Popen(argv, env=os.environ | first.env, stderr=subprocess.DEVNULL)
        joined.append((process, Node(f"http://{address}", process.pid, argv, first.env)))
    try:
        time.sleep(3)
        while not all(node.metrics()[SLOTS] > 0 for _, node in joined):
            assert growing.poll() is None, "the load ended first"
            time.sleep(0.5)
        print(f"all write after {time.monotonic() - started:.0f} s")
        print(growing.communicate()[0])
    finally:
        growing.kill()
        for process, _ in joined:
            process.kill()
            process.wait()
