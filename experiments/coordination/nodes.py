"""A local cluster whose nodes can be started one by one, and a sender that times its writes."""

import json
import os
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

PORT = int(os.environ.get("PORT", "9400"))
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(url: str, body: object = None, method: str | None = None) -> bytes:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"content-type": "application/json"}, method=method)
    with OPENER.open(request, timeout=30) as reply:
        return reply.read()


class Cluster:
    def __init__(self, binary: str, folder: Path) -> None:
        self.binary, self.folder = binary, folder
        self.store_url = f"http://127.0.0.1:{PORT}"
        flags = ["--dir", str(folder / "store"), "--latency", "20ms..200ms"]
        self.store = self.spawn("store", ["store", "--listen", f"127.0.0.1:{PORT}", *flags], {})
        self.nodes: list[subprocess.Popen] = []
        time.sleep(0.5)

    def spawn(self, name: str, args: list[str], env: dict[str, str]) -> subprocess.Popen:
        own = {key: value for key, value in os.environ.items() if key.startswith("TREERING_")}
        with (self.folder / f"{name}.log").open("a") as log:
            return subprocess.Popen([self.binary, *args], env=env | own, stdout=log, stderr=log)

    def url(self, node: int) -> str:
        return f"http://127.0.0.1:{PORT + 1 + node}"

    def start(self, node: int) -> subprocess.Popen:
        env = {
            "AWS_ENDPOINT": self.store_url,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": f"node-{node}",
            "AWS_SECRET_ACCESS_KEY": "treering-dev-secret",
            "TREERING_CORES": "1",
            "TREERING_MEMORY": "1GiB",
        }
        listen = self.url(node).removeprefix("http://")
        args = ["serve", "--store", "s3://treering/dev", "--listen", listen]
        return self.spawn(f"node-{node}", args, env)

    def add(self, count: int) -> None:
        self.nodes += [self.start(len(self.nodes) + offset) for offset in range(count)]

    def await_ready(self) -> None:
        for node in range(len(self.nodes)):
            while True:
                try:
                    call(f"{self.url(node)}/ready")
                    break
                except OSError:
                    time.sleep(0.2)

    def status(self, node: int = 0) -> dict:
        return json.loads(call(f"{self.url(node)}/admin/status"))

    def coordinator(self, asked: int = 0) -> int:
        return int(self.status(asked)["coordinator"].rsplit(":", 1)[1]) - PORT - 1

    def owners(self, asked: int = 0) -> list[str]:
        """Of the epoch in force, for each range that is settled."""
        status = self.status(asked)
        epoch = [e for e in status["epochs"] if (e["start"] or 0) <= status["time"]][-1]
        return [found["owner"] for found in epoch["databases"] if found["state"] == "serving"]

    def lost_leases(self) -> int:
        logs = (path.read_text() for path in self.folder.glob("node-*.log"))
        return sum(log.count("lost its leases") + log.count("cordoning") for log in logs)

    @contextmanager
    def bench(self, gateways: list[int], *flags: str) -> Iterator[subprocess.Popen]:
        args = ["bench", "--steps", "send", "--settle", "0s", *flags]
        bench = self.spawn("bench", args + [f"--url={self.url(node)}" for node in gateways], {})
        try:
            yield bench
        finally:
            bench.kill()
            bench.wait()


@contextmanager
def cluster(binary: str, nodes: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as folder:
        started = Cluster(binary, Path(folder))
        try:
            started.add(nodes)
            started.await_ready()
            yield started
        finally:
            for process in [*started.nodes, started.store]:
                process.send_signal(signal.SIGKILL)
                process.wait()


@contextmanager
def timed_writes(url: str, gap: float = 0.1, services: int = 300) -> Iterator[list[float]]:
    """Sends a line of each service every `gap`, never twice. A failed write counts as infinite."""
    waits: list[float] = []
    stop = threading.Event()

    def write() -> None:
        began, values = time.time(), [[str(time.time_ns()), "line"]]
        names = (f"s{number}" for number in range(services))
        streams = [{"stream": {"service_name": name}, "values": values} for name in names]
        try:
            call(f"{url}/loki/api/v1/push", {"streams": streams})
            waits.append(time.time() - began)
        except OSError:
            waits.append(float("inf"))

    with ThreadPoolExecutor(128) as pool:

        def keep_writing() -> None:
            while not stop.wait(gap):
                pool.submit(write)

        sender = threading.Thread(target=keep_writing)
        sender.start()
        try:
            yield waits
        finally:
            stop.set()
            sender.join()
