"""Checks a build against the binaries of earlier releases.

Usage: python3 tests/upgrades.py NEW OLD...

The bucket of each OLD, killed under load, must open whole. The last OLD is the latest release:
its backup must also restore, and a rolling upgrade from it must be exact. It takes a few minutes.
"""

import contextlib
import itertools
import json
import signal
import struct
import sys
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "known-issues"))
from lab import STORE_URL, Lab, new_lab, until_ok

FLAGS = ("--flush-interval", "5s")
START = int(time.time()) - 3600
# 0.2.1 did not keep a delta's source, so its deltas count again when they are resent.
KINDS = ["samples", "fine", "coarse", "keyed", "spans"]
ALL_KINDS = [*KINDS, "deltas"]


def remote_write(number: int) -> bytes:
    def field(tag: int, value: bytes) -> bytes:
        return bytes([tag << 3 | 2, len(value)]) + value

    millis = START * 1000 + number
    varint = bytes(millis >> 7 * at & 127 | (at < 5) << 7 for at in range(6))
    sample = b"\x09" + struct.pack("<d", number) + b"\x10" + varint
    plain = field(1, field(1, field(1, b"__name__") + field(2, b"samples")) + field(2, sample))
    # This is Snappy's block of one literal.
    return bytes([len(plain), len(plain) - 1 << 2]) + plain


