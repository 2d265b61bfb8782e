#!/usr/bin/env python3
"""Times a cold start on pinned processes. See the README beside it."""

import argparse
import os
import re
import subprocess
import time
import urllib.request

parser = argparse.ArgumentParser()
parser.add_argument("treering")
parser.add_argument("--writers", type=int, default=2)
parser.add_argument("--gateways", type=int, default=0, help="nodes that own nothing")
parser.add_argument("--cores", type=int, default=4, help="for each node")
parser.add_argument("--rivals", type=int, default=0, help="busy loops beside each writer")
parser.add_argument("--ranges-per-writer", default="4")
parser.add_argument("--keys", default="by-name")
parser.add_argument("--port", type=int, default=12000)
arguments, bench_flags = parser.parse_known_args()

free_cores = sorted(os.sched_getaffinity(0))
started: list[subprocess.Popen] = []


def start(command: list[str], cores: list[int], **options) -> subprocess.Popen:
    pinned = ["taskset", "-c", ",".join(map(str, cores)), *command]
    started.append(subprocess.Popen(pinned, stderr=subprocess.DEVNULL, text=True, **options))
    return started[-1]


def cpu_seconds(nodes: list[subprocess.Popen]) -> float:
    ticks = 0
    for node in nodes:
        with open(f"/proc/{node.pid}/stat") as stat:
            ticks += sum(map(int, stat.read().split()[13:15]))
    return ticks / 100


def table_seconds(url: str) -> float:
    metrics = urllib.request.urlopen(f"{url}/metrics").read().decode()
    return sum(map(float, re.findall(r'treering_ack_stage\w+{stage="table"} (\S+)', metrics)))


def run() -> None:
    count = arguments.writers + arguments.gateways
    other_cores = free_cores[count * arguments.cores :]
    store = f"127.0.0.1:{arguments.port}"
    command = [arguments.treering, "store", "--memory", "--latency", "20ms..200ms"]
    start([*command, "--listen", store], other_cores, stdout=subprocess.DEVNULL)
    variables = os.environ | {
        "AWS_ENDPOINT": f"http://{store}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "treering-dev-secret",
        "TREERING_KEYS": arguments.keys,
        "TREERING_RANGES_PER_WRITER": arguments.ranges_per_writer,
    }
    time.sleep(0.3)
    nodes = []
    urls = []
    for number in range(count):
        cores = free_cores[number * arguments.cores :][: arguments.cores]
        is_writer = number < arguments.writers
        listen = f"127.0.0.1:{arguments.port + 1 + number}"
        command = [arguments.treering, "serve", "--store", "s3://treering/t", "--listen", listen]
        command += ["--memory", "12GiB", *([] if is_writer else ["--roles", "gateway"])]
        nodes.append(start(command, cores, env=variables))
        if not is_writer or not arguments.gateways:
            urls.append(f"http://{listen}")
        for _ in range(arguments.rivals if is_writer else 0):
            start(["sh", "-c", "while :; do :; done"], cores)
    time.sleep(6)
    command = [arguments.treering, "bench", "--url", ",".join(urls), "--steps", "send"]
    bench = start([*command, "--settle", "0s", *bench_flags], other_cores, stdout=subprocess.PIPE)
    acks = re.findall(r"samples +ack_ms \((.*?)\)", bench.communicate()[0])
    writers = cpu_seconds(nodes[: arguments.writers])
    gateways = cpu_seconds(nodes[arguments.writers :])
    table = sum(map(table_seconds, urls))
    print(f"{acks} ms; CPU {writers:.0f} + {gateways:.0f} s; in table {table:.0f} s")


try:
    run()
finally:
    for process in started:
        process.kill()
        process.wait()
