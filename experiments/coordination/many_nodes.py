#!/usr/bin/env python3
"""How CPU, connections and the map grow with the number of nodes, idle and under one fixed load.

many_nodes.py BINARY NODES [bench flags]
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

from nodes import Cluster, call, cluster, timed_writes

MEASURED_SECONDS = 10
GATEWAYS = 4


def cpu_seconds(pid: int) -> float:
    tasks = Path(f"/proc/{pid}/task").iterdir()
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


def sockets(pid: int) -> int:
    links = (os.readlink(path) for path in Path(f"/proc/{pid}/fd").iterdir() if path.exists())
    return sum(link.startswith("socket:") for link in links)


def measure(running: Cluster, coordinator: int) -> dict[str, float]:
    pids, stats = [node.pid for node in running.nodes], f"{running.store_url}/_stats"
    before, requests = [cpu_seconds(pid) for pid in pids], json.loads(call(stats))
    time.sleep(MEASURED_SECONDS)
    used = [cpu_seconds(pid) - old for pid, old in zip(pids, before, strict=True)]
    later, counts = json.loads(call(stats)), [sockets(pid) for pid in pids]
    figures = {
        "cores": sum(used) / MEASURED_SECONDS,
        "coordinator_cores": used[coordinator] / MEASURED_SECONDS,
        "busiest_cores": max(used) / MEASURED_SECONDS,
        "median_cores": sorted(used)[len(used) // 2] / MEASURED_SECONDS,
        "coordinator_sockets": counts[coordinator],
        "median_sockets": sorted(counts)[len(counts) // 2],
    }
    for name in ("put", "get", "bytes_read"):
        figures[f"{name}/s"] = (later[name] - requests[name]) / MEASURED_SECONDS
    return {name: round(value, 4) for name, value in figures.items()}


def main() -> None:
    binary, nodes, *flags = sys.argv[1:]
    began = time.time()
    with cluster(binary, int(nodes)) as running:
        print(f"{nodes} nodes are ready after {time.time() - began:.0f} s", flush=True)
        while len(set(running.owners())) < int(nodes):
            time.sleep(3)
        coordinator = running.coordinator()
        map_bytes = json.loads(call(f"{running.store_url}/_stats?key_contains=dev/map"))
        print(f"{len(running.owners())} ranges, a map of {map_bytes['bytes_stored']} bytes")
        time.sleep(3)
        print("idle:", measure(running, coordinator), flush=True)
        gateways = [node for node in range(GATEWAYS + 1) if node != coordinator][:GATEWAYS]
        with running.bench(gateways, "--duration", "5m", "--dashboards", "0", *flags):
            time.sleep(18)
            print("loaded:", measure(running, coordinator), flush=True)
        print(f"{running.lost_leases()} leases lost")
        time.sleep(3)
        with timed_writes(running.url(gateways[0]), gap=0.25, services=5000) as waits:
            time.sleep(3)
            running.nodes[coordinator].send_signal(signal.SIGKILL)
            time.sleep(8)
        print(f"the coordinator is killed: longest write {max(waits):.2f} s")


if __name__ == "__main__":
    main()
