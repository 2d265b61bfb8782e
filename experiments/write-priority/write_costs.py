"""What writes cost and wait for in a local cluster, by thread, call and stage.

    write_costs.py BINARY PORT NODES GATEWAYS RANGES [bench flags]

Only the first GATEWAYS nodes are sent requests. With one of them and `--scale 0.0625`, it has a
gateway's true share of the incident's peak. NODE_CPUS gives each node its CPUs, as in `0-3;4-7`,
and its entries are used in turn.
"""

import json
import os
import subprocess
import sys
import time
from collections import Counter
from itertools import cycle
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "overload"))
from departures import history, total
from rig import Cluster, cluster

WARM_SECONDS = int(os.environ.get("WARM_SECONDS", "20"))
MEASURED_SECONDS = int(os.environ.get("MEASURED_SECONDS", "15"))


def thread_totals(running: Cluster) -> Counter[str]:
    """Nanoseconds on a core and waiting for one, and switches, by the name of the thread."""
    totals: Counter[str] = Counter()
    for node in running.nodes:
        for task in Path(f"/proc/{node.pid}/task").iterdir():
            name = (task / "comm").read_text().strip()
            figures = map(int, (task / "schedstat").read_text().split())
            for kind, figure in zip(("ran", "waited", "switches"), figures):
                totals[f"{kind}:{name}"] += figure
    return totals


def report(threads: Counter[str], used: dict[str, float]) -> None:
    def cores(key: str) -> str:
        return f"{threads[key] / 1e9 / MEASURED_SECONDS:.2f}"

    def rate(name: str) -> float:
        return total(used, name) / MEASURED_SECONDS

    acks = total(used, "acks_total")
    stages = {
        key.split('"')[1]: round(1000 * seconds / acks)
        for key, seconds in used.items()
        if key.startswith("treering_ack_stage_seconds_total")
    }
    calls = {
        key.split('"')[1]: round(count / MEASURED_SECONDS)
        for key, count in used.items()
        if key.startswith("treering_peer_calls_total") and count > 20 * MEASURED_SECONDS
    }
    answered = total(used, 'query_cpu_seconds_count{outcome="answered"}') / MEASURED_SECONDS
    sent = rate('peer_sent_bytes_total{channel="writes"}')
    print(
        f"{rate('records_total'):.0f} records and {rate('acks_total'):.0f} requests a second, "
        f"{100 * total(used, 'late_acks_total') / acks:.1f}% late, {answered:.0f} queries. "
        f"writes: {threads['ran:writes'] / total(used, 'records_total'):.0f} ns a record, "
        f"{threads['switches:writes'] / MEASURED_SECONDS:.0f} switches a second, "
        f"ran {cores('ran:writes')}, waited {cores('waited:writes')}. "
        f"log: {cores('ran:log')}. budget: {cores('ran:budget')}. "
        f"all: {used['cpu'] / MEASURED_SECONDS:.2f}. "
        f"MB/s: {sent / 1e6:.2f} to owners, {rate('log_bytes_total') / 1e6:.2f} logged.\n"
        f"    mean ms: {sum(stages.values())} {stages}\n    calls: {calls}",
        flush=True,
    )


def main() -> None:
    binary, port, nodes, gateways, ranges, *flags = sys.argv[1:]
    quiet = subprocess.DEVNULL
    with cluster(binary, int(port), int(nodes), dev_flags=history(int(ranges))) as running:
        for node, cpus in zip(running.nodes, cycle(os.environ.get("NODE_CPUS", "").split(";"))):
            if cpus:
                subprocess.run(["taskset", "-apc", cpus, str(node.pid)], stdout=quiet, check=True)
        time.sleep(3)
        duration = WARM_SECONDS + MEASURED_SECONDS + 2
        figures_path = running.folder / "figures.json"
        command = [binary, "bench", "--steps", "send", "--duration", f"{duration}s", *flags]
        command += [f"--url={node.url}" for node in running.nodes[: int(gateways)]]
        command += ["--settle", "0s", "--give-up", "20s", "--json", str(figures_path)]
        command += ["--phase", f"measured={WARM_SECONDS}s..{WARM_SECONDS + MEASURED_SECONDS}s"]
        with subprocess.Popen(command, stdout=quiet, stderr=quiet):
            time.sleep(WARM_SECONDS)
            before = running.totals()
            threads_before = thread_totals(running)
            print(",".join(str(node.pid) for node in running.nodes), file=sys.stderr, flush=True)
            time.sleep(MEASURED_SECONDS)
            threads = thread_totals(running) - threads_before
            after = running.totals()
        figures = json.loads(figures_path.read_text())
    print("acks", figures["measured: all writes"]["ack_ms"], end=". ")
    if dashboards := figures.get("measured: dashboards"):
        print("queries", dashboards["ms"], dashboards.get("failed", 0), "failed", end=". ")
    report(threads, {name: value - before.get(name, 0) for name, value in after.items()})


if __name__ == "__main__":
    main()
