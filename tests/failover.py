"""Checks that a killed writer holds writes for at most 3.5 s under load.

Usage: python3 tests/failover.py BINARY

Two nodes, the store and the senders share two cores. After 40 s of a writer's usual load, one
node is killed. It times a write, so run it by itself.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "known-issues"))
from lab import Lab, new_lab, until_ok

RANGES = 8
SERVICES = 64
LONGEST_WRITE_SECONDS = 3.5


def seconds_to_write(node: int) -> float:
    """The request has a line for every range."""
    began = time.monotonic()
    values = [[str(time.time_ns()), "probe"]]
    streams = [{"stream": {"service_name": f"s{n}"}, "values": values} for n in range(SERVICES)]
    until_ok(node, "/loki/api/v1/push", {"streams": streams})
    return time.monotonic() - began


def kill_under_load(lab: Lab) -> None:
    lab.init(RANGES)
    survivor, victim = lab.start_nodes(2, "--memory=4GiB")
    load = ["--scale=0.083", "--duration=60s", "--steps=send", "--settle=0s", "--give-up=5s"]
    bench = [lab.binary, "bench", f"--url=http://127.0.0.1:{survivor}", *load]
    with subprocess.Popen(bench, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as senders:
        try:
            time.sleep(40)
            assert senders.poll() is None, "the load has ended early"
            before = seconds_to_write(survivor)
            lab.kill(victim)
            after = seconds_to_write(survivor)
        finally:
            senders.kill()
    print(f"a write took {before:.1f} s, and after the kill {after:.1f} s")
    assert after <= LONGEST_WRITE_SECONDS


if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    with new_lab(sys.argv[1]) as new:
        kill_under_load(new)
