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
from collections.abc import Callable, Iterator
from pathlib import Path

STORE_URL = "s3://treering/c"


def call(port: int, path: str, body: object = None, **params: object) -> tuple[int, str]:
    """POSTs `body` as JSON, or else GETs. The status is 0 if no reply came."""
    target = f"{path}?{urllib.parse.urlencode(params)}"
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=20)) as link:
        try:
            if body is None:
                link.request("GET", target)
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

    def init(self, ranges: int) -> None:
        start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3600))
        self.run("init", "--store", self.store_url, "--history", f"{start}={ranges}")

    def run(self, *arguments: str) -> bytes:
        return subprocess.check_output([self.binary, *arguments], env=self.env)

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
