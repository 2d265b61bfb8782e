"""Dashboards a second on one hot metric, with one node and then with query-only nodes added.

Usage: hot_metric.py TREERING FIRST_PORT [CLIENTS_PER_NODE] [FAULT]

Each node has one of the allowed cores, which the store and the clients share with them. The store
answers in 20 to 200 ms. Every query ends at the last acknowledged scrape, and its answer is
checked. FAULT is SIGKILL or SIGSTOP, which the last node then gets under the full load.
"""

import collections
import http.client
import json
import os
import random
import signal
import struct
import subprocess
import sys
import threading
import time

SERIES = 10_000
WINDOW_S = 300
QUERY = f"/api/v1/query?query=sum(sum_over_time(hot[{WINDOW_S}s]))&time="
WRITE_HEADERS = {"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy"}


def call(port, method, path, body=None, headers=None):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    try:
        connection.request(method, path, body, headers or {})
        reply = connection.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number, payload):
    return bytes([number << 3 | 2]) + varint(len(payload)) + payload


def series_without_time(number):
    labels = [(b"__name__", b"hot"), (b"pod", b"pod-%d" % number)]
    encoded = b"".join(field(1, field(1, name) + field(2, value)) for name, value in labels)
    return field(1, encoded + field(2, b"\x09" + struct.pack("<d", 1) + b"\x10" + bytes(6)))[:-6]


class Run:
    def __init__(self, binary, store_port):
        self.binary, self.store_port = binary, store_port
        self.processes, self.nodes, self.entrances, self.answers = [], [], [], []
        self.pieces = [series_without_time(number) for number in range(SERIES)] + [b""]
        self.acknowledged_s = int(time.time()) - WINDOW_S - 1

    def start(self, cores, *words):
        variables = {
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.store_port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "treering-dev-secret",
            "RUST_LOG": os.environ.get("RUST_LOG", "warn"),
        }
        command = ["taskset", "-c", ",".join(map(str, cores)), self.binary, *words]
        self.processes.append(subprocess.Popen(command, env=variables, stdout=subprocess.DEVNULL))

    def add_node(self, core, *flags):
        port = self.store_port + 1 + len(self.nodes)
        place = ["--store=s3://treering/hot", f"--listen=127.0.0.1:{port}"]
        self.start([core], "serve", *place, "--memory=8GiB", "--flush-interval=30s", *flags)
        while call(port, "GET", "/ready")[0] != 200:
            assert self.processes[-1].poll() is None
            time.sleep(0.1)
        self.nodes.append(port)

    def keep_scraping(self):
        while True:
            time.sleep(max(0, self.acknowledged_s + 1 - time.time()))
            due = range(self.acknowledged_s + 1, int(time.time()) + 1)[:10]
            plain = b"".join(varint(second * 1000).join(self.pieces) for second in due)
            # Snappy, as one literal.
            body = varint(len(plain)) + b"\xfc" + struct.pack("<I", len(plain) - 1) + plain
            if call(self.nodes[0], "POST", "/api/v1/write", body, WRITE_HEADERS)[0] == 204:
                self.acknowledged_s += len(due)

    def keep_asking(self):
        while True:
            began, port = time.monotonic(), random.choice(self.entrances)
            path = f"{QUERY}{self.acknowledged_s}"
            status, body = call(port, "GET", path, None, {"Cache-Control": "no-store"})
            outcome = f"{status} {body[-70:]!r}"
            if status == 200:
                values = [one["value"][1] for one in json.loads(body)["data"]["result"]]
                outcome = "right" if values == [str(SERIES * WINDOW_S)] else "WRONG"
            self.answers.append((time.monotonic() - began, outcome))
            if status != 200:
                time.sleep(1)

    def add_clients(self, count):
        for _ in range(count):
            threading.Thread(target=self.keep_asking, daemon=True).start()

    def gets(self):
        return json.loads(call(self.store_port, "GET", "/_stats")[1])["get"]

    def measure(self, name, seconds):
        gets, self.answers = self.gets(), []
        time.sleep(seconds)
        answers, gets = sorted(self.answers), self.gets() - gets
        outcomes = collections.Counter(outcome for _, outcome in answers)
        times = [answers[int((len(answers) - 1) * q)][0] * 1000 for q in (0.5, 0.99, 1)]
        print(
            f"{name}: {outcomes.pop('right', 0) / seconds:.1f} right answers a second;",
            "p50 {:.0f}, p99 {:.0f}, longest {:.0f} ms;".format(*times),
            f"{gets / seconds:.0f} GETs a second; others: {dict(outcomes)}",
            flush=True,
        )

    def run(self, clients="10", fault=None):
        cores = sorted(os.sched_getaffinity(0))
        listen = f"--listen=127.0.0.1:{self.store_port}"
        self.start(cores, "store", "--memory", listen, "--latency=20ms..200ms")
        self.add_node(cores[0])
        threading.Thread(target=self.keep_scraping, daemon=True).start()
        while self.acknowledged_s < time.time() - 2:
            time.sleep(1)
        self.entrances = self.nodes[:]
        self.add_clients(int(clients))
        # Until the first flush, every sample is read from memory, which takes longer.
        time.sleep(35)
        self.measure("1 node", 15)
        for core in cores[1:]:
            self.add_node(core, "--roles=querier")
        # No client uses the last node, so that all can be held to account when it fails.
        self.entrances = self.nodes[:-1]
        self.add_clients(int(clients) * (len(cores) - 1))
        self.measure(f"{len(cores)} nodes, first 5 s", 5)
        self.measure(f"{len(cores)} nodes", 30)
        if fault:
            self.processes[-1].send_signal(getattr(signal, fault))
            self.measure(fault, 10)


if __name__ == "__main__":
    run = Run(os.path.abspath(sys.argv[1]), int(sys.argv[2]))
    try:
        run.run(*sys.argv[3:])
    finally:
        for process in run.processes:
            process.kill()
