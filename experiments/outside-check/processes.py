"""A store on disk and some nodes, as processes on 127.0.0.1, and the requests that agents send."""

import argparse
import json
import os
import signal
import struct
import subprocess
import sys
import urllib.parse
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

sys.path.append(str(Path(__file__).parents[1] / "many-nodes"))
from cluster import call, field, varint, wait_for

Reply = tuple[int, bytes]
Labels = dict[str, str]
PROTOBUF = {"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy"}


def arguments(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("folder", type=Path, help="a new one, for the bucket and the logs")
    parser.add_argument("port", type=int, help="the first of 20")
    parser.add_argument("--seed", type=int, default=1)
    return parser


def series(labels: Labels, samples: list[tuple[int, float]], more: bytes = b"") -> bytes:
    pairs = (
        field(1, field(1, k.encode()) + field(2, v.encode())) for k, v in sorted(labels.items())
    )
    points = (field(2, b"\x09" + struct.pack("<d", v) + b"\x10" + varint(ms)) for ms, v in samples)
    return field(1, b"".join([*pairs, *points, more]))


def attributes(labels: Labels) -> list[Any]:
    return [{"key": key, "value": {"stringValue": value}} for key, value in labels.items()]


def span(trace: int, number: int, nanos: int, duration: int, **more: Any) -> dict[str, Any]:
    times = {"startTimeUnixNano": str(nanos), "endTimeUnixNano": str(nanos + duration)}
    return {"traceId": f"{trace:032x}", "spanId": f"{number:016x}", "name": "op"} | times | more


class Client:
    def __init__(self, port: int, tenant: str, timeout: float = 30) -> None:
        self.port, self.headers, self.timeout = port, {"X-Scope-OrgID": tenant}, timeout

    def ask(self, path: str, method: str = "GET", **parameters: Any) -> Reply:
        query = urllib.parse.urlencode(parameters, doseq=True).replace("match=", "match[]=")
        return call(self.port, method, f"{path}?{query}", None, self.headers, self.timeout)

    def json(self, path: str, **parameters: Any) -> Any:
        status, body = self.ask(path, **parameters)
        return json.loads(body) if status == 200 else {"failure": [status, repr(body[:300])]}

    def post(self, path: str, body: Any) -> Reply:
        if isinstance(body, bytes):
            kind, body = PROTOBUF, varint(len(body)) + struct.pack("<BI", 252, len(body) - 1) + body
        else:
            kind, body = {"Content-Type": "application/json"}, json.dumps(body)
        return call(self.port, "POST", path, body, self.headers | kind, self.timeout)

    def samples(self, encoded: bytes) -> Reply:
        return self.post("/api/v1/write", encoded)

    def lines(self, labels: Labels, values: list[Any]) -> Reply:
        return self.post("/loki/api/v1/push", {"streams": [{"stream": labels, "values": values}]})

    def spans(self, service: str, spans: list[Any]) -> Reply:
        resource = {"attributes": attributes({"service.name": service})}
        body = {"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": spans}]}]}
        status, reply = self.post("/v1/traces", body)
        return (400 if status == 200 and b"rejectedSpans" in reply else status), reply


class Processes:
    def __init__(self, args: argparse.Namespace, flags: str) -> None:
        self.binary, self.folder, self.port = args.binary, args.folder, args.port
        self.flags, self.prefix = flags.split(), "first"
        self.all: list[subprocess.Popen[bytes]] = []
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.variables_of: Callable[[int], Labels] = lambda _node: {}

    def __enter__(self) -> Self:
        self.folder.mkdir(parents=True)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        flags = f"--listen 127.0.0.1:{self.port} --latency 2ms..30ms".split()
        self.spawn("store", "store", "--dir", str(self.folder), *flags)
        wait_for("the store", lambda: call(self.port, "GET", "/_stats")[0], 30)
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.all:
            process.kill()

    def spawn(self, name: str, *words: str, **variables: str) -> subprocess.Popen[bytes]:
        variables.setdefault("TREERING_CORES", os.environ.get("TREERING_CORES", "2"))
        variables |= {
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": name,
            "AWS_SECRET_ACCESS_KEY": "treering-dev-secret",
            "NO_COLOR": "1",
        }
        with open(self.folder / f"{name}.log", "ab") as log:
            command = [self.binary, *words]
            process = subprocess.Popen(command, env=variables, stdout=log, stderr=log)
        self.all.append(process)
        return process

    def run(self, *words: str) -> tuple[int, str]:
        log = self.folder / f"{words[0]}.log"
        log.unlink(missing_ok=True)
        return self.spawn(words[0], *words).wait(), log.read_text()

    def store(self) -> str:
        return f"s3://treering/{self.prefix}"

    def objects(self, folder: str) -> list[Path]:
        return sorted((self.folder / "treering" / self.prefix / folder).glob("*.obj"))

    def remove(self, path: Path) -> None:
        url = f"http://127.0.0.1:{self.port}/{path.relative_to(self.folder).with_suffix('')}"
        keys = "--aws-sigv4 aws:amz:us-east-1:s3 -u check:treering-dev-secret"
        flags = f"-fsS -X DELETE {keys} -H x-amz-content-sha256:UNSIGNED-PAYLOAD"
        subprocess.run(["curl", *flags.split(), url], check=True)

    def url(self, node: int) -> str:
        return f"http://127.0.0.1:{self.port + 1 + node}"

    def client(self, node: int, tenant: str, timeout: float = 30) -> Client:
        return Client(self.port + 1 + node, tenant, timeout)

    def start(self, *nodes: int) -> None:
        for node in nodes:
            own = ["--store", self.store(), "--listen", self.url(node)[7:], "--cache-disk-size=0"]
            variables = self.variables_of(node)
            self.nodes[node] = self.spawn(f"node-{node}", "serve", *own, *self.flags, **variables)
        clients = [self.client(node, "any") for node in nodes]
        wait_for("the nodes", lambda: all(own.ask("/ready")[0] == 200 for own in clients), 120)

    def kill(self, *nodes: int) -> None:
        for node in nodes:
            assert self.nodes[node].poll() is None, f"node {node} has exited by itself"
            self.nodes[node].kill()
        for node in nodes:
            self.nodes[node].wait()

    def faults(self, *rules: dict[str, Any]) -> None:
        assert call(self.port, "PUT", "/_faults", json.dumps({"rules": rules}))[0] // 100 == 2
