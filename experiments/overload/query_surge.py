"""Offers two nodes more queries than they can answer for a while, and then fewer.

python3 query_surge.py target/release/treering --phases 0.5:3,2:20,0.5:15

Each node has one core. A phase is a multiple of the capacity, which is measured first, and its
seconds. Clients act as the benchmark's do: they wait 10 s, and then try once at the other node.
"""

import argparse
import asyncio
import collections
import json
import random
import subprocess
import time
import urllib.parse
import urllib.request
from dataclasses import dataclass

from rig import Cluster, cluster

SERVICES = 16
LINES = 4000
CLIENT_TIMEOUT_S = 10


@dataclass
class Outcome:
    began: float
    took: float
    # "200" for a right answer.
    status: str


def fill(url: str) -> None:
    now = time.time_ns()
    for service in range(SERVICES):
        values = [
            [str(now - 1000 * line), f"user=u{line} took={line % 97}"] for line in range(LINES)
        ]
        stream = {"stream": {"service_name": f"s{service}"}, "values": values}
        body = json.dumps({"streams": [stream]}).encode()
        headers = {"Content-Type": "application/json"}
        urllib.request.urlopen(urllib.request.Request(f"{url}/loki/api/v1/push", body, headers))


async def attempt(url: str) -> str:
    text = 'sum(count_over_time({service_name=~".+"} | logfmt | took < 1000 [1h]))'
    text = text.replace("1000", str(random.randrange(100, 10**9)))
    path = "/loki/api/v1/query?" + urllib.parse.urlencode({"query": text})
    address = urllib.parse.urlsplit(url)
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    try:
        writer.write(f"GET {path} HTTP/1.0\r\ncache-control: no-store\r\n\r\n".encode())
        reply = (await asyncio.wait_for(reader.read(), CLIENT_TIMEOUT_S)).decode()
    except TimeoutError:
        return "timeout"
    finally:
        writer.close()
    status = reply.split()[1]
    assert status != "200" or f'"{SERVICES * LINES}"' in reply, reply
    return status


async def query(urls: list[str]) -> Outcome:
    began = time.monotonic()
    for url in random.sample(urls, 2):
        status = await attempt(url)
        if status == "200":
            break
    return Outcome(began, time.monotonic() - began, status)


async def measure_capacity(urls: list[str]) -> float:
    seconds = 4
    until = time.monotonic() + seconds

    async def client() -> int:
        answers = 0
        while await query(urls) and time.monotonic() < until:
            answers += 1
        return answers

    return sum(await asyncio.gather(*(client() for _ in range(24)))) / seconds


def summary(outcomes: list[Outcome]) -> str:
    failures = collections.Counter(one.status for one in outcomes if one.status != "200")
    times = sorted(one.took for one in outcomes if one.status == "200") or [0.0]
    in_time = sum(took <= 1 for took in times)
    return (
        f"{len(outcomes)} asked, {in_time} answered within 1 s, failed {dict(failures)}, "
        f"answers' p50 {times[len(times) // 2]:.2f} s, p99 {times[len(times) * 99 // 100]:.2f} s"
    )


async def run(rig: Cluster, phases: list[tuple[float, float]]) -> None:
    urls = [node.url for node in rig.nodes]
    await measure_capacity(urls)
    capacity = await measure_capacity(urls)
    print(f"capacity {capacity:.0f} a second")
    asked = []
    due = time.monotonic()
    for load, seconds in phases:
        tasks = []
        until = due + seconds
        while due < until:
            await asyncio.sleep(due - time.monotonic())
            tasks.append(asyncio.create_task(query(urls)))
            due += random.expovariate(load * capacity)
        asked.append(tasks)
    for (load, seconds), tasks in zip(phases, asked, strict=True):
        print(f"{load:g} for {seconds:g} s:", summary(await asyncio.gather(*tasks)))
    cpu = {name: value for name, value in rig.totals().items() if "query_cpu_seconds_sum" in name}
    wasted = sum(value for name, value in cpu.items() if "answered" not in name)
    print(f"{wasted / sum(cpu.values()):.1%} of the queries' CPU was wasted")


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binary")
parser.add_argument("--port", type=int, default=21000)
parser.add_argument("--cores", default="0,1", help="one for each node")
parser.add_argument("--phases", default="0.5:3,2:20,0.5:15")
args = parser.parse_args()

with cluster(args.binary, args.port, 2) as rig:
    for node, core in zip(rig.nodes, args.cores.split(","), strict=True):
        pin = ["taskset", "-apc", core, str(node.pid)]
        subprocess.run(pin, stdout=subprocess.DEVNULL, check=True)
    time.sleep(5)
    fill(rig.nodes[0].url)
    pairs = (phase.split(":") for phase in args.phases.split(","))
    asyncio.run(run(rig, [(float(load), float(seconds)) for load, seconds in pairs]))
