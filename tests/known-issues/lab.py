"""A local store, nodes on it, and the verdict of a script that is expected to fail."""

import contextlib
import http.client
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

STORE_URL = "s3://treering/c"
PROTOBUF = {"Content-Type": "application/x-protobuf"}


def call(port: int, path: str, body: object = None, **params: object) -> tuple[int, str]:
    """POSTs `body`, or else GETs. The status is 0 if no reply came.

    Bytes are protobuf, which is in a block of Snappy unless it is OTLP. Any other body is JSON.
    """
    target = f"{path}?{urllib.parse.urlencode(params)}"
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=20)) as link:
        try:
            if body is None:
                link.request("GET", target)
            elif isinstance(body, bytes):
                encoding = {} if path.startswith("/v1/") else {"Content-Encoding": "snappy"}
                link.request("POST", target, body, PROTOBUF | encoding)
            else:
                link.request("POST", target, json.dumps(body), {"Content-Type": "application/json"})
            reply = link.getresponse()
            return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)


def until_ok(port: int, path: str, body: object = None, **params: object) -> str:
    deadline = time.monotonic() + 60
    while (reply := call(port, path, body, **params))[0] not in (200, 204):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{path} still gives {reply}")
        time.sleep(0.1)
    return reply[1]


def store_metrics(port: int, body: object) -> None:
    """OTLP answers 200 even if it has refused some points, which is an error here."""
    if "rejected" in (text := until_ok(port, "/v1/metrics", body)):
        raise RuntimeError(text)


def answer(port: int, path: str, body: object = None, **params: object) -> tuple[int, str]:
    """Like `call`, but repeated while the node is too busy to judge the request."""
    deadline = time.monotonic() + 60
    while (reply := call(port, path, body, **params))[0] in (0, 503):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{path} still gives {reply}")
        time.sleep(0.1)
    return reply


def happens_within(seconds: float, has_happened: Callable[[], object]) -> bool:
    deadline = time.monotonic() + seconds
    while not has_happened():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


def wait_for(what: str, look: Callable[[], Any]) -> Any:
    """Returns the first true value that `look` gives."""
    deadline = time.monotonic() + 120
    while not (found := look()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.5)
    return found


def port_of(address: str) -> int:
    return int(address.rpartition(":")[2])


def attributes(labels: dict[str, str]) -> list[object]:
    return [{"key": name, "value": {"stringValue": value}} for name, value in labels.items()]


def point(at: float, **labels: str) -> dict[str, object]:
    """An OTLP data point of value 1, at a time in Unix seconds."""
    nanos = int(at * 1000) * 1_000_000
    return {"timeUnixNano": str(nanos), "asDouble": 1, "attributes": attributes(labels)}


def from_target(instance: str, members: Iterable[object]) -> dict[str, object]:
    resource = {"attributes": attributes({"service.name": "shop", "service.instance.id": instance})}
    return {"resource": resource, "scopeMetrics": [{"metrics": list(members)}]}


def metrics(*members: object) -> dict[str, object]:
    """A body for /v1/metrics, from one target."""
    return {"resourceMetrics": [from_target("0", members)]}


def scrape(name: str, at: float, targets: int) -> dict[str, object]:
    """A body for /v1/metrics, with one sample from each target of the job `shop`."""
    members = [{"name": name, "gauge": {"dataPoints": [point(at)]}}]
    return {"resourceMetrics": [from_target(str(target), members) for target in range(targets)]}


def gauge(name: str, points: Iterable[object]) -> dict[str, object]:
    """A body for /v1/metrics, from one target."""
    return metrics({"name": name, "gauge": {"dataPoints": list(points)}})


def line(text: str) -> dict[str, object]:
    """A body for /loki/api/v1/push, dated now."""
    stream = {"stream": {"service_name": "shop"}, "values": [[str(time.time_ns()), text]]}
    return {"streams": [stream]}


