"""Follows one node's resident memory, page faults and CPU through a benchmark and the quiet after.

python3 resident.py target/release/treering --bench '--signals metrics --scale 0.0833 --duration 5m'
"""

import argparse
import statistics
import time
from itertools import pairwise

from rig import cluster

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binary")
parser.add_argument("--port", type=int, default=21000)
parser.add_argument("--bench", required=True)
parser.add_argument("--warm-up", type=int, default=60, help="seconds left out of the summary")
parser.add_argument("--idle", type=int, default=0, help="seconds to watch after the benchmark")
parser.add_argument("--dev-flags", default="")
args = parser.parse_args()

TICK = 0.05

with cluster(args.binary, args.port, 1, dev_flags=args.dev_flags) as rig:
    node, bench = rig.nodes[0], rig.bench(f"{args.bench} --steps send --settle 0s")
    try:
        started = time.monotonic()
        resident: list[int] = []
        allocated, first = [0.0], None
        while bench.poll() is None:
            time.sleep(TICK)
            if time.monotonic() - started > args.warm_up:
                first = first or (time.monotonic(), node.page_faults(), node.cpu_seconds())
                resident.append(node.resident_mib())
                if len(resident) % 10 == 0:
                    allocated.append(node.metrics().get("treering_memory_allocated_bytes", 0))
        print(bench.communicate()[0])
        assert first, "the benchmark ended within the warm-up"
        seconds = time.monotonic() - first[0]
        # A huge page is one fault, so the rises are the fairer count of freshly touched memory.
        risen = sum(max(0, after - before) for before, after in pairwise(resident))
        print(
            f"MiB: mean {statistics.mean(resident):.0f}, most {max(resident)},",
            f"with the warm-up {node.peak_mib()}, risen {risen / seconds:.1f}/s;",
            f"allocated at most {max(allocated) / (1 << 20):.0f};",
            f"faults {(node.page_faults() - first[1]) / seconds:.0f}/s;",
            f"cores {(node.cpu_seconds() - first[2]) / seconds:.3f}",
        )
        print("every 5 s:", resident[:: round(5 / TICK)])
        print("allocated:", [int(size) >> 20 for size in allocated[1::10]])
        for _ in range(args.idle // 10):
            time.sleep(10)
            print("idle", node.resident_mib(), flush=True)
    finally:
        bench.kill()
        bench.wait()
