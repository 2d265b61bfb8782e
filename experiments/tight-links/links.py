"""Runs a cluster and its senders in network namespaces with slow links, and prints a timeline.

Needs root. Every interface is inside a namespace that this makes, and removes at the end.

python3 links.py target/release/treering --nodes 12 --leave 9 --at 90 --bench '--scale 0.15'
python3 links.py target/release/treering --sender-mbit 120 --outage 10 --at 20 --bench '--scale 0.1'
"""

import argparse
import csv
import os
import re
import signal
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from threading import Thread

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binary")
parser.add_argument("--generator", help="the binary for the store and senders, if another")
parser.add_argument("--name", default="tight", help="starts each namespace's name")
parser.add_argument("--out", type=Path, default=Path("target/tight-links"))
parser.add_argument("--nodes", type=int, default=3)
parser.add_argument("--node-mbit", type=int, default=176, help="each way")
parser.add_argument("--sender-mbit", type=int, default=4000)
parser.add_argument("--serve", default="--cores 4 --memory 4GiB")
parser.add_argument("--pin", default="", help="a command to run nodes under, such as taskset")
parser.add_argument("--bench", required=True)
parser.add_argument("--at", type=int, default=20, help="when the event comes, in seconds")
parser.add_argument("--leave", type=int, default=0, help="so many nodes get SIGTERM")
parser.add_argument("--outage", type=int, default=0, help="the store is out for so many seconds")
parser.add_argument("--watch", type=int, default=60, help="seconds of load after the event")
args = parser.parse_args()

PORT, STORE, SENDERS, FIRST_NODE = 26000, 1, 2, 10
ENV = os.environ | {
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "treering-dev-secret",
    "AWS_ENDPOINT": f"http://192.0.2.{STORE}:{PORT}",
    "AWS_REGION": "us-east-1",
    "NO_COLOR": "1",
}
generator, switch = args.generator or args.binary, f"{args.name}-switch"
cleanup = ExitStack()
# By second, the bytes that the first node has received and sent.
carried: dict[int, tuple[int, int]] = {}


def run(command: str) -> None:
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def add_namespace(name: str) -> None:
    run(f"ip netns add {name}")
    cleanup.callback(run, f"ip netns del {name}")
    run(f"ip -n {name} link set lo up")


def add_host(host: int, mbit: int) -> None:
    name = f"{args.name}-{host}"
    add_namespace(name)
    run(f"ip -n {switch} link add p{host} type veth peer name eth0 netns {name}")
    run(f"ip -n {switch} link set p{host} master bridge0 up")
    run(f"ip -n {name} addr add 192.0.2.{host}/24 dev eth0")
    run(f"ip -n {name} link set eth0 up")
    for space, device in [(name, "eth0"), (switch, f"p{host}")]:
        run(
            f"tc -n {space} qdisc add dev {device} root tbf rate {mbit}mbit burst 256k latency 50ms"
        )


def start(host: int, log: str, command: str) -> subprocess.Popen[bytes]:
    words = f"ip netns exec {args.name}-{host} {command}".split()
    with (args.out / f"{log}.log").open("w") as out:
        process = subprocess.Popen(words, env=ENV, stdout=out, stderr=out)
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    return process


def watch_link(pid: int) -> None:
    with suppress(OSError):
        while True:
            fields = Path(f"/proc/{pid}/net/dev").read_text().split("eth0:")[1].split()
            carried[int(time.time())] = int(fields[0]), int(fields[8])
            time.sleep(1 - time.time() % 1)


def report(event_s: float) -> None:
    rows = [
        {name: float(value) for name, value in row.items()}
        for row in csv.DictReader((args.out / "timeline.csv").open())
    ]
    print(
        "second  records/s  sent MB/s  retries/s  p99 ms  behind s  dashboard ms, failed  in, out"
    )
    rows = [row for row in rows if row["unix_s"] >= event_s - 10]
    for first in range(0, len(rows), 5):
        span = rows[first : first + 5]
        total = {name: sum(row[name] for row in span) for name in span[0]}
        most = {name: max(row[name] for row in span) for name in span[0]}
        records = (total["samples"] + total["lines"] + total["spans"]) / len(span)
        ends = [carried.get(int(span[0]["unix_s"]) + after, (0, 0)) for after in (0, len(span))]
        link = "".join(
            f"{max(b - a, 0) / len(span) / 1e6:5.0f}" for a, b in zip(*ends, strict=True)
        )
        print(
            f"{span[0]['unix_s'] - event_s:6.0f} {records:10.0f}"
            f" {total['sent_bytes'] / len(span) / 1e6:10.1f} {total['retries'] / len(span):10.0f}"
            f" {most['ack_p99_ms']:7.0f} {most['behind_s']:9.1f}"
            f" {most['dashboard_p99_ms']:9.0f} {total['dashboards_failed']:4.0f}     {link}"
        )
    logs = "".join(path.read_text() for path in args.out.glob("node-*.log"))
    for text in ["is_direct=true", "is_direct=false", "a handoff failed", "lost its leases"]:
        print(f"{text}: {logs.count(text)}")
    print(
        "longest direct opening, ms:",
        max(map(int, re.findall(r"true took_ms=(\d+)", logs)), default=0),
    )
    print("retries:", sum(row["retries"] for row in rows))


with cleanup:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    args.out.mkdir(parents=True, exist_ok=True)
    add_namespace(switch)
    run(f"ip -n {switch} link add bridge0 up type bridge")
    hosts = range(FIRST_NODE, FIRST_NODE + args.nodes)
    add_host(STORE, 20_000)
    add_host(SENDERS, args.sender_mbit)
    for host in hosts:
        add_host(host, args.node_mbit)
    listen = f"--listen 192.0.2.{STORE}:{PORT}"
    start(STORE, "store", f"{generator} store {listen} --memory --latency 20ms..200ms")
    time.sleep(1)
    bucket = "--store s3://treering/t --allow-anonymous"
    serve = f"{args.pin} {args.binary} serve {bucket} {args.serve}"
    nodes = [start(h, f"node-{h}", f"{serve} --listen 192.0.2.{h}:{PORT}") for h in hosts]
    time.sleep(9)
    Thread(target=watch_link, args=[nodes[0].pid], daemon=True).start()
    urls = " ".join(f"--url http://192.0.2.{host}:{PORT}" for host in hosts)
    flags = f"--duration {args.at + args.watch}s --settle 0s --timeline {args.out}/timeline.csv"
    bench = start(SENDERS, "bench", f"{generator} bench {urls} {flags} {args.bench}")
    time.sleep(args.at)
    event_s, leavers = time.time(), nodes[args.nodes - args.leave :]
    for node in leavers:
        node.send_signal(signal.SIGTERM)
    if args.outage:
        curl = f"ip netns exec {args.name}-{STORE} curl -s {ENV['AWS_ENDPOINT']}/_faults -X"
        run(f'{curl} PUT -d {{"rules":[{{"fault":"slow_down"}}]}}')
        time.sleep(args.outage)
        run(f"{curl} DELETE")
    for node in leavers:
        node.wait()
    print(f"the event took {time.time() - event_s:.1f} s; the benchmark's exit code:", bench.wait())
    report(event_s)
