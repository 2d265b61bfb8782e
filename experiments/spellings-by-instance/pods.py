"""Times the first OTLP requests of new pods, whose jobs and names are known, and then the first pods again.

PYTHONPATH=tests/known-issues python3 experiments/spellings-by-instance/pods.py BINARY
"""

import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab import Lab, call

JOBS, NAMES, PODS_A_REQUEST, REQUESTS, WAVES = 20, 500, 10, 100, 7


def export(port: int, pods: range) -> tuple[float, int]:
    """Returns the time until it was stored, and the number of failures."""
    point = {"dataPoints": [{"timeUnixNano": str(time.time_ns()), "asInt": 1}]}
    scope = [{"metrics": [{"name": f"m{name}", "gauge": point} for name in range(NAMES)]}]

    def resource(pod: int) -> dict:
        pairs = {"service.name": f"job{pod % JOBS}", "service.instance.id": f"pod{pod}"}
        attributes = [{"key": key, "value": {"stringValue": own}} for key, own in pairs.items()]
        return {"resource": {"attributes": attributes}, "scopeMetrics": scope}

    body, began, failures = {"resourceMetrics": list(map(resource, pods))}, time.time(), 0
    while call(port, "/v1/metrics", body)[0] != 200:
        failures += 1
    return time.time() - began, failures


def main(lab: Lab) -> None:
    lab.start_store()
    nodes = lab.start_nodes(3, "--tenant-series", "9000000", "--memory", "1400MiB")
    for node in nodes:
        export(node, range(JOBS))
    for wave in [*range(WAVES), 0]:
        first = JOBS + wave * REQUESTS * PODS_A_REQUEST
        starts = range(first, first + REQUESTS * PODS_A_REQUEST, PODS_A_REQUEST)
        requests = [range(start, start + PODS_A_REQUEST) for start in starts]
        with ThreadPoolExecutor(16) as pool:
            taken, failures = zip(*pool.map(export, nodes * REQUESTS, requests), strict=True)
        times = sorted(taken)
        objects = [
            own for own in lab.folder.rglob("*") if "spellings" in str(own) and own.is_file()
        ]
        print(
            f"p50 {times[REQUESTS // 2]:.2f} s, p99 {times[-2]:.2f} s, {sum(failures)} failures,",
            f"{sum(own.stat().st_size for own in objects) >> 10} KiB of spellings",
        )


with tempfile.TemporaryDirectory() as folder:
    lab = Lab(sys.argv[1], Path(folder))
    try:
        main(lab)
    finally:
        for port in list(lab.processes):
            lab.kill(port)
