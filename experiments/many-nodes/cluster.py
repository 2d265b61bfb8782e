"""Many small nodes and a local store as processes on 127.0.0.1, and a client of them. Linux only."""

import argparse
import collections
import ctypes
import http.client
import json
import os
import re
import resource
import signal
import struct
import subprocess
import sys
import time
import urllib.parse
from pathlib import Path


def arguments(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("folder", type=Path, help="for the logs")
    parser.add_argument("port", type=int, help="the first of 600")
    parser.add_argument("--latency", default="20ms..200ms")
    return parser


def call(port, method, path, body=None, headers=None, timeout=30):
    """Returns the status, which is 0 if no reply came, and the body."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(method, path, body, headers or {})
        reply = connection.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()
    finally:
        connection.close()


def wait_for(what, test, seconds):
    began = time.monotonic()
    while not test():
        if time.monotonic() > began + seconds:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.5)
    return time.monotonic() - began


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number, payload):
    return bytes([number << 3 | 2]) + varint(len(payload)) + payload


class Scrape:
    """A remote-write request with the value 1 for each of some series."""

    def __init__(self, series):
        def encode(labels):
            pairs = sorted(labels.items())
            pairs = (field(1, field(1, k.encode()) + field(2, v.encode())) for k, v in pairs)
            sample = field(2, b"\x09" + struct.pack("<d", 1) + b"\x10" + bytes(6))
            return field(1, b"".join(pairs) + sample)[:-6]

        self.pieces = [*map(encode, series), b""]

    def send(self, port, millis):
        plain = varint(millis).join(self.pieces)
        snappy = varint(len(plain)) + b"\xfc" + struct.pack("<I", len(plain) - 1) + plain
        headers = {"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy"}
        return call(port, "POST", "/api/v1/write", snappy, headers)


class Cluster:
    """Several stores share the bucket, since one process takes only so many connections."""

    def __init__(self, args, stores=1):
        self.args, self.began = args, time.monotonic()
        self.store_ports = [args.port + n for n in range(stores)]
        self.processes, self.nodes = [], {}

    def __enter__(self):
        self.args.folder.mkdir(parents=True)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        ctypes.CDLL(None).prctl(41, 1, 0, 0, 0)  # No huge pages, so that many nodes fit.
        for port in self.store_ports:
            flags = [
                "--memory",
                "--memory-limit",
                "8GiB",
                "--listen",
                f"127.0.0.1:{port}",
                "--latency",
                self.args.latency,
            ]
            self.spawn("store", "store", *flags)
        wait_for(
            "the stores", lambda: all(call(p, "GET", "/_stats")[0] for p in self.store_ports), 20
        )
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
        kinds = collections.Counter(
            re.sub(r"\b[0-9a-f]{16}\b|\d+(\.\d+)?", "N", line[28:])[:150]
            for log in self.args.folder.iterdir()
            for line in log.read_text().splitlines()
            if " WARN " in line or " ERROR " in line
        )
        for kind, count in kinds.most_common(8):
            print(f"{count:8} {kind}")

    def say(self, text):
        print(f"{time.monotonic() - self.began:5.0f} s  {text}", flush=True)

    def spawn(self, name, *words):
        variables = {
            "AWS_ENDPOINT": ",".join(f"http://127.0.0.1:{port}" for port in self.store_ports),
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": name,
            "AWS_SECRET_ACCESS_KEY": "treering-dev-secret",
            "TREERING_STORE": "s3://treering/many",
            "NO_COLOR": "1",
        }
        with open(self.args.folder / f"{name}.log", "ab") as log:
            command = [self.args.binary, *words]
            self.processes.append(subprocess.Popen(command, env=variables, stdout=log, stderr=log))
        return self.processes[-1]

    def init(self, epochs, *flags):
        def flag(start, ranges):
            return time.strftime(f"--history=%Y-%m-%dT%H:%M:%SZ={ranges}", time.gmtime(start))

        assert self.spawn("init", "init", *flags, *(flag(*epoch) for epoch in epochs)).wait() == 0

    def port(self, node):
        return self.args.port + 20 + node

    def start(self, nodes, flags):
        """Returns how long they took to be ready."""
        for node in nodes:
            own = ["--listen", f"127.0.0.1:{self.port(node)}", "--cache-disk-size", "0"]
            self.nodes[node] = self.spawn(f"node-{node}", "serve", *own, *flags(node))
            # Hundreds of starts at once would take the cores from the nodes that run.
            time.sleep(1 / len(os.sched_getaffinity(0)))
        waiting = list(nodes)

        def are_ready():
            while waiting and call(self.port(waiting[-1]), "GET", "/ready")[0] == 200:
                waiting.pop()
            return not waiting

        return wait_for("the nodes to be ready", are_ready, 120)

    def stats(self, key_contains=""):
        path = "/_stats?" + urllib.parse.urlencode({"key_contains": key_contains})
        each = [json.loads(call(port, "GET", path)[1]) for port in self.store_ports]
        return {k: sum(own[k] for own in each) for k, v in each[0].items() if isinstance(v, int)}

    def status(self, node):
        status, body = call(self.port(node), "GET", "/admin/status")
        return json.loads(body) if status == 200 else None

    def query(self, node, path, headers=None, **parameters):
        """Returns the result, or else the error as text."""
        path = f"/api/v1/{path}?{urllib.parse.urlencode(parameters)}"
        status, body = call(self.port(node), "GET", path, None, headers, 60)
        return json.loads(body)["data"]["result"] if status == 200 else f"{status} {body[:200]!r}"

    def cpu_seconds(self, node):
        return time.clock_gettime((~self.nodes[node].pid << 3) | 2)  # clock_getcpuclockid

    def open_files(self, node):
        return len(os.listdir(f"/proc/{self.nodes[node].pid}/fd"))
