#!/usr/bin/env python3
"""What 390 days of 30 counters cost to graph, from one sender and from HA pairs, on a node of 4 GiB.

Usage: pairs.py BINARY FOLDER PORT. It fills the folder with a bucket unless it has one.
"""

import hashlib
import os
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from one_node import node

SERIES, DAYS, DAY = 30, 390, 86400
FLAGS = [
    "--retention",
    "400d",
    "--memory",
    "4GiB",
    "--flush-interval",
    "10s",
    "--quiet-after",
    "10s",
]
# Each metric's replicas, and the days between rolling restarts of them.
SENDERS = {
    "single_total": ([None], 0),
    "pair_total": (["a", "b"], 0),
    "restarted_total": (["a", "b"], 30),
}


def varint(number):
    out = b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def field(tag, data):
    return bytes([tag]) + varint(len(data)) + data


def send(server, start, day):
    for metric, (replicas, days_between) in SENDERS.items():
        for rank, replica in enumerate(replicas):
            times = range(start + day * DAY + 1 + 15 * rank, start + (day + 1) * DAY, 30)
            if days_between and day % days_between == 7:
                down = range(1200 + 10 * rank, 1204 + 10 * rank)
                times = [second for scrape, second in enumerate(times) if scrape not in down]
            values = ((second, second - start + second * 7919 % 11) for second in times)
            samples = b"".join(
                field(
                    0x12,
                    b"\x09"
                    + struct.pack("<d", value)
                    + b"\x10"
                    + varint(second * 1000 + value % 3),
                )
                for second, value in values
            )
            plain = b""
            for route in range(SERIES):
                labels = [
                    ("__name__", metric),
                    ("prometheus_replica", replica),
                    ("route", f"r{route}"),
                ]
                names = [
                    field(0x0A, field(0x0A, k.encode()) + field(0x12, v.encode()))
                    for k, v in labels
                    if v
                ]
                plain += field(0x0A, b"".join(names) + samples)
            body = varint(len(plain)) + b"\xfc" + struct.pack("<I", len(plain) - 1) + plain
            headers = {"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy"}
            while (status := server.call("/api/v1/write", body=body, headers=headers)[0]) in (
                429,
                503,
            ):
                time.sleep(0.5)
            assert status == 204, status


def main():
    binary = sys.argv[1]
    folder = sys.argv[2]
    port = int(sys.argv[3])
    end = int(time.time()) // DAY * DAY
    start = end - DAYS * DAY
    if not os.path.exists(folder):
        with node(binary, folder, port, "0ms", *FLAGS) as server, ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda day: send(server, start, day), range(DAYS)))
            server.wait_until_idle(25)
    with node(binary, folder, port, "20ms..200ms", *FLAGS) as server:
        server.wait_until_idle(3)
        for text, step in [
            ("sum(rate(%s[1d]))", DAY),
            ("sum(%s)", 6 * 3600),
            ("sum(rate(%s[1000m]))", 60000),
        ]:
            for metric in SENDERS:
                params = {"query": text % metric, "start": start + DAY, "end": end, "step": step}
                body = server.measure(text % metric, "/api/v1/query_range", params)
                print(
                    "   ",
                    hashlib.sha256(body).hexdigest()[:8],
                    body[:100] if b"error" in body else "",
                    flush=True,
                )


if __name__ == "__main__":
    main()
