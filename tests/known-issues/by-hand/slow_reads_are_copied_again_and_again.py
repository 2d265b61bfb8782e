"""A transfer that makes progress should not be started over.

Reads from one narrow machine of the store are taken for bad connections, and copied.
"""

import random

from lab import Lab, call, expect_failure
from loads import PUSH, noise, repeat_for, store_stats
from spread_store import spread_the_store


def trial(lab: Lab) -> tuple[bool, str]:
    link = spread_the_store(lab, 4)
    lab.init(8)
    flags = ["--flush-interval=1h", "--memory=8GiB"]
    [node] = lab.start_nodes(1, *flags)

    def push(kib: int) -> None:
        call(node, PUSH, noise(f"s{random.randrange(64)}", kib))

    while store_stats(link.target)["bytes_written"] < 35e6:
        repeat_for(0.5, 4, lambda: push(1024))
    link.bytes_per_second = 700_000
    lab.listen("serve", "--store", lab.store_url, *flags)
    repeat_for(40, 1, lambda: push(300))
    asked = store_stats(link.target)["bytes_read"] / 1e6
    held = store_stats(link.target)["bytes_written"] / 1e6
    return asked <= held, f"one reader asked for {asked:.0f} MB of a machine that holds {held:.0f}"


expect_failure(trial)
