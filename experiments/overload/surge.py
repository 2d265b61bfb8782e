"""Runs one benchmark against pinned nodes, and prints its latencies and the leases that were lost.

python3 surge.py target/release/treering --nodes 3 --cores 0-11 --bench '--scale 0.25 --incident 30s'
"""

import argparse
import subprocess

from rig import cluster

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binary")
parser.add_argument("--generator", help="the binary for the benchmark, if another")
parser.add_argument("--port", type=int, default=21000)
parser.add_argument("--nodes", type=int, default=1)
parser.add_argument("--cores", default="0-2", help="for all nodes together")
parser.add_argument("--bench", required=True)
parser.add_argument("--limit", type=int, default=200, help="seconds after which it gives up")
args = parser.parse_args()

with cluster(args.binary, args.port, args.nodes, args.cores) as rig:
    rig.binary = args.generator or args.binary
    bench = rig.bench(f"--settle 0s --steps send {args.bench}")
    try:
        lines = bench.communicate(timeout=args.limit)[0].splitlines()
    except subprocess.TimeoutExpired:
        bench.kill()
        lines = []
        print("unfinished:", (rig.folder / "bench.log").read_text()[-200:])
    for line in lines:
        if any(name in line for name in (": all writes", ": dashboards  ")):
            print(*line.split())
    logs = "".join(path.read_text() for path in rig.folder.glob("node-*.log"))
    print(
        "peak MiB", [node.peak_mib() for node in rig.nodes], "leases lost", logs.count("lost its")
    )
