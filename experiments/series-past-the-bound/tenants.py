"""Two tenants send 90% of their limit to one writer, or the second is a flood of ever new series.

PYTHONPATH=tests/known-issues python3 experiments/series-past-the-bound/tenants.py BINARY [flood]
"""

import http.client
import struct
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab import Lab

LIMIT, AT_ONCE, ROUNDS, INTERVAL = 512 << 10, 10_000, 10, 15


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number: int, body: bytes) -> bytes:
    return varint(number << 3 | 2) + varint(len(body)) + body


def write(port: int, tenant: str, first: int) -> tuple[int, int]:
    """Returns the number of refused samples, and of 503s."""
    sample = field(2, b"\x09" + struct.pack("<d", 1) + b"\x10" + varint(time.time_ns() // 10**6))
    pairs = [(b"__name__", b"m"), (b"pod", b"%09d")]
    labels = b"".join(
        field(1, field(1, key) + field(2, own % 0 if b"%" in own else own)) for key, own in pairs
    )
    head, tail = field(1, labels + sample).split(b"0" * 9)
    plain = b"".join(head + b"%09d" % pod + tail for pod in range(first, first + AT_ONCE))
    body = varint(len(plain)) + b"\xfc" + struct.pack("<I", len(plain) - 1) + plain
    headers = {
        "X-Scope-OrgID": tenant,
        "Content-Type": "application/x-protobuf",
        "Content-Encoding": "snappy",
    }
    for retries in range(100):
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        link.request("POST", "/api/v1/write", body, headers)
        reply = link.getresponse()
        if reply.status != 503:
            return int(reply.read().split()[0]) if reply.status == 400 else 0, retries
        time.sleep(0.5)
    raise TimeoutError("the writer takes nothing")


def main(lab: Lab) -> None:
    lab.start_store()
    [node] = lab.start_nodes(1, "--memory", "512MiB", "--flush-interval", "15s")
    count = LIMIT * 9 // 10 // AT_ONCE * AT_ONCE
    for number in range(ROUNDS):
        began = time.time()
        for tenant in ["first", "second"]:
            first = number * count if tenant == "second" and "flood" in sys.argv else 0
            starts = range(first, first + count, AT_ONCE)
            with ThreadPoolExecutor(6) as pool:
                replies = list(pool.map(write, [node] * count, [tenant] * count, starts))
            refused, retries = map(sum, zip(*replies, strict=True))
            print(f"{tenant}: {refused} of {count} refused, {retries} retries;", end=" ")
        stored = sum(own.stat().st_size for own in lab.folder.rglob("*") if own.is_file())
        print(f"{time.time() - began:.1f} s, {stored >> 20} MiB stored", flush=True)
        time.sleep(max(0, began + INTERVAL - time.time()))


with tempfile.TemporaryDirectory() as folder:
    lab = Lab(sys.argv[1], Path(folder))
    try:
        main(lab)
    finally:
        for port in list(lab.processes):
            lab.kill(port)
