#!/usr/bin/env python3
"""Plays a short scene of the incident's troubles on this machine, each node on cores of its own.

It uses the cores that it may run on, so `taskset` chooses them. The nodes get seven tenths, and the
store and the generator share the rest. Other flags go to play.py. The folder's report.md says where the time went.
"""

import argparse
import os
import pathlib
import subprocess
import sys
import time

from plan import SCENES
from play import STORES_START_AT

HERE = pathlib.Path(__file__).parent
# Larkspur has 12 writers of 4 cores.
CORES_AT_FULL_SCALE = 48
QUERIES_A_SECOND_AND_CORE = 12


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("treering", help="the binary")
    parser.add_argument("folder", type=pathlib.Path, help="must be new")
    parser.add_argument("port", type=int, help="the first of 100")
    parser.add_argument("--schedule", choices=SCENES, default="scene")
    parser.add_argument("--node-cores", type=int, default=1)
    parser.add_argument(
        "--writes", type=float, default=1, help="a multiple of Larkspur's writes for each core"
    )
    parser.add_argument("--queries", type=float, default=1, help="a multiple of the usual rate")
    parser.add_argument("--bench", help="another binary for the store and the generator")
    parser.add_argument("--bench-flags", default="")
    arguments, play_flags = parser.parse_known_args()

    cores = sorted(os.sched_getaffinity(0))
    size = arguments.node_cores
    shared = len(cores) - size * max(2, 7 * len(cores) // 10 // size)
    if shared < 1:
        parser.error(f"{len(cores)} cores are too few for two nodes of {size}")
    machines = [cores[:shared], cores[:shared]]
    machines += [cores[at : at + size] for at in range(shared, len(cores), size)]
    addresses = [f"127.0.0.1:{arguments.port + place}" for place in range(len(machines))]
    store, generator, *writers = addresses
    founders = len(writers) // 2 if "join" in SCENES[arguments.schedule].acts else len(writers)
    queries = round(arguments.queries * QUERIES_A_SECOND_AND_CORE * founders * size)
    bench = arguments.bench or arguments.treering
    flags = {
        "--bind": "127.0.0.1",
        "--bench": bench,
        "--start": int(time.time()) - STORES_START_AT + 2,
        "--writers": ",".join(writers),
        "--stores": store,
        "--generators": generator,
        "--schedule": arguments.schedule,
        "--scale": arguments.writes * founders * size / CORES_AT_FULL_SCALE,
        "--serve-flags": f"--memory {3 * size}GiB",
        "--bench-flags": f"--dashboards {queries} --settle 0s {arguments.bench_flags}",
    }
    arguments.folder.mkdir(parents=True)
    parts = [
        subprocess.Popen(
            [
                *("taskset", "-c", ",".join(map(str, own_cores))),
                *(sys.executable, "-B", HERE / "play.py", arguments.treering),
                *(arguments.folder / me.rpartition(":")[2], "--me", me),
                *(f"{flag}={value}" for flag, value in flags.items()),
                *play_flags,
            ]
        )
        for me, own_cores in zip(addresses, machines)
    ]
    try:
        parts[addresses.index(generator)].wait()
    finally:
        for part in parts:
            part.terminate()
        for part in parts:
            part.wait()
    report = subprocess.check_output(
        [sys.executable, "-B", HERE / "report.py", bench, arguments.folder], text=True
    )
    (arguments.folder / "report.md").write_text(report)
    print("###".join(report.split("###")[:3]).strip())


if __name__ == "__main__":
    main()