def request(kind: str, number: int) -> tuple[str, bytes, dict[str, str]]:
    """The path, body and headers that write the record with this number."""
    if kind == "samples":
        headers = {"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy"}
        return "/api/v1/write", remote_write(number), headers
    headers = {"Content-Type": "application/json"}
    # Two deltas share each millisecond, so that one has to move.
    nanos = str(START * 10**9 + number * 500_000 + 7)
    service = {"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}}]}
    body: object
    if kind == "deltas":
        points = [{"timeUnixNano": nanos, "asInt": number}]
        metric = {"name": kind, "sum": {"aggregationTemporality": 1, "dataPoints": points}}
        path = "/v1/metrics"
        body = {"resourceMetrics": [{"resource": service, "scopeMetrics": [{"metrics": [metric]}]}]}
    elif kind == "spans":
        span = {"traceId": f"{number:032x}", "spanId": f"{number:016x}", "name": "work"}
        span |= {"startTimeUnixNano": nanos, "endTimeUnixNano": nanos}
        path = "/v1/traces"
        body = {"resourceSpans": [{"resource": service, "scopeSpans": [{"spans": [span]}]}]}
    else:
        headers |= {"Idempotency-Key": str(number)} if kind == "keyed" else {}
        line = [nanos if kind == "fine" else str((START + number // 10) * 10**9), str(number)]
        path = "/loki/api/v1/push"
        body = {"streams": [{"stream": {"app": kind}, "values": [line]}]}
    return path, json.dumps(body).encode(), headers


def stored(port: int, kind: str) -> list[int]:
    """The number of each record that a query returns."""

    def ask(path: str, **params: object) -> str:
        return until_ok(port, path, start=START - 1, end=START + 3000, limit=5000, **params)

    if kind == "spans":
        traces = json.loads(ask("/api/search", q="{}")).get("traces", [])
        return [int(own["traceID"], 16) for own in traces for _ in own["spanSets"][0]["spans"]]
    if kind in ("samples", "deltas"):
        reply = ask("/api/v1/query", query=f"{kind}[2h]")
    else:
        reply = ask("/loki/api/v1/query_range", query=f'{{app="{kind}"}}')
    return [int(text) for own in json.loads(reply)["data"]["result"] for _, text in own["values"]]


class Load:
    """Numbered records of each kind, sent through whichever nodes are in `ports`."""

    def __init__(self, ports: list[int], kinds: list[str]):
        self.ports, self.stop = ports, threading.Event()
        self.sent, self.acknowledged = dict.fromkeys(kinds, 0), dict.fromkeys(kinds, 0)

    def send(self, kind: str, number: int, copies: int) -> None:
        """Goes from node to node until so many have acknowledged it."""
        path, body, headers = request(kind, number)
        for turn in range(number, number + 300):
            url = f"http://127.0.0.1:{self.ports[turn % len(self.ports)]}{path}"
            try:
                urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=6).read()
                self.acknowledged[kind] = max(self.acknowledged[kind], number)
                copies -= 1
            except OSError as error:
                if isinstance(error, urllib.error.HTTPError) and error.code != 503:
                    raise AssertionError(f"{kind} {number}: {error.read()!r}") from error
                time.sleep(0.2)
            if copies == 0 or self.stop.is_set():
                return
        raise TimeoutError(f"{kind} {number} is not acknowledged")

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        def keep_sending(kind: str) -> None:
            while not self.stop.is_set():
                self.sent[kind] += 1
                self.send(kind, self.sent[kind], copies=2)

        with ThreadPoolExecutor(len(self.sent)) as pool:
            senders = pool.map(keep_sending, self.sent)
            try:
                yield
            finally:
                self.stop.set()
            list(senders)
        self.stop.clear()

    def check(self, owed: dict[str, int]) -> None:
        """Every node has the first so many of each kind, none twice, and none that was not sent."""
        for port, (kind, least) in itertools.product(self.ports, list(owed.items())):
            found = sorted(stored(port, kind))
            assert least > 0, f"no {kind} were acknowledged"
            assert found[:least] == list(range(1, least + 1)), (kind, least, found)
            assert len(set(found)) == len(found) and found[-1] <= self.sent[kind], (kind, found)

    def resend_and_check(self, lab: Lab) -> str:
        records = [(kind, at + 1) for kind, count in self.sent.items() for at in range(count)]
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda own: self.send(own[0], own[1], copies=1), reversed(records)))
        self.check(self.sent)
        lab.run("fsck", "--url", f"http://127.0.0.1:{self.ports[0]}")
        return f"{len(records)} records count once"


def killed_under_load(lab: Lab, new: str) -> str:
    load = Load(lab.start_nodes(3, *FLAGS), KINDS)
    with load.running():
        time.sleep(18)
        for port in load.ports:
            lab.kill(port)
    lab.binary = new
    load.ports = lab.start_nodes(2)
    load.check(load.acknowledged)
    return load.resend_and_check(lab)


def restored(lab: Lab, new: str) -> str:
    load = Load(lab.start_nodes(2, *FLAGS), ALL_KINDS)
    with load.running():
        time.sleep(10)
        flushed = dict(load.acknowledged)
        time.sleep(20)
        lab.run("backup", STORE_URL, f"{STORE_URL}-backup")
        for port in load.ports:
            lab.kill(port)
    lab.binary, lab.store_url = new, f"{STORE_URL}-restored"
    lab.run("restore", f"{STORE_URL}-backup", lab.store_url)
    load.ports = lab.start_nodes(2)
    load.check(flushed)
    return load.resend_and_check(lab)


def rolled(lab: Lab, new: str) -> str:
    load = Load(lab.start_nodes(3, *FLAGS), ALL_KINDS)
    lab.binary = new

    def is_over() -> bool:
        url = f"http://127.0.0.1:{load.ports[0]}"
        status = json.loads(lab.run("status", "--json", "--url", url))
        return all(own["version"] == status["version"] for own in status["members"])

    with load.running():
        for at, port in enumerate(load.ports):
            time.sleep(8)
            for sent, seconds in [(signal.SIGSTOP, 8), (signal.SIGCONT, 8)]:
                lab.processes[port].send_signal(sent)
                time.sleep(seconds)
            until_ok(port, "/ready")
            load.check(load.acknowledged)
            lab.processes[port].terminate()
            lab.processes[port].wait(120)
            [load.ports[at]] = lab.start_nodes(1, *FLAGS)
        deadline = time.monotonic() + 180
        while not is_over():
            assert time.monotonic() < deadline, "the cluster's version has not risen"
            time.sleep(2)
    load.check(load.acknowledged)
    return load.resend_and_check(lab)


def main(new: str, *olds: str) -> None:
    trials = [(killed_under_load, old) for old in olds] + [(restored, olds[-1]), (rolled, olds[-1])]
    for trial, old in trials:
        with new_lab(old) as lab:
            print(f"{Path(old).name}, {trial.__name__}: {trial(lab, new)}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
