"""What a record costs the write threads, by the number of ranges and by the shape of the load.

    departures.py BINARY PORT CASE...

Each case starts a cluster, lets its series become known, and measures a quarter of a minute.
"""

import json
import os
import sys
import time
from collections import Counter
from pathlib import Path

from rig import Cluster, cluster, fetch

SAMPLES = "--signals metrics --scale 0.1"
MIXED = "--scale 0.03"
# Nodes, ranges, and the benchmark's flags.
CASES = {
    "4": (1, 4, SAMPLES),
    "96": (1, 96, SAMPLES),
    "480": (1, 480, SAMPLES),
    "plain": (2, 24, MIXED),
    "wide": (2, 24, f"{MIXED} --shape wide --tenants 1000"),
}
# Each protocol's signal, and the scale that gives 30,000 records a second.
PROTOCOLS = {
    "rw1": ("metrics", "rw1,loki,otlp-http", 0.01),
    "rw2": ("metrics", "rw2,loki,otlp-http", 0.01),
    "otlp-samples": ("metrics", "otlp-http,loki,otlp-http", 0.01),
    "loki": ("logs", "rw1,loki,otlp-http", 0.12),
    "otlp-lines": ("logs", "rw1,otlp-http,otlp-http", 0.12),
    "otlp-spans": ("traces", "rw1,loki,otlp-http", 0.075),
}
for protocol, (signal, protocols, scale) in PROTOCOLS.items():
    for size in (10, 1000):
        load = f"--signals {signal} --protocols {protocols} --scale {scale}"
        CASES[f"{protocol}-{size}"] = (1, 12, f"{load} --request-size {size},{size},{size}")
MEASURED_SECONDS = 15


def nanos_by_thread(running: Cluster) -> Counter[str]:
    """CPU time, by the name of the thread."""
    totals: Counter[str] = Counter()
    for node in running.nodes:
        for task in Path(f"/proc/{node.pid}/task").iterdir():
            nanos = int((task / "schedstat").read_text().split()[0])
            totals[(task / "comm").read_text().strip()] += nanos
    return totals


def total(metrics: dict[str, float], name: str) -> float:
    return sum(value for key, value in metrics.items() if key.startswith(f"treering_{name}"))


def history(ranges: int) -> str:
    """The flag that founds a cluster with so many ranges."""
    an_hour_ago = time.strftime("%FT%TZ", time.gmtime(time.time() - 3600))
    return f"--history {an_hour_ago}={ranges}"


def measure(binary: str, port: int, case: str) -> None:
    nodes, ranges, flags = CASES[case]
    # The wide shape scrapes every 30 s.
    warm_seconds = 40 if "wide" in flags or ranges > 100 else 9 if "-" in case else 25
    with cluster(binary, port, nodes, dev_flags=history(ranges)) as running:
        time.sleep(3)
        duration = warm_seconds + MEASURED_SECONDS + 5
        bench = running.bench(f"{flags} --steps send --dashboards 0 --duration {duration}s")
        time.sleep(warm_seconds)
        threads_before, before = nanos_by_thread(running), running.totals()
        print(f"measuring {running.nodes[0].pid}", file=sys.stderr, flush=True)
        time.sleep(MEASURED_SECONDS)
        threads, after = nanos_by_thread(running) - threads_before, running.totals()
        epochs = json.loads(fetch(f"{running.nodes[0].url}/admin/status"))["epochs"]
        bench.terminate()
        bench.wait()
    used = {name: value - before.get(name, 0) for name, value in after.items()}
    records = total(used, "records_total")
    costs = ", ".join(f"{name} {nanos / records:.0f}" for name, nanos in threads.most_common(4))
    requests = total(used, "write_duration_seconds_count")
    print(
        f"{case}: {records / MEASURED_SECONDS:.0f} records and {requests / MEASURED_SECONDS:.0f} "
        f"requests a second, {1000 * total(used, 'write_duration_seconds_sum') / requests:.0f} ms "
        f"each. ns a record: {threads.total() / records:.0f} ({costs}). "
        f"Log: {total(used, 'log_bytes_total') / records:.1f} bytes a record. "
        f"Ranges: {[len(epoch['databases']) for epoch in epochs]}",
        flush=True,
    )


if __name__ == "__main__":
    os.environ.setdefault("TREERING_CORES", "4")
    os.environ.setdefault("TREERING_MEMORY", "4GiB")
    for name in sys.argv[3:]:
        measure(sys.argv[1], int(sys.argv[2]), name)
