"""Runs benchmarks at once against pinned nodes, and prints goodput, refusals and peak memory.

TREERING_MEMORY=1GiB TREERING_CORES=2 python3 storm.py target/release/treering \
    --bench '--signals logs --scale 1 --duration 30s --steps send,audit'
"""

import argparse
import json
import os
import re
import signal
import time
from collections import Counter
from threading import Thread
from urllib.error import HTTPError
from urllib.parse import urlencode

from rig import cluster, fetch

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binary")
parser.add_argument("--port", type=int, default=21000)
parser.add_argument("--nodes", type=int, default=2)
parser.add_argument("--cores", default="0,1")
parser.add_argument("--seconds", type=int, default=30, help="the window, after 5 s of warm-up")
parser.add_argument("--bench", action="append", required=True)
parser.add_argument("--fault", choices=["outage", "kill"], help="strikes after the window")
parser.add_argument("--drain", action="store_true", help="wait for the benchmarks' reports")
parser.add_argument("--queriers", type=int, default=0, help="threads that loop heavy queries")
args = parser.parse_args()

HEAVY = [
    ("/api/v1/query", '{__name__=~".+"}[5m]'),
    ("/api/v1/query", 'count by (pod, le) (last_over_time({__name__=~".+"}[5m]))'),
    ("/loki/api/v1/query", 'sum(count_over_time({service_name=~".+"} | logfmt | a="" [5m]))'),
    ("/api/search", "{ } >> { duration > 1s }"),
]
answers: Counter[str] = Counter()


def keep_querying(url: str, path: str, query: str) -> None:
    while True:
        try:
            fetch(f"{url}{path}?{urlencode({'q' if 'search' in path else 'query': query})}")
            answers[f"{path} 200"] += 1
        except HTTPError as error:
            answers[f"{path} {error.code} {error.read()[-110:]!r}"] += 1
        except OSError:
            answers[f"{path} no answer in 30 s"] += 1
        time.sleep(0.2)


with cluster(args.binary, args.port, args.nodes, args.cores) as rig:
    benches = [rig.bench(flags) for flags in args.bench]
    try:
        time.sleep(5)
        for number in range(args.queriers):
            asked = (rig.nodes[0].url, *HEAVY[number % len(HEAVY)])
            Thread(target=keep_querying, args=asked, daemon=True).start()
        before, started = rig.totals(), time.monotonic()
        time.sleep(args.seconds)
        after, seconds = rig.totals(), time.monotonic() - started
        cpu = after["cpu"] - before["cpu"]
        print(f"cores {cpu / seconds:.2f}")
        shown = ("records_total", "failed_writes", "overloads", "log_bytes_total")
        for name, total in sorted(after.items()):
            if any(part in name for part in shown) and (grown := total - before.get(name, 0)):
                print(f"{name} {grown / seconds:.0f}/s {grown / cpu:.0f}/cpu-s")
        if args.fault == "outage":
            faults = json.dumps({"rules": [{"fault": "black_hole"}]}).encode()
            fetch(f"{rig.store}/_faults", "PUT", faults)
            time.sleep(20)
            fetch(f"{rig.store}/_faults", "DELETE")
        elif args.fault == "kill":
            victim = rig.nodes.pop()
            while victim.metrics()["treering_unflushed_bytes"] < 150 << 20:
                assert benches[0].poll() is None, "the writer never filled"
                time.sleep(0.1)
            os.kill(victim.pid, signal.SIGKILL)
        if args.fault:
            time.sleep(20)
        for bench in benches if args.drain else []:
            print(bench.communicate()[0], "exit", bench.returncode)
        for answer, count in answers.most_common(12):
            print(count, answer)
        print("peak MiB", [node.peak_mib() for node in rig.nodes])
        logs = "".join(path.read_text() for path in rig.folder.glob("node-*.log"))
        opened = re.findall(r"opened database=(\S+)", logs)
        print("leases moved", len(opened) - len(set(opened)))
    finally:
        for bench in benches:
            bench.kill()
            bench.wait()
