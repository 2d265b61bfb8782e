"""Loads that take a machine's cores or memory for minutes, which is why CI runs nothing here."""

import base64
import json
import os
import random
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lab import Lab, call, until_ok
from senders import now_ms, series, snappy, streams

PUSH = "/loki/api/v1/push"


def noise(service: str, kib: int, parts: int = 1) -> dict[str, object]:
    """A push of lines that do not compress, of so many services whose names begin alike."""
    nanos = time.time_ns()
    texts = (base64.b64encode(os.urandom(750)).decode() for _ in range(kib))
    return streams(
        ({"service_name": f"{service}-{n % parts}"}, nanos + n, text)
        for n, text in enumerate(texts)
    )


def repeat_for(seconds: float, senders: int, send: Callable[[], object]) -> None:
    deadline = time.monotonic() + seconds

    def keep_sending(_: int) -> None:
        while time.monotonic() < deadline:
            send()

    with ThreadPoolExecutor(senders) as pool:
        list(pool.map(keep_sending, range(senders)))


def judge_idle_node(node: int, kib: int) -> tuple[bool, str]:
    """Whether it takes writes of this size, once it has had time to flush."""
    time.sleep(25)
    statuses = [call(node, PUSH, noise(f"new-{random.random()}", kib))[0] for _ in range(10)]
    return statuses.count(204) == 10, f"an idle node took {statuses.count(204)} of 10 writes"


def waits_of(seconds: float, senders: int, send: Callable[[], tuple[int, str]]) -> list[float]:
    """Of writes that are sent in turn, in rising order. One that fails waits for ever."""
    waits = []

    def timed() -> None:
        began = time.monotonic()
        is_stored = send()[0] == 204
        waits.append(time.monotonic() - began if is_stored else float("inf"))

    repeat_for(seconds, senders, timed)
    return sorted(waits)


def write_to_all_ranges(node: int) -> tuple[int, str]:
    all_series = (series({"__name__": f"m{n}"}, [(now_ms(), 1)]) for n in range(100))
    return call(node, "/api/v1/write", snappy(b"".join(all_series)))


def store_stats(port: int) -> Any:
    return json.loads(until_ok(port, "/_stats"))


def start_bench(lab: Lab, nodes: list[int], flags: str) -> subprocess.Popen[bytes]:
    """It ends with the lab."""
    urls = ",".join(f"http://127.0.0.1:{node}" for node in nodes)
    command = [lab.binary, "bench", f"--url={urls}", "--steps=send", *flags.split()]
    bench = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    lab.processes[0] = bench
    return bench
