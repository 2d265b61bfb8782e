"""A local store and one node on loopback, over a bucket that outlasts them. Standard library only."""

import contextlib
import json
import os
import re
import subprocess
import time
import urllib.error
import urllib.parse
import urllib.request

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Node:
    def __init__(self, url, pid, env):
        self.url, self.pid, self.env = url, pid, env

    def call(self, path, params=None, body=None, headers=None):
        url = self.url + path + ("?" + urllib.parse.urlencode(params) if params else "")
        headers = {"X-Scope-OrgID": "bench", "X-Treering-Stats": "1", **(headers or {})}
        try:
            with OPENER.open(urllib.request.Request(url, body, headers), timeout=300) as reply:
                return reply.status, reply.headers, reply.read()
        except urllib.error.HTTPError as error:
            return error.code, error.headers, error.read()

    def cpu_seconds(self):
        return time.clock_gettime((~self.pid << 3) | 2)  # Linux's CPU clock of that process

    def wait_until_idle(self, seconds=14):
        quiet = 0
        while quiet < seconds:
            before = self.cpu_seconds()
            time.sleep(1)
            quiet = quiet + 1 if self.cpu_seconds() - before < 0.05 else 0

    def measure(self, name, path, params, runs=3):
        """Asks with empty caches, prints what each run cost, and returns the last reply."""
        costs = []
        for _ in range(runs):
            self.call("/admin/empty-caches", body=b"")
            cpu, began = self.cpu_seconds(), time.monotonic()
            status, headers, body = self.call(path, params)
            costs.append(
                f"{(self.cpu_seconds() - cpu) * 1e3:.0f} ({(time.monotonic() - began) * 1e3:.0f})"
            )
        stats = json.loads(headers.get("X-Treering-Stats") or "{}")
        megabytes = stats.get("bytes_fetched", 0) / 1e6
        print(
            f"{name}: {status}, {stats.get('requests')} GETs, {megabytes:.2f} MB, CPU ms (wall)",
            *costs,
            flush=True,
        )
        return body


@contextlib.contextmanager
def node(binary, folder, port, latency, *flags):
    env = {
        k: v
        for k, v in os.environ.items()
        if not re.match("AWS_|TREERING_|.*_proxy$", k, re.IGNORECASE)
    }
    env |= {
        "AWS_ENDPOINT": f"http://127.0.0.1:{port}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_ACCESS_KEY_ID": "test",
    }
    env |= {"AWS_SECRET_ACCESS_KEY": "treering-dev-secret", "RUST_LOG": "error"}
    store = ["store", "--dir", folder, "--listen", f"127.0.0.1:{port}", "--latency", latency]
    serve = [
        "serve",
        "--store",
        "s3://treering/long",
        "--listen",
        f"127.0.0.1:{port + 1}",
        "--cache-disk-size",
        "0",
    ]
    children = [subprocess.Popen([binary, *store], env=env, stdout=subprocess.DEVNULL)]
    try:
        time.sleep(0.5)
        children.append(
            subprocess.Popen([binary, *serve, *flags], env=env, stdout=subprocess.DEVNULL)
        )
        started = Node(f"http://127.0.0.1:{port + 1}", children[1].pid, env)
        while children[1].poll() is None:
            with contextlib.suppress(OSError):
                if started.call("/ready")[0] == 200:
                    break
            time.sleep(0.25)
        yield started
    finally:
        for child in reversed(children):
            child.kill()
            child.wait()
