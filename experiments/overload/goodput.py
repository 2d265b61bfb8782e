#!/usr/bin/env python3
"""What nodes on one core store, and how soon, while one tenant offers far too much.

    goodput.py BINARY NODES CAPACITY MULTIPLE [bench flags]

CAPACITY is the share of Larkspur that the core just sustains. One tenant sends 40% of it
throughout, and another adds the rest for 40 s. The store and the senders have the other cores.
"""

import csv
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/known-issues"))
from lab import Lab, call

LARKSPUR = {"samples": 3e6, "lines": 250e3, "spans": 400e3}
BEFORE, SURGE, AFTER, SKIPPED = 15, 40, 10, 10


def figures(nodes: list[int]) -> Counter[str]:
    found: Counter[str] = Counter()
    pattern = r"^treering_((?:class_cpu|writer_overloads|takeovers|ack_stage)\S*) (\S+)"
    for node in nodes:
        for name, value in re.findall(pattern, call(node, "/metrics")[1], re.MULTILINE):
            found[re.sub(r'^.*?="|".*', "", name)] += round(float(value))
    return found


def measure(lab: Lab, count: int, capacity: float, multiple: float, flags: list[str]) -> None:
    first, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    lab.start_store()
    lab.init(4 * count)
    os.sched_setaffinity(0, [first])
    nodes = lab.start_nodes(count, "--cores=1", f"--memory={max(4096 // count, 320)}MiB")
    os.sched_setaffinity(0, others)
    time.sleep(5)

    def send(tenant: str, share: float, seconds: int, *more: str) -> subprocess.Popen[bytes]:
        command = [lab.binary, "bench", *(f"--url=http://127.0.0.1:{node}" for node in nodes)]
        command += [f"--scale={share * capacity}", f"--duration={seconds}s", "--dashboards=0"]
        command += ["--steps=send", "--settle=0s", f"--header=X-Scope-OrgID: {tenant}"]
        command += [f"--timeline={tenant}.csv", f"--json={tenant}.json", f"--pid={os.getpid()}"]
        quiet = subprocess.DEVNULL
        return subprocess.Popen([*command, *more], cwd=lab.folder, stdout=quiet, stderr=quiet)

    ends = BEFORE + SURGE
    phases = [f"--phase=surge={BEFORE}s..{ends}s", f"--phase=after={ends + 3}s..{ends + AFTER}s"]
    with send("steady", 0.4, ends + AFTER, *phases, *flags):
        time.sleep(BEFORE)
        with send("surge", multiple - 0.4, 10 * SURGE, "--record=surge.jsonl", *flags) as surge:
            time.sleep(SKIPPED)
            before, began = figures(nodes), int(time.time())
            time.sleep(SURGE - SKIPPED)
            used, seconds = figures(nodes) - before, range(began, int(time.time()) - 2)
            surge.kill()
    stored: Counter[str] = Counter()
    for row in csv.DictReader((lab.folder / "steady.csv").read_text().splitlines()):
        if int(row["unix_s"]) in seconds:
            stored.update({unit: int(float(row[unit])) for unit in LARKSPUR})
    for line in (lab.folder / "surge.jsonl").read_text().splitlines()[:-1]:
        second, found = json.loads(line).get("second", (0, {}))
        for unit, signal in zip(LARKSPUR, ["metrics", "logs", "traces"], strict=True):
            flow = found.get("flows", {}).get(signal, {}) if second in seconds else {}
            stored[unit] += flow.get("acknowledged", 0)
    shares = {it: n / len(seconds) / LARKSPUR[it] / capacity for it, n in stored.items()}
    print(f"goodput {sum(shares.values()) / 3:.0%}:", *(f"{k} {v:.0%}" for k, v in shares.items()))
    for name, result in json.loads((lab.folder / "steady.json").read_text()).items():
        if name in ("surge: all writes", "after: all writes"):
            print(f"  steady, {name}: {result['ack_ms']}, {result['retries']} retries")
    print(" ", dict(used))


def main() -> None:
    binary, count, capacity, multiple, *flags = sys.argv[1:]
    with tempfile.TemporaryDirectory(prefix="treering-") as folder:
        lab = Lab(str(Path(binary).resolve()), Path(folder))
        try:
            measure(lab, int(count), float(capacity), float(multiple), flags)
        finally:
            for port in list(lab.processes):
                lab.kill(port)


main()
