#!/usr/bin/env python3
"""Plays one scene for several shares of tasks at followers side by side, each on ten cores.

The binary must have share.patch. A share of N gives followers one task in N, and 0 leaves all to the owners.
"""

import argparse
import csv
import os
import pathlib
import subprocess
import sys

SCENE = pathlib.Path(__file__).parents[2] / "scripts" / "fleet" / "scene.py"
CORES = 10


def table(report: str, title: str) -> dict[str, dict[str, str]]:
    lines = report.split(f"### {title}")[1].split("###")[0].splitlines()
    head, _, *rows = (
        [cell.strip() for cell in line.strip("|").split("|")]
        for line in lines
        if line.startswith("|")
    )
    return {row[0]: dict(zip(head, row)) for row in rows}


def summary(folder: pathlib.Path) -> str:
    """For each phase: late queries in percent, their p99, failed and wrong ones, and cores."""
    phases = table((folder / "report.md").read_text(), "Requests")
    with (folder / "timeline.csv").open() as timeline:
        memory = max(float(row["memory_bytes"] or 0) for row in csv.DictReader(timeline))
    figures = [
        f"{phase} {row['Late queries, %']}% {row['Queries'].split('; ')[1]} ms"
        f" {row['failed']}/{row['wrong']} {row['Cores']}"
        for phase, row in phases.items()
        if phase not in ("cold", "all")
    ]
    return " | ".join([*figures, f"{memory / 2**30:.2f} GiB"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("treering")
    parser.add_argument("folder", type=pathlib.Path)
    parser.add_argument("shares", help="such as 0,4,8")
    arguments, scene_flags = parser.parse_known_args()
    cores = sorted(os.sched_getaffinity(0))
    shares = arguments.shares.split(",")
    scenes = [
        subprocess.Popen(
            [
                *("taskset", "-c", ",".join(map(str, cores[at * CORES :][:CORES]))),
                *(sys.executable, "-B", SCENE, arguments.treering, arguments.folder / share),
                *(str(14000 + 100 * at), *scene_flags),
            ],
            env={**os.environ, "WARM_ONE_IN": share},
            stdout=subprocess.DEVNULL,
        )
        for at, share in enumerate(shares)
    ]
    for scene in scenes:
        scene.wait()
    for share in shares:
        print(f"1 in {share}: {summary(arguments.folder / share)}")


if __name__ == "__main__":
    main()
