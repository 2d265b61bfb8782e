"""Stores one hot metric name in two past epochs, and asks each binary about it in little memory.

python3 hot_name.py target/release/treering path/to/an/older/treering --series 3000000
"""

import argparse
import json
import os
import signal
import struct
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import urlencode

from rig import Node, cluster, fetch

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binaries", nargs="+", help="the first one stores the data")
parser.add_argument("--port", type=int, default=21000)
parser.add_argument("--series", type=int, default=3_000_000)
parser.add_argument("--memory", nargs="+", default=["1GiB", "16GiB"])
args = parser.parse_args()

BLOCK_SERIES, BLOCKS_A_REQUEST, SAMPLES = 1000, 20, 4
CUTOVER = int(time.time()) // 3600 * 3600 - 7200
LAST = CUTOVER + 15 * SAMPLES
BLOCKS = args.series // BLOCK_SERIES


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number: int, content: bytes) -> bytes:
    return bytes([number << 3 | 2]) + varint(len(content)) + content


def label(name: str, value: str) -> bytes:
    return field(1, field(1, name.encode()) + field(2, value.encode()))


def block(number: int, start: int) -> bytes:
    """Forty pods' histograms, as remote write has them."""
    times = [varint(1000 * (start + 15 * tick)) for tick in range(SAMPLES)]
    samples = b"".join(
        field(2, b"\x09" + struct.pack("<d", t) + b"\x10" + times[t]) for t in range(SAMPLES)
    )
    head = label("__name__", "request_duration_seconds_bucket") + label("block", str(number))
    head += label("cluster", f"production-{number % 40}") + label("job", f"service-{number}")
    bounds = [label("le", str(2**power / 1000)) for power in range(25)]
    pods = [label("pod", f"service-{number}-{hash((number, pod)):x}") for pod in range(40)]
    return b"".join(field(1, head + le + pod + samples) for pod in pods for le in bounds)


def send(url: str, plain: bytes) -> None:
    # Snappy, as one literal.
    body = varint(len(plain)) + b"\xfc" + struct.pack("<I", len(plain) - 1) + plain
    headers = {
        "X-Scope-OrgID": "bench",
        "Content-Type": "application/x-protobuf",
        "Content-Encoding": "snappy",
    }
    while True:
        try:
            urllib.request.urlopen(urllib.request.Request(f"{url}/api/v1/write", body, headers))
            return
        except HTTPError as error:
            assert error.code == 503, error.read()
            time.sleep(0.5)


def ask(node: Node, path: str, parameters: dict[str, object]) -> tuple[int, bytes]:
    headers = {"X-Scope-OrgID": "bench", "Cache-Control": "no-store"}
    request = urllib.request.Request(
        f"{node.url}/api/v1/{path}", urlencode(parameters).encode(), headers
    )
    try:
        return 200, urllib.request.urlopen(request).read()
    except HTTPError as error:
        return error.code, error.read()


@contextmanager
def restarted(node: Node, binary: str, memory: str) -> Iterator[Node]:
    env = {**os.environ, **node.env, "TREERING_MEMORY": memory}
    process = subprocess.Popen([binary, *node.argv[1:]], env=env, stderr=subprocess.DEVNULL)
    try:
        while process.poll() is None:
            with suppress(OSError):
                if ask(node, "query", {"query": "none", "time": LAST})[0] == 200:
                    break
            time.sleep(0.2)
        yield replace(node, pid=process.pid)
    finally:
        process.terminate()
        process.wait()


def aggregate(node: Node) -> None:
    for text in ["count({})", "count(sum by (le, cluster) (rate({}[5m])))"] * 2:
        query = text.format("request_duration_seconds_bucket")
        cpu, started = node.cpu_seconds(), time.monotonic()
        status, body = ask(node, "query", {"query": query, "time": LAST})
        cost = f"{time.monotonic() - started:.1f} s, CPU {node.cpu_seconds() - cpu:.1f} s"
        print(f"  {text}: {status} in {cost}, peak {node.peak_mib()} MiB: {body[-50:]!r}")


def largest_answer(node: Node, path: str, name: str, times: dict[str, int]) -> None:
    fits, fails, status = 0, min(BLOCKS, 2048), 0
    while fails - fits > max(1, fits // 32):
        blocks = (fits + fails) // 2
        selector = (
            f'request_duration_seconds_bucket{{block=~"{"|".join(map(str, range(blocks)))}"}}'
        )
        time.sleep(1)
        if (got := ask(node, path, {name: selector, **times})[0]) == 200:
            fits = blocks
        else:
            fails, status = blocks, got
    print(f"  {path}: {fits * BLOCK_SERIES} series fit, then {status}, peak {node.peak_mib()} MiB")


starts = [datetime.fromtimestamp(CUTOVER + 3600 * n, UTC) for n in (-1, 0, 1)]
history = ",".join(f"{start:%FT%TZ}=4" for start in starts)
os.environ.update(TREERING_MEMORY="32GiB", TREERING_QUIET_AFTER="10s", TREERING_CORES="8")
with cluster(args.binaries[0], args.port, 1, dev_flags=f"--history {history}") as rig:
    first = rig.nodes[0]
    # The second epoch meets the series in another order.
    for start, direction in [(CUTOVER - 15 * SAMPLES, 1), (CUTOVER, -1)]:
        order = range(BLOCKS)[::direction]
        for at in range(0, BLOCKS, BLOCKS_A_REQUEST):
            send(first.url, b"".join(block(n, start) for n in order[at : at + BLOCKS_A_REQUEST]))
    while any(
        database["state"].lower() != "dormant"
        for epoch in json.loads(fetch(f"{first.url}/admin/status"))["epochs"][:2]
        for database in epoch["databases"]
    ):
        time.sleep(1)
    os.kill(first.pid, signal.SIGTERM)
    time.sleep(10)
    for binary in args.binaries:
        for memory in args.memory:
            print(Path(binary).name, memory, flush=True)
            with restarted(first, binary, memory) as node:
                aggregate(node)
        with restarted(first, binary, args.memory[0]) as node:
            largest_answer(node, "query", "query", {"time": LAST})
            largest_answer(node, "series", "match[]", {"start": CUTOVER, "end": LAST})
            steps = {"start": LAST, "end": LAST + 239, "step": 1}
            largest_answer(node, "query_range", "query", steps)
