"""Checks a build against the binaries of earlier releases.

Usage: python3 tests/upgrades.py NEW OLD...

The releases are the commits c2538e2, df938de, 1a51bcd1, a3b33d0d and 422a5d4d.

The bucket of each OLD must open whole, whether it was killed or stopped, and so must any backup.
An upgrade from each under load must be exact, and shut its nodes out. Each takes a few minutes.
"""

import contextlib
import itertools
import json
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "known-issues"))
from lab import STORE_URL, Lab, call, new_lab, until_ok

FLAGS = ("--flush-interval", "5s")
START = int(time.time()) - 3600
KINDS = ["samples", "fine", "coarse", "keyed", "live", "spans", "zoned_samples", "zoned_lines"]
LONGEST_PAUSE_SECONDS = 15
# The time of each `live` line, which is that of its first attempt.
LIVE_NANOS: dict[int, str] = {}


def kinds_of(binary: str) -> list[str]:
    """0.2.1 did not keep a delta's source, so its deltas count again when they are resent."""
    version = subprocess.check_output([binary, "--version"], text=True).split()[1]
    return KINDS if version < "0.3" else [*KINDS, "deltas"]


def makes_backups(binary: str) -> bool:
    return "backup" in subprocess.check_output([binary, "--help"], text=True).split()


def zone_labels(kind: str, number: int) -> dict[str, str]:
    """To earlier releases this label is like any other, and must not move a key in their buckets."""
    return {"treering_zone": "abcd"[number % 4]} if kind.startswith("zoned") else {}


def remote_write(kind: str, number: int) -> bytes:
    def field(tag: int, value: bytes) -> bytes:
        return bytes([tag << 3 | 2, len(value)]) + value

    millis = START * 1000 + number
    varint = bytes(millis >> 7 * at & 127 | (at < 5) << 7 for at in range(6))
    sample = b"\x09" + struct.pack("<d", number) + b"\x10" + varint
    labels = {"__name__": kind} | zone_labels(kind, number)
    pairs = (field(1, name.encode()) + field(2, value.encode()) for name, value in labels.items())
    plain = field(1, b"".join(field(1, pair) for pair in pairs) + field(2, sample))
    # This is Snappy's block of one literal.
    return bytes([len(plain), 60 << 2, len(plain) - 1]) + plain


