#!/usr/bin/env python3
"""The longest write through each fault, and through growth, on real processes under load.

faults.py BINARY failover|store|growth [bench flags]
"""

import signal
import sys
import time

from nodes import Cluster, call, cluster, timed_writes

NODES = 6


def others(running: Cluster, victim: int) -> list[int]:
    return [node for node in range(len(running.nodes)) if node != victim]


def choose(running: Cluster, role: str) -> int:
    coordinator = running.coordinator()
    return coordinator if role == "coordinator" else others(running, coordinator)[-1]


def failover(running: Cluster) -> None:
    for role in ["writer", "coordinator"] * 2:
        for fault in [signal.SIGKILL, signal.SIGSTOP]:
            victim = choose(running, role)
            with timed_writes(running.url(others(running, victim)[0])) as waits:
                time.sleep(2)
                running.nodes[victim].send_signal(fault)
                time.sleep(6)
            print(f"{role}, {fault.name}: longest write {max(waits):.2f} s", flush=True)
            running.nodes[victim].kill()
            running.nodes[victim].wait()
            running.nodes[victim] = running.start(victim)
            running.await_ready()
            time.sleep(8)


def store(running: Cluster) -> None:
    faults = {"no PUT": "black_hole", "PUTs of 5 to 8 s": {"latency": "5s..8s"}}
    for role, (name, fault) in zip(["writer", "coordinator"], faults.items(), strict=True):
        victim = choose(running, role)
        rule = {"fault": fault, "key_id": f"node-{victim}", "operations": ["put"]}
        began, asked = time.time(), others(running, victim)[0]
        call(f"{running.store_url}/_faults", {"rules": [rule]}, "PUT")
        while running.url(victim) in running.owners(asked):
            time.sleep(0.2)
        print(f"{role}, {name}: no lease after {time.time() - began:.1f} s", flush=True)
        call(f"{running.store_url}/_faults", method="DELETE")
        time.sleep(35)
    lost = running.lost_leases()
    for share in [0.1, 1.0]:
        failure = {"fault": "slow_down", "probability": share}
        call(f"{running.store_url}/_faults", {"rules": [failure]}, "PUT")
        time.sleep(25)
        call(f"{running.store_url}/_faults", method="DELETE")
        time.sleep(8)
        print(
            f"{share:.0%} of all requests fail: {running.lost_leases() - lost} leases lost",
            flush=True,
        )


def growth(running: Cluster) -> None:
    time.sleep(60)
    for epoch in running.status()["epochs"]:
        loads = [found["usage"]["load_bytes_per_second"] for found in epoch["databases"]]
        print(
            f"epoch {epoch['id']}: the busiest range has {max(loads) * len(loads) / sum(loads):.2f}"
        )
    with timed_writes(running.url(0)) as waits:
        began = time.time()
        running.add(36)
        while len(set(running.owners())) < 48:
            time.sleep(0.5)
        print(f"48 writers after {time.time() - began:.1f} s", flush=True)
        time.sleep(10)
    print(f"longest write {max(waits):.2f} s", flush=True)
    with timed_writes(running.url(0)) as waits:
        began = time.time()
        for node in running.nodes[12:]:
            node.terminate()
        for node in running.nodes[12:]:
            node.wait()
        print(f"12 writers after {time.time() - began:.1f} s")
        time.sleep(5)
    print(f"longest write {max(waits):.2f} s, {running.lost_leases()} leases lost")


def main() -> None:
    binary, name, *flags = sys.argv[1:]
    scenario = {"failover": failover, "store": store, "growth": growth}[name]
    nodes = 12 if scenario is growth else NODES
    with (
        cluster(binary, nodes) as running,
        running.bench(list(range(nodes)), "--duration", "10m", *flags),
    ):
        time.sleep(10)
        scenario(running)


if __name__ == "__main__":
    main()
