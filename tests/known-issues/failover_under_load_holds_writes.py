"""A killed writer should hold writes for at most 3.5 s.

Two nodes, the store and the senders share two cores. After 40 s of a writer's usual load, one
node is killed.
"""

import contextlib
import os
import subprocess
import time

from lab import Lab, expect_failure, until_ok

RANGES, SERVICES = 8, 64


def seconds_to_write(node: int) -> float:
    """The request has a line for every range."""
    began, values = time.monotonic(), [[str(time.time_ns()), "probe"]]
    streams = [{"stream": {"service_name": f"s{n}"}, "values": values} for n in range(SERVICES)]
    with contextlib.suppress(TimeoutError):
        until_ok(node, "/loki/api/v1/push", {"streams": streams})
    return time.monotonic() - began


def trial(lab: Lab) -> tuple[bool, str]:
    lab.init(RANGES)
    survivor, victim = lab.start_nodes(2, "--memory=4GiB")
    load = ["--scale=0.083", "--duration=60s", "--steps=send", "--settle=0s", "--give-up=5s"]
    bench = [lab.binary, "bench", f"--url=http://127.0.0.1:{survivor}", *load]
    with subprocess.Popen(bench, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as senders:
        try:
            time.sleep(40)
            before = seconds_to_write(survivor)
            lab.kill(victim)
            after = seconds_to_write(survivor)
        finally:
            senders.kill()
    return after <= 3.5, f"a write took {before:.1f} s, and after the kill {after:.1f} s"


os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
expect_failure(trial)
