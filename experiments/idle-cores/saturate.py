"""Where the cores of a node go while it has more queries than it can answer.

Usage: saturate.py BINARY [--nodes N] [--cores C] [--queries RATE] ...

Needs N x C CPUs for the nodes, and two or more for the store and the load. Queries rise fivefold after --calm seconds.
"""

import argparse
import collections
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

parser = argparse.ArgumentParser()
parser.add_argument("binary")
parser.add_argument("--nodes", type=int, default=2)
parser.add_argument("--cores", type=int, default=4)
parser.add_argument("--scale", default="0.1")
parser.add_argument("--queries", default="100")
parser.add_argument("--calm", type=int, default=20)
parser.add_argument("--surge", type=int, default=12)
parser.add_argument("--seed", default="1")
parser.add_argument("--port", type=int, default=12000)
parser.add_argument("--load", help="the binary of the store and the load")
parser.add_argument("--serve", default="", help="further flags")
parser.add_argument("--bench", default="", help="further flags")
parser.add_argument(
    "--during", help="a command for the surge, where {pid} and {cpus} are the first node's"
)
args = parser.parse_args()
cpus = sorted(os.sched_getaffinity(0))
nodes = {
    f"http://127.0.0.1:{args.port + 1 + n}": cpus[n * args.cores : (n + 1) * args.cores]
    for n in range(args.nodes)
}
spare = cpus[args.nodes * args.cores :]
children: list[subprocess.Popen] = []


def start(folder, on, *command):
    variables = {
        "TMPDIR": folder,
        "AWS_ENDPOINT": f"http://127.0.0.1:{args.port}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "node",
        "AWS_SECRET_ACCESS_KEY": "treering-dev-secret",
    }
    pinned = ["taskset", "-c", ",".join(map(str, on)), *command]
    quiet = subprocess.DEVNULL
    children.append(
        subprocess.Popen(pinned, env=os.environ | variables, stdout=quiet, stderr=quiet)
    )
    return children[-1]


def idle_seconds(on):
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(line[4]) / 100 for line in lines if line[0] in [f"cpu{cpu}" for cpu in on])


def read(url, pid):
    """Seconds so far: idle, of each class, and that each kind of thread has run and waited for a core."""
    seconds: dict[str, float] = collections.defaultdict(float, idle=idle_seconds(nodes[url]))
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            name = (task / "comm").read_text().strip()
            ran, waited, _ = (task / "schedstat").read_text().split()
        except OSError:
            continue
        if name in ("budget", "writes", "transfers", "log"):
            seconds[name] += int(ran) / 1e9
            seconds[f"{name}-wait"] += int(waited) / 1e9
    text = urllib.request.urlopen(f"{url}/metrics", timeout=15).read().decode()
    for name, value in re.findall(
        r'^treering_class_cpu_seconds_total{class="(\w+)".* (\S+)', text, re.MULTILINE
    ):
        seconds[name] += float(value)
    return seconds


def main(folder):
    load = args.load or args.binary
    start(
        folder,
        spare,
        load,
        "store",
        "--memory",
        "--latency",
        "20ms..200ms",
        "--listen",
        f"127.0.0.1:{args.port}",
    )
    time.sleep(0.5)
    serve = [
        "serve",
        "--store",
        "s3://treering/t",
        "--memory",
        "8GiB",
        "--cache-disk-size",
        "0",
        *args.serve.split(),
    ]
    pids = {
        url: start(folder, on, args.binary, *serve, "--listen", url[7:]).pid
        for url, on in nodes.items()
    }
    time.sleep(4)
    end = args.calm + args.surge
    flags = (
        f"bench --url {','.join(nodes)} --steps send --scale {args.scale} --seed {args.seed} --duration {end}s "
        f"--incident {args.calm}s --dashboards {args.queries} --settle 0s --json {folder}/figures.json "
        f"--phase calm=8s..{args.calm}s --phase surge={args.calm}s..{end}s {args.bench}"
    )
    bench = start(folder, spare, load, *flags.split())
    time.sleep(args.calm + 3)
    began, spare_idle = time.monotonic(), idle_seconds(spare)
    before = {url: read(url, pid) for url, pid in pids.items()}
    if args.during:
        url = next(iter(nodes))
        subprocess.run(
            args.during.format(pid=pids[url], cpus=",".join(map(str, nodes[url]))),
            shell=True,
            check=True,
        )
    time.sleep(max(0, args.surge - 3 - (time.monotonic() - began)))
    passed = time.monotonic() - began
    for url, pid in pids.items():
        after = read(url, pid)
        print(
            " ".join(
                f"{name} {(after[name] - before[url][name]) / passed:.2f}" for name in sorted(after)
            )
        )
    print(f"the load's idle cores: {(idle_seconds(spare) - spare_idle) / passed:.2f}")
    bench.wait()
    figures = json.loads(Path(folder, "figures.json").read_text())
    for phase in ("calm", "surge"):
        writes, queries = figures[f"{phase}: all writes"], figures[f"{phase}: dashboards"]
        answered = (queries["right"] or 0) + (queries["unchecked"] or 0)
        failed = queries.get("failed") or 0
        print(
            f"{phase}: writes {writes['ack_ms']}, queries {queries['ms']}, {answered} answered, {failed} failed"
        )


with tempfile.TemporaryDirectory() as folder:
    try:
        main(folder)
    finally:
        for child in children:
            child.kill()
            child.wait()