def request(kind: str, number: int) -> tuple[str, bytes, dict[str, str]]:
    """The path, body and headers that write the record with this number."""
    if kind.endswith("samples"):
        headers = {"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy"}
        return "/api/v1/write", remote_write(kind, number), headers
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
    elif kind == "live":
        # These fall on both sides of the upgrade, and releases identify such a line differently.
        nanos = LIVE_NANOS.setdefault(number, str(time.time_ns() | 1))
        entry = [nanos, str(number), {"user": "", "http.method": "GET"}]
        path = "/loki/api/v1/push"
        body = {"streams": [{"stream": {"app": kind}, "values": [entry]}]}
    else:
        headers |= {"Idempotency-Key": str(number)} if kind == "keyed" else {}
        line = [nanos if kind == "fine" else str((START + number // 10) * 10**9), str(number)]
        path = "/loki/api/v1/push"
        labels = {"app": kind} | zone_labels(kind, number)
        body = {"streams": [{"stream": labels, "values": [line]}]}
    return path, json.dumps(body).encode(), headers


def stored(port: int, kind: str) -> list[int]:
    """The number of each record that a query returns."""

    def ask(path: str, **params: object) -> str:
        return until_ok(port, path, start=START - 1, end=int(time.time()) + 5, limit=5000, **params)

    if kind == "spans":
        traces = json.loads(ask("/api/search", q="{}")).get("traces", [])
        return [
            int(trace["traceID"], 16) for trace in traces for _ in trace["spanSets"][0]["spans"]
        ]
    if kind in ("samples", "zoned_samples", "deltas"):
        reply = ask("/api/v1/query", query=f"{kind}[2h]")
    else:
        reply = ask("/loki/api/v1/query_range", query=f'{{app="{kind}"}}')
    return [
        int(text) for series in json.loads(reply)["data"]["result"] for _, text in series["values"]
    ]


class Load:
    """Numbered records of each kind, sent through whichever nodes are in `ports`."""

    def __init__(self, ports: list[int], kinds: list[str]):
        self.ports, self.stop = ports, threading.Event()
        self.sent, self.acknowledged = dict.fromkeys(kinds, 0), dict.fromkeys(kinds, 0)
        LIVE_NANOS.clear()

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
            list(pool.map(lambda pair: self.send(pair[0], pair[1], copies=1), reversed(records)))
        self.check(self.sent)
        lab.run("fsck", "--url", f"http://127.0.0.1:{self.ports[0]}")
        return f"{len(records)} records count once"


def killed_under_load(lab: Lab, new: str) -> str:
    load = Load(lab.start_nodes(3, *FLAGS), kinds_of(lab.binary))
    with load.running():
        time.sleep(18)
        for port in load.ports:
            lab.kill(port)
    lab.binary = new
    load.ports = lab.start_nodes(2)
    load.check(load.acknowledged)
    return load.resend_and_check(lab)


def stopped_in_turn(lab: Lab, new: str) -> str:
    """The last old node closes the databases that the others have handed to it."""
    load = Load(lab.start_nodes(3, *FLAGS), kinds_of(lab.binary))
    with load.running():
        time.sleep(10)
    for port in load.ports:
        lab.processes[port].terminate()
        lab.processes[port].wait(120)
    lab.binary = new
    load.ports = lab.start_nodes(2)
    load.check(load.acknowledged)
    return load.resend_and_check(lab)


def restored(lab: Lab, new: str) -> str:
    """The old release makes a backup, which each release restores for the new one."""
    old = lab.binary
    load = Load(lab.start_nodes(2, *FLAGS), kinds_of(old))
    with load.running():
        time.sleep(10)
        flushed = dict(load.acknowledged)
        time.sleep(20)
        lab.run("backup", STORE_URL, f"{STORE_URL}-backup")
        for port in load.ports:
            lab.kill(port)
    for at, restorer in enumerate([old, new]):
        lab.binary = restorer
        lab.store_url = f"{STORE_URL}-restored-{at}"
        lab.run("restore", f"{STORE_URL}-backup", lab.store_url)
        lab.binary = new
        load.ports = lab.start_nodes(2)
        load.check(flushed)
        outcome = load.resend_and_check(lab)
        for port in load.ports:
            lab.kill(port)
    return outcome


def backup_continued(lab: Lab, new: str) -> str:
    """After the upgrade, the new release updates the old one's backup."""
    load = Load([], kinds_of(lab.binary))
    for binary in [lab.binary, new]:
        lab.binary = binary
        load.ports = lab.start_nodes(1, *FLAGS)
        with load.running():
            time.sleep(5)
        lab.processes[load.ports[0]].terminate()
        lab.processes[load.ports[0]].wait(120)
        lab.run("backup", STORE_URL, f"{STORE_URL}-backup")
    assert len(list(lab.folder.glob("bucket/**/*-backup/spare/*"))) == 1
    lab.store_url = f"{STORE_URL}-restored"
    lab.run("restore", f"{STORE_URL}-backup", lab.store_url)
    load.ports = lab.start_nodes(1)
    load.check(load.acknowledged)
    return load.resend_and_check(lab)


def push_probe(port: int) -> bool:
    stream = {"stream": {"app": "probe"}, "values": [[str(time.time_ns() | 1), "probe"]]}
    return call(port, "/loki/api/v1/push", {"streams": [stream]})[0] == 204


@contextlib.contextmanager
def timing_writes(ports: list[int]) -> Iterator[list[float]]:
    """Keeps writing through each of up to four ports, and lists when a write was acknowledged."""
    times: list[float] = []
    stop = threading.Event()

    def keep_probing(at: int) -> None:
        while not stop.wait(0.1):
            if at < len(ports) and push_probe(ports[at]):
                times.append(time.monotonic())

    with ThreadPoolExecutor(4) as pool:
        probes = pool.map(keep_probing, range(4))
        try:
            yield times
        finally:
            stop.set()
        list(probes)


def assert_shut_out(port: int) -> None:
    assert not push_probe(port), "an old node has acknowledged a write"
    assert call(port, "/api/v1/query", query="samples[2h]")[0] != 200, "an old node has answered"
    assert call(port, "/ready")[0] != 200, "an old node is ready"


def assert_cannot_start(lab: Lab, old: str, cause: str) -> None:
    new = lab.binary
    lab.binary = old
    port = lab.listen("serve", "--store", lab.store_url)
    lab.binary = new
    assert lab.processes[port].wait(30) != 0
    log = (lab.folder / f"{port}.log").read_text()
    assert cause in log, log


def replaced_under_load(lab: Lab, new: str) -> str:
    """One new node starts beside three old ones, of which one is paused and wakes afterwards."""
    old = lab.binary
    old_ports = lab.start_nodes(3, *FLAGS)
    load = Load(list(old_ports), kinds_of(old))
    [map_file] = lab.folder.glob("bucket/**/map.obj")
    lab.binary = new
    with load.running(), timing_writes(load.ports) as times:
        time.sleep(15)
        shutil.copy(map_file, lab.folder / "old-map")
        paused = lab.processes[old_ports[0]]
        paused.send_signal(signal.SIGSTOP)
        new_port = lab.listen("serve", "--store", lab.store_url, *FLAGS)
        load.ports.append(new_port)
        until_ok(new_port, "/ready")
        time.sleep(5)
        paused.send_signal(signal.SIGCONT)
        for port in old_ports:
            assert_shut_out(port)
        assert_cannot_start(lab, old, "object map")
        load.ports[:] = [new_port, *lab.start_nodes(1, *FLAGS)]
        for port in old_ports:
            lab.kill(port)
        time.sleep(10)
    pause = max(later - earlier for earlier, later in itertools.pairwise(sorted(times)))
    assert pause <= LONGEST_PAUSE_SECONDS, f"writes paused for {pause:.1f} s"
    load.check(load.acknowledged)
    outcome = load.resend_and_check(lab)

    for port in list(lab.processes):
        lab.kill(port)
    shutil.copy(lab.folder / "old-map", map_file)
    lab.start_store()
    assert_cannot_start(lab, old, "older than the databases")
    return f"{outcome}, and writes paused for {pause:.1f} s"


def main(new: str, *olds: str) -> None:
    for old in olds:
        backups = [restored, backup_continued] if makes_backups(old) else []
        for trial in [killed_under_load, stopped_in_turn, *backups, replaced_under_load]:
            with new_lab(old) as lab:
                print(f"{Path(old).name}, {trial.__name__}: {trial(lab, new)}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