class Lab:
    """Processes are known by their ports."""

    def __init__(self, binary: str, folder: Path):
        self.binary, self.folder, self.store_url = binary, folder, STORE_URL
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.held_ports: list[socket.socket] = []
        self.env = {
            "PATH": os.environ["PATH"],
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "treering-dev-secret",
            "TREERING_MEMORY": "1GiB",
            "TREERING_CORES": "2",
        }

    def listen(self, *arguments: str) -> int:
        # Linux lets a server listen at a port that is held in this way, and gives it to no other.
        self.held_ports.append(holder := socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        port = holder.getsockname()[1]
        with open(self.folder / f"{port}.log", "wb") as log:
            command = [self.binary, *arguments, "--listen", f"127.0.0.1:{port}"]
            self.processes[port] = subprocess.Popen(command, stdout=log, stderr=log, env=self.env)
        return port

    def start_store(self) -> None:
        port = self.listen("store", "--dir", f"{self.folder}/bucket", "--latency", "20ms..200ms")
        self.env["AWS_ENDPOINT"] = f"http://127.0.0.1:{port}"
        until_ok(port, "/_stats")

    def start_nodes(self, count: int, *flags: str) -> list[int]:
        ports = [self.listen("serve", "--store", self.store_url, *flags) for _ in range(count)]
        for port in ports:
            until_ok(port, "/ready")
        return ports

    def set_faults(self, **faults: object) -> None:
        """Replaces the store's faults. The fields are those of crates/devstore/src/faults.rs."""
        url = f"{self.env['AWS_ENDPOINT']}/_faults"
        request = urllib.request.Request(url, json.dumps(faults).encode(), method="PUT")
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()

    def init(self, ranges: int, cutovers: Iterable[float] = ()) -> None:
        """Each cutover, in Unix seconds, begins another epoch with the same ranges."""
        starts = sorted(cutovers)
        starts.insert(0, min(starts, default=time.time()) - 3600)
        dates = (time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start)) for start in starts)
        history = ",".join(f"{date}={ranges}" for date in dates)
        self.run("init", "--store", self.store_url, "--history", history)

    def run(self, *arguments: str) -> bytes:
        return subprocess.check_output([self.binary, *arguments], env=self.env)

    def command(self, node: int, *arguments: str) -> bytes:
        """Runs a command that is safe to repeat, until the node has carried it out."""
        command = [self.binary, *arguments, f"--url=http://127.0.0.1:{node}"]
        deadline = time.monotonic() + 60
        while True:
            result = subprocess.run(command, check=False, env=self.env, capture_output=True)
            if result.returncode == 0:
                return result.stdout
            if time.monotonic() > deadline:
                raise TimeoutError(f"{arguments} still gives {result.stderr.decode()}")
            time.sleep(0.5)

    def status(self, node: int) -> Any:
        return json.loads(self.command(node, "status", "--json"))

    def databases(self, node: int) -> dict[str, Any]:
        """The status of each database, by its id."""
        epochs = self.status(node)["epochs"]
        return {database["id"]: database for epoch in epochs for database in epoch["databases"]}

    def has_warm_standbys(self, node: int) -> bool:
        databases = self.status(node)["epochs"][-1]["databases"]
        return all(
            database["state"] == "serving"
            and database["standby"]
            and not database["is_standby_cold"]
            for database in databases
        )

    def explain(self, node: int, query: str, *flags: str) -> Any:
        return json.loads(self.command(node, "explain", "--json", query, *flags))

    def set_limits(self, node: int, **limits: object) -> None:
        """Replaces the limits of all tenants."""
        file = self.folder / "limits.yaml"
        file.write_text(json.dumps({"limits": limits}))
        self.command(node, "limits", str(file))

    def kill(self, port: int) -> None:
        process = self.processes.pop(port)
        process.kill()
        process.wait()


@contextlib.contextmanager
def new_lab(binary: str) -> Iterator[Lab]:
    with tempfile.TemporaryDirectory(prefix="treering-") as folder:
        lab = Lab(binary, Path(folder))
        try:
            lab.start_store()
            yield lab
        finally:
            for port in list(lab.processes):
                lab.kill(port)


def expect_failure(trial: Callable[[Lab], tuple[bool, str]]) -> None:
    """`trial` returns whether its promise held, and what it saw. Only an exception is an error."""
    with new_lab(sys.argv[1]) as lab:
        has_held, seen = trial(lab)
    print(f"{Path(sys.argv[0]).stem}: {'not shown' if has_held else 'failed as expected'}: {seen}")
