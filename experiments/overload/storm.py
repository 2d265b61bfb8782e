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
parser.add_argument("--seconds", type=int, default=30, help="the window, after the warm-up")
parser.add_argument("--warm-up", type=int, default=5)
parser.add_argument("--bench", action="append", required=True)
parser.add_argument("--fault", choices=["outage", "kill"], help="strikes after the window")
parser.add_argument("--drain", action="store_true", help="wait for the benchmarks' reports")
parser.add_argument("--queriers", type=int, default=0, help="threads that loop heavy queries")
parser.add_argument("--kinds", type=int, default=4, help="how many of the heavy queries, up to 11")
args = parser.parse_args()

ALL_SERIES, ALL_STREAMS = '{__name__=~".+"}', '{service_name=~".+"}'
HEAVY = [
    ("/api/v1/query", {"query": f"{ALL_SERIES}[5m]"}),
    ("/api/v1/query", {"query": f"count by (pod, le) (last_over_time({ALL_SERIES}[5m]))"}),
    ("/loki/api/v1/query", {"query": f'sum(count_over_time({ALL_STREAMS} | logfmt | a="" [5m]))'}),
    ("/api/search", {"q": "{ } >> { duration > 1s }"}),
    ("/api/v1/query", {"query": ALL_SERIES}),
    ("/api/v1/series", {"match[]": ALL_SERIES}),
    ("/loki/api/v1/query", {"query": f"count_over_time({ALL_STREAMS} | logfmt [5m])"}),
    ("/api/metrics/query", {"q": "{ } | count_over_time() by (span:id)", "since": "5m"}),
    ("/api/v1/label/pod/values", {"match[]": '{job=~".+",pod!="x"}'}),
    ("/loki/api/v1/query_range", {"query": f'{ALL_STREAMS} | json | a="b"', "limit": "5000"}),
    ("/api/v2/search/tag/span:id/values", {"q": "{ duration > 1ms }"}),
]
answers: Counter[str] = Counter()


def keep_querying(url: str, path: str, parameters: dict[str, str]) -> None:
    while True:
        try:
            fetch(f"{url}{path}?{urlencode(parameters)}")
            answers[f"{path} 200"] += 1
        except HTTPError as error:
            answers[f"{path} {error.code} {error.read()[-110:]!r}"] += 1
        except OSError:
            answers[f"{path} no answer in 30 s"] += 1
        time.sleep(0.2)


with cluster(args.binary, args.port, args.nodes, args.cores) as rig:
    benches = [rig.bench(flags) for flags in args.bench]
    try:
        time.sleep(args.warm_up)
        for number in range(args.queriers):
            asked = (rig.nodes[0].url, *HEAVY[number % args.kinds])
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
        for answer, count in answers.most_common(24):
            print(count, answer)
        print("peak MiB", [node.peak_mib() for node in rig.nodes])
        logs = "".join(path.read_text() for path in rig.folder.glob("node-*.log"))
        opened = re.findall(r"opened database=(\S+)", logs)
        print("leases moved", len(opened) - len(set(opened)))
    finally:
        for bench in benches:
            bench.kill()
            bench.wait()
