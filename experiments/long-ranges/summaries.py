#!/usr/bin/env python3
"""What the summaries of Larkspur's samples take, and what graphs of 12 hours of a few services cost.

Usage: summaries.py BINARY FOLDER PORT. It fills the folder with a bucket unless it has one.
"""

import hashlib
import os
import subprocess
import sys
import time

from one_node import node

FLAGS = [
    "--ranges-per-writer",
    "1",
    "--memory",
    "8GiB",
    "--quiet-after",
    "5s",
    "--flush-interval",
    "10s",
]
SECONDS = 12 * 3600
SELECTORS = [
    "http_requests_total",
    "http_request_duration_seconds_bucket",
    "process_cpu_seconds_total",
]


def main():
    binary = sys.argv[1]
    folder = sys.argv[2]
    port = int(sys.argv[3])
    start = int(time.time()) // 86400 * 86400 - 86400
    if not os.path.exists(folder):
        with node(binary, folder, port, "0ms", *FLAGS) as server:
            first = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start))
            load = f"bench --url {server.url} --scale 0.0005 --start {first} --duration {SECONDS}s --flat-out"
            load += " --signals metrics --steps send --in-flight 64 --request-size 10000,1,1 --settle 1s"
            subprocess.run(
                [binary, *load.split()], env=server.env, stdout=subprocess.DEVNULL, check=True
            )
            server.wait_until_idle()
            print(
                f"writing, flushing and compacting took {server.cpu_seconds():.1f} CPU-s",
                flush=True,
            )
    with node(binary, folder, port, "20ms..200ms", *FLAGS) as server:
        server.wait_until_idle(3)
        texts = [f"sum(rate({selector}[%ds]))" for selector in SELECTORS]
        for text in [*texts, 'sum by (__name__) ({__name__=~"go_.+"}) # %d']:
            # No summary has the edges of the last.
            for step in [3600, 1800, 1700]:
                params = {
                    "query": text % step,
                    "start": start + step,
                    "end": start + SECONDS,
                    "step": step,
                }
                body = server.measure(text % step, "/api/v1/query_range", params)
                print("   ", hashlib.sha256(body).hexdigest()[:8], flush=True)


if __name__ == "__main__":
    main()
