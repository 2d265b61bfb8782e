"""Offers heavy queries at several times what fits, beside the benchmark's writes and dashboards.

The run has four phases: no heavy queries, a closed loop that finds how many fit, the overload, and
the time after it. Each gets the acknowledgments' and the dashboards' figures.

python3 heavy.py target/release/treering --cores 0-2 --bench '--scale 0.083'
"""

import argparse
import asyncio
import random
import time
from collections import Counter
from urllib.parse import urlencode, urlsplit

from rig import Cluster, cluster

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binary")
parser.add_argument("--generator", help="the binary for the benchmark, if another")
parser.add_argument("--port", type=int, default=21000)
parser.add_argument("--nodes", type=int, default=1)
parser.add_argument("--cores", default="0-2", help="for all nodes together")
parser.add_argument("--bench", required=True)
parser.add_argument("--times", type=float, default=5, help="how many times what fits is offered")
parser.add_argument("--phases", type=int, nargs=4, default=[60, 15, 40, 15], metavar="SECONDS")
args = parser.parse_args()

CLIENT_TIMEOUT_S = 30
ALL_STREAMS = '{service_name=~".+"}'
# Each has a number of its own, so that none meets a kept result or an earlier query's fate.
HEAVY = [
    ("/api/v1/query", "query", 'sum by (le) (rate({__name__=~".+_bucket",job!="N"}[1m]))'),
    ("/api/v1/query", "query", 'count(last_over_time({__name__=~".+",job!="N"}[1m]))'),
    ("/loki/api/v1/query", "query", f'sum(count_over_time({ALL_STREAMS} | logfmt | a!="N" [1m]))'),
    ("/api/metrics/query", "q", '{ name != "N" } | quantile_over_time(duration, 0.9) by (name)'),
]
Outcome = tuple[str, float]


async def ask(rig: Cluster) -> Outcome:
    (path, name, text), node = random.choice(HEAVY), urlsplit(random.choice(rig.nodes).url)
    form = urlencode({name: text.replace("N", str(random.random())), "since": "1m"})
    started = time.monotonic()
    reader, writer = await asyncio.open_connection(node.hostname, node.port)
    writer.write(f"GET {path}?{form} HTTP/1.0\r\nX-Scope-OrgID: bench\r\n\r\n".encode())
    try:
        reply = (await asyncio.wait_for(reader.read(), CLIENT_TIMEOUT_S)).decode()
        status = reply[9:12] if reply[9:12] == "200" else f"{reply[9:12]} {reply.strip()[-70:]}"
    except (TimeoutError, OSError):
        status = "no answer"
    writer.close()
    return status, time.monotonic() - started


def summarise(name: str, outcomes: list[Outcome], seconds: float) -> None:
    for status, count in Counter(status for status, _ in outcomes).most_common(4):
        times = sorted(took for own, took in outcomes if own == status)
        median, most = times[count // 2], times[-1]
        print(f"{name}: {count / seconds:.2f}/s in {median:.2f} s (most {most:.1f}): {status}")


async def closed_loop(rig: Cluster, seconds: float) -> float:
    outcomes, until = [], time.monotonic() + seconds

    async def client() -> None:
        while time.monotonic() < until:
            outcomes.append(await ask(rig))

    await asyncio.gather(*(client() for _ in range(4)))
    seconds += time.monotonic() - until
    summarise("what fits", outcomes, seconds)
    return sum(status == "200" for status, _ in outcomes) / seconds


async def offer(rig: Cluster, start: float) -> None:
    calm, closed, overload, _ = args.phases
    await asyncio.sleep(start + calm - time.time())
    rate = args.times * await closed_loop(rig, closed)
    asked, end = [], start + calm + closed + overload
    while time.time() < end:
        asked.append(asyncio.create_task(ask(rig)))
        await asyncio.sleep(min(random.expovariate(rate), max(end - time.time(), 0)))
    outcomes = await asyncio.gather(*asked)
    print(f"offered {rate:.1f}/s; the last ended {time.time() - end:.1f} s after the overload")
    summarise("overload", outcomes, overload)


with cluster(args.binary, args.port, args.nodes, args.cores) as rig:
    rig.binary, start = args.generator or args.binary, int(time.time()) + 3
    ends = [sum(args.phases[:count]) for count in range(5)]
    names = ["calm", "closed", "overload", "after"]
    phases = [f"--phase {n}={a}s..{b}s" for n, a, b in zip(names, ends, ends[1:], strict=False)]
    began = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start))
    bench = rig.bench(
        f"--start {began} --duration {ends[-1]}s --settle 0s --steps send {' '.join(phases)}"
        f" --timeline {rig.folder}/timeline.csv {args.bench}"
    )
    try:
        asyncio.run(offer(rig, start))
        shown = ("all writes", "dashboards")
        print(*(line for line in bench.stdout or [] if any(w in line for w in shown)), sep="")
    finally:
        bench.kill()
    for name, seconds in rig.totals().items():
        if "cpu_seconds" in name and seconds > 0.1:
            print(name, round(seconds, 1))
    logs = "".join(path.read_text() for path in rig.folder.glob("node-*.log"))
    print(
        "peak MiB", [node.peak_mib() for node in rig.nodes], "leases lost", logs.count("lost its")
    )
