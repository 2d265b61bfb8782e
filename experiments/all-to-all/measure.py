#!/usr/bin/env python3
"""The CPU, context switches and messages of a local cluster under steady writes.

    measure.py BINARY NODES GATEWAYS [bench flags]

Only the first GATEWAYS nodes are sent requests. With a sixth of the nodes and `--scale 0.167`,
each of them has its full share of Larkspur, at a sixth of the cost.
"""

import csv
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path

PORT = os.environ.get("PORT", "9400")
WARM_SECONDS, MEASURED_SECONDS = 22, 10


def totals(nodes: list[dict], gateways: int) -> Counter[str]:
    """Nanoseconds of CPU by thread name, and some counts, since the nodes started."""
    found: Counter[str] = Counter()
    for node in nodes:
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            nanos, _, switches = map(int, (task / "schedstat").read_text().split())
            found[(task / "comm").read_text().strip()] += nanos
            found["all"] += nanos
            found["switches"] += switches
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for node in nodes[:gateways]:
        text = opener.open(f"{node['url']}/metrics").read().decode()
        counts = re.findall(r"^treering_write_messages_total (\d+)", text, re.MULTILINE)
        found["messages"] += sum(map(int, counts))
    return found


def measure(binary: str, folder: Path, gateways: int, flags: list[str]) -> None:
    nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
    timeline = folder / "timeline.csv"
    command = [binary, "bench", "--steps", "send", "--dashboards", "0", "--settle", "0s"]
    command += ["--duration", f"{WARM_SECONDS + MEASURED_SECONDS + 2}s"]
    command += ["--timeline", str(timeline), *flags]
    command += [f"--url={node['url']}" for node in nodes[:gateways]]
    quiet = subprocess.DEVNULL
    with subprocess.Popen(command, stdout=quiet, stderr=quiet) as bench:
        time.sleep(WARM_SECONDS + 2)
        before, began = totals(nodes, gateways), time.time()
        time.sleep(MEASURED_SECONDS)
        used, ended = totals(nodes, gateways) - before, time.time()
        files = sum(len(os.listdir(f"/proc/{node['pid']}/fd")) for node in nodes)
    with timeline.open() as lines:
        rows = [row for row in csv.DictReader(lines) if began < int(row["unix_s"]) < ended]
    figures = {"status": bench.returncode, "load": round(os.getloadavg()[0]), "files": files}
    figures |= {name: round(used[name] / (ended - began)) for name in ("switches", "messages")}
    for name in ("ack_p50_ms", "ack_p99_ms"):
        figures[name] = round(statistics.median(float(row[name]) for row in rows))
    threads = ("all", "sockets", "tables", "gateway", "memory", "control")
    print(figures, {name: round(used[name] / (ended - began) / 1e9, 2) for name in threads})


def main() -> None:
    binary, nodes, gateways, *flags = sys.argv[1:]
    with tempfile.TemporaryDirectory() as folder:
        command = [binary, "dev", "--nodes", nodes, "--dir", folder, "--port", PORT]
        command += ["--store-latency", "20ms..200ms"]
        environment = {"TREERING_CORES": "2", **os.environ}
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, env=environment) as cluster:
            try:
                while not Path(folder, "cluster.json").exists():
                    if cluster.poll() is not None:
                        sys.exit("the cluster did not start")
                    time.sleep(0.2)
                time.sleep(2)
                measure(binary, Path(folder), int(gateways), flags)
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
