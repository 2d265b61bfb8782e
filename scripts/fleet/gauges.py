"""Reads what a Linux machine, a process and a node have used so far."""

import collections
import contextlib
import os
import pathlib
import urllib.request

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PROC = pathlib.Path("/proc")
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(url: str, method: str = "GET", body: str | None = None) -> str:
    request = urllib.request.Request(url, data=body.encode() if body else None, method=method)
    with DIRECT.open(request, timeout=2) as reply:
        return reply.read().decode()


def machine() -> dict[str, float]:
    """Seconds in each state of this process's cores, and bytes over the busiest network link."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = map(str.split, (PROC / "stat").read_text().splitlines())
    by_state = zip(*(ticks for name, *ticks in lines if name in own))
    totals = {
        f"cpu:{state}": sum(map(int, ticks)) / TICKS_PER_SECOND
        for state, ticks in zip(CPU_STATES, by_state)
    }
    links = [line.split(":")[1].split() for line in (PROC / "net/dev").read_text().splitlines()[2:]]
    busiest = max(links, key=lambda link: int(link[0]) + int(link[8]))
    totals["net:received"] = int(busiest[0])
    totals["net:sent"] = int(busiest[8])
    totals["net:packets"] = int(busiest[1]) + int(busiest[9])
    return totals


def process(pid: int) -> dict[str, float]:
    """CPU seconds, page faults and resident bytes, and by threads' name their turns and waits for a core."""
    totals: dict[str, float] = collections.defaultdict(float)
    with contextlib.suppress(OSError):
        fields = (PROC / f"{pid}/stat").read_text().rpartition(")")[2].split()
        totals["process:page_faults"] = int(fields[7])
        totals["process:user"] = int(fields[11]) / TICKS_PER_SECOND
        totals["process:system"] = int(fields[12]) / TICKS_PER_SECOND
        totals["process:resident"] = int(fields[21]) * os.sysconf("SC_PAGESIZE")
        for thread in (PROC / f"{pid}/task").iterdir():
            name = (thread / "comm").read_text().strip()
            ran_ns, waited_ns, turns = (thread / "schedstat").read_text().split()
            totals[f"ran:{name}"] += int(ran_ns) / 1e9
            totals[f"turns:{name}"] += int(turns)
            totals[f"waited:{name}"] += int(waited_ns) / 1e9
    return totals


def node(address: str) -> dict[str, float]:
    """The node's /metrics without zeros and histograms' buckets, or nothing if it does not answer."""
    try:
        lines = call(f"http://{address}/metrics").splitlines()
    except OSError:
        return {}
    samples = (line.rpartition(" ") for line in lines if line and not line.startswith("#"))
    values = {
        name.removeprefix("treering_"): float(value)
        for name, _, value in samples
        if "_bucket{" not in name
    }
    return {name: round(value, 3) for name, value in values.items() if value}
