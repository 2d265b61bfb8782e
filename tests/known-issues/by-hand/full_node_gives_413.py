"""A request within every stated size should get no final refusal. It takes 11 minutes.

A shortage of memory that has lasted for 10 minutes is taken to be for good.
"""

import time

from lab import Lab, call, expect_failure
from loads import PUSH, noise
from senders import now_ms, series, write


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1, "--memory=128MiB")
    for first in range(0, 60_000, 2000):
        labels = ({"__name__": f"m{n % 100}", "n": f"{n:060}"} for n in range(first, first + 2000))
        write(node, (series(pairs, [(now_ms(), 1)]) for pairs in labels))
    body = noise("shop", 5300)
    deadline = time.monotonic() + 680
    while (reply := call(node, PUSH, body))[0] in (0, 503) and time.monotonic() < deadline:
        time.sleep(5)
    return reply[0] != 413, f"a push of 5.5 MB gets {reply}"


expect_failure(trial)
