"""A small `treering dev` cluster pinned to a few cores, and what its nodes used."""

import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any


def fetch(url: str, method: str = "GET", body: bytes | None = None) -> str:
    # The tenant that the benchmark writes to.
    request = urllib.request.Request(url, body, {"X-Scope-OrgID": "bench"}, method=method)
    with urllib.request.urlopen(request, timeout=30) as reply:
        return str(reply.read().decode())


@dataclass
class Node:
    url: str
    pid: int
    argv: list[str]
    env: dict[str, str]

    def peak_mib(self) -> int:
        status = Path(f"/proc/{self.pid}/status").read_text()
        return int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) >> 10

    def resident_mib(self) -> int:
        return int(Path(f"/proc/{self.pid}/statm").read_text().split()[1]) >> 8

    def page_faults(self) -> int:
        return int(Path(f"/proc/{self.pid}/stat").read_text().split()[9])

    def cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def metrics(self) -> dict[str, float]:
        lines = fetch(f"{self.url}/metrics").splitlines()
        pairs = (line.rsplit(" ", 1) for line in lines if line and line[0] != "#")
        return {name: float(value) for name, value in pairs}


@dataclass
class Cluster:
    binary: str
    folder: Path
    store: str
    nodes: list[Node]

    def bench(self, flags: str) -> subprocess.Popen[str]:
        description = str(self.folder / "cluster.json")
        command = [self.binary, "bench", "--cluster", description, *flags.split()]
        with (self.folder / "bench.log").open("a") as log:
            return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)

    def totals(self) -> dict[str, float]:
        totals = {"cpu": sum(node.cpu_seconds() for node in self.nodes)}
        for node in self.nodes:
            for name, value in node.metrics().items():
                totals[name] = totals.get(name, 0) + value
        return totals

    def store_stats(self) -> Any:
        return json.loads(fetch(f"{self.store}/_stats"))


@contextmanager
def cluster(
    binary: str, port: int, nodes: int, cores: str = "", dev_flags: str = ""
) -> Iterator[Cluster]:
    """Nodes take TREERING_* variables from the environment. `cores` is a list for taskset."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        flags = f"dev --nodes {nodes} --dir {name} --port {port} --store-latency 20ms..200ms"
        quiet = subprocess.DEVNULL
        dev = subprocess.Popen([binary, *flags.split(), *dev_flags.split()], stdout=quiet)
        try:
            while not (folder / "cluster.json").exists():
                assert dev.poll() is None, "treering dev stopped"
                time.sleep(0.2)
            described = json.loads((folder / "cluster.json").read_text())
            members = [Node(**node) for node in described["nodes"]]
            for node in members if cores else []:
                subprocess.run(["taskset", "-apc", cores, str(node.pid)], stdout=quiet, check=True)
            yield Cluster(binary, folder, described["store"]["url"], members)
        finally:
            dev.terminate()
            dev.wait()
