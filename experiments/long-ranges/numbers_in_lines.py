#!/usr/bin/env python3
"""What finding a number costs in one range of Larkspur's lines, at its real density.

Usage: numbers_in_lines.py BINARY FOLDER PORT [MINUTES]. It fills the folder with a bucket unless it has one.
"""

import hashlib
import json
import os
import re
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
PATH = "/loki/api/v1/query_range"


def main():
    binary = sys.argv[1]
    folder = sys.argv[2]
    port = int(sys.argv[3])
    seconds = 60 * int(sys.argv[4]) if len(sys.argv) > 4 else 2400
    start = int(time.time()) // 86400 * 86400 - 86400
    window = {"start": start, "end": start + seconds, "limit": 1000}
    if not os.path.exists(folder):
        with node(binary, folder, port, "0ms", *FLAGS) as server:
            first = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start))
            load = f"bench --url {server.url} --scale 0.0208333 --start {first} --duration {seconds}s --flat-out"
            load += " --signals logs --steps send --in-flight 64 --request-size 10000,1000,1000 --settle 1s"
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
        early = {
            "query": '{service_name="checkout-api"} |= "user_id"',
            "start": start + 60,
            "end": start + 70,
        }
        streams = json.loads(server.call(PATH, early | {"limit": 200})[2])["data"]["result"]
        lines = sorted(value[1] for stream in streams for value in stream["values"])
        users = sorted(
            {int(user) for line in lines for user in re.findall(r'"user_id":(\d+)', line)}
        )[:3]
        for user in [*users, *(user + 1 for user in users)]:
            for text in ['| json | user_id="%d"', r"|~ `\b%d\b`"]:
                query = '{service_name=~".+"} ' + text % user
                found = json.loads(server.measure(query, PATH, window | {"query": query}, runs=2))[
                    "data"
                ]["result"]
                count = sum(len(stream["values"]) for stream in found)
                print(
                    "   ",
                    count,
                    "lines",
                    hashlib.sha256(json.dumps(found).encode()).hexdigest()[:8],
                    flush=True,
                )


if __name__ == "__main__":
    main()
