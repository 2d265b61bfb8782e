"""Runs 12,000 rules on three nodes under load, with a real Alertmanager, and kills one node.

Usage: PYTHONPATH=experiments/overload many.py BINARY PORT [STORM_QUERIES_A_SECOND]

Each of 6,000 groups has a recording rule and an alerting rule about one service. One group in ten
has an alert that holds from the start, with `for: 3m`, which spans the kill.
"""

import atexit
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.parse
from collections import Counter
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

from rig import Cluster, cluster, fetch

GROUPS = 6000


def get(url: str, path: str, **parameters: Any) -> Any:
    return json.loads(fetch(f"{url}{path}?{urllib.parse.urlencode(parameters)}"))


def group(number: int, job: str) -> dict[str, Any]:
    requests = f'http_requests_total{{job="{job}"'
    errors = f'sum(rate({requests},code=~"5.."}}[5m])) / sum(rate({requests}}}[5m]))'
    buckets = f'http_request_duration_seconds_bucket{{job="{job}"}}'
    latency = f"histogram_quantile(0.99, sum by (le) (rate({buckets}[5m])))"
    alert = {
        "alert": "Errors",
        "expr": f"({errors} or vector(0)) > {-1 if number % 10 == 0 else 2}",
        "for": "3m",
        "annotations": {"summary": "{{ $value | humanizePercentage }} fail"},
    }
    rules = [{"record": "latency:p99", "expr": latency}, alert]
    return {"name": f"g{number}", "labels": {"group": str(number)}, "rules": rules}


def measure(name: str, nodes: Cluster, seconds: int) -> None:
    before, requests = nodes.totals(), nodes.store_stats()
    time.sleep(seconds)
    after, later = nodes.totals(), nodes.store_stats()
    rules = {
        key: after[key] - before.get(key, 0) for key in after if key.startswith("treering_rule")
    }
    print(
        f"{name}: {(after['cpu'] - before['cpu']) / seconds:.2f} cores,",
        f"{sum(node.resident_mib() for node in nodes.nodes)} MiB,",
        {
            kind: round((later[kind] - requests[kind]) / seconds, 2)
            for kind in ["put", "get", "head", "list"]
        },
        {key[14:]: round(value) for key, value in rules.items() if key.endswith("_total")},
        flush=True,
    )


def timed(name: str, url: str, path: str) -> Any:
    started = time.monotonic()
    text = fetch(url + path)
    print(f"{name}: {len(text) >> 10} KiB in {time.monotonic() - started:.2f} s", flush=True)
    return json.loads(text)["data"]


def seconds_of(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def run(nodes: Cluster, manager: str, storm: int) -> None:
    url = nodes.nodes[0].url
    shape = "--scale 0.02 --steps send"
    load = nodes.bench(f"{shape} --duration 450s --dashboards 0")
    atexit.register(load.terminate)
    time.sleep(30)
    measure("without rules", nodes, 30)
    jobs = get(url, "/api/v1/label/job/values")["data"]
    file = {"groups": [group(number, jobs[number % len(jobs)]) for number in range(GROUPS)]}
    started = time.monotonic()
    fetch(f"{url}/config/v1/rules/larkspur", "POST", json.dumps(file).encode())
    print(
        f"{2 * GROUPS} rules over {len(jobs)} services stored in {time.monotonic() - started:.2f} s"
    )
    time.sleep(65)
    measure("with rules", nodes, 60)
    timed("/api/v1/rules", url, "/api/v1/rules")
    pending = timed("/api/v1/alerts", url, "/api/v1/alerts")["alerts"]
    active_at = {alert["labels"]["group"]: seconds_of(alert["activeAt"]) for alert in pending}

    os.kill(nodes.nodes.pop().pid, signal.SIGKILL)
    measure("after a kill", nodes, 60)
    flood = nodes.bench(f"{shape} --duration 70s --dashboards {storm}") if storm else None
    measure("in a storm" if storm else "later", nodes, 90)
    if flood:
        print(
            *[
                line
                for line in flood.communicate()[0].splitlines()
                if line.startswith("dashboards  ")
            ]
        )

    time.sleep(5)
    heard = get(manager, "/api/v2/alerts")
    waits = Counter(
        round(seconds_of(a["startsAt"]) - active_at[a["labels"]["group"]]) for a in heard
    )
    print(
        f"{len(pending)} pending before the kill; Alertmanager has {len(heard)}, fired after {waits}"
    )
    series = get(url, "/api/v1/query", query="latency:p99[1h]")["data"]["result"]
    times = [[point[0] for point in one["values"]] for one in series]
    steps = Counter(round(b - a, 3) for own in times for a, b in pairwise(own))
    oldest = time.time() - min(own[-1] for own in times)
    print(f"{len(series)} recorded series, steps {steps}, the most out of date by {oldest:.0f} s")


def main(binary: str, port: str, storm: str = "0") -> None:
    address = f"127.0.0.1:{int(port) + 50}"
    os.environ["TREERING_ALERTMANAGER"] = address
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "alertmanager.yml").write_text("route: {receiver: a}\nreceivers: [{name: a}]")
        flags = f"--config.file=alertmanager.yml --storage.path=. --cluster.listen-address= --web.listen-address={address}"
        command = ["prometheus-alertmanager", *flags.split()]
        manager = subprocess.Popen(command, cwd=folder, stderr=subprocess.DEVNULL)
        try:
            with cluster(binary, int(port), 3) as nodes:
                run(nodes, f"http://{address}", int(storm))
        finally:
            manager.terminate()


if __name__ == "__main__":
    main(*sys.argv[1:])
