"""PUTs and acknowledgment latency at each log interval: log_interval.py BINARY PORT WRITERS"""

import os
import sys

from rig import cluster

binary, port, writers = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
for interval in (100, 200, 250, 275, 300):
    os.environ["TREERING_LOG_INTERVAL"] = f"{interval}ms"
    with cluster(binary, port, writers) as rig:
        flags = "--scale 0.004 --request-size 200,50,50 --duration 30s --steps send --settle 0s"
        report = rig.bench(f"{flags} --dashboards 0").communicate()[0]
        print(f"== {interval} ms\n{report}", flush=True)
