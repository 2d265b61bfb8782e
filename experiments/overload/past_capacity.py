"""What is stored, and which gateway refuses, when more is offered than the cores can take.

    past_capacity.py BINARY PORT CORES CASE...

The nodes run on CORES, a list for taskset. A case is a scale of the wide shape's lines and spans, or
`late`: three gateways send new series to one range, whose owner falls behind.
"""

import os
import sys
import time

from departures import history, total
from rig import cluster

WARM_SECONDS = 10
MEASURED_SECONDS = 20


def measure(binary: str, port: int, cores: str, case: str) -> None:
    if case == "late":
        nodes, ranges, flags = 3, 1, "--signals metrics --shape wide --tenants 1 --scale 0.1"
    else:
        nodes, ranges = 2, 24
        flags = f"--signals logs,traces --shape wide --tenants 1000 --scale {case}"
    with cluster(binary, port, nodes, cores, history(ranges)) as running:
        time.sleep(3)
        duration = WARM_SECONDS + MEASURED_SECONDS + 5
        bench = running.bench(f"{flags} --steps send --dashboards 0 --duration {duration}s")
        time.sleep(WARM_SECONDS)
        before = [node.metrics() for node in running.nodes]
        time.sleep(MEASURED_SECONDS)
        after = [node.metrics() for node in running.nodes]
        bench.terminate()
        bench.wait()

    def rates(name: str) -> list[int]:
        gains = (total(end, name) - total(start, name) for start, end in zip(before, after))
        return [round(gain / MEASURED_SECONDS) for gain in gains]

    print(
        f"{case}: {sum(rates('records_total'))} records a second. By gateway, requests stored "
        f"{rates('write_duration_seconds_count')} and refused {rates('failed_writes_total')}. "
        f"Parts refused by writers: {rates('writer_overloads_total')}",
        flush=True,
    )


if __name__ == "__main__":
    os.environ.setdefault("TREERING_CORES", "1")
    os.environ.setdefault("TREERING_MEMORY", "4GiB")
    for name in sys.argv[4:]:
        measure(sys.argv[1], int(sys.argv[2]), sys.argv[3], name)
