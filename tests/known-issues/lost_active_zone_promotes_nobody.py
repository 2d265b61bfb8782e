"""Losing a zone should be an ordinary failover, in which no write waits over 1.5 s.

The zone has most members. They cannot answer as witnesses, so no standby dares to take over.
"""

import time

from lab import Lab, expect_failure, scrape, store_metrics, wait_for


def trial(lab: Lab) -> tuple[bool, str]:
    lab.init(4)
    flags = ["--active-zone=a", "--ranges-per-writer=2"]
    lost = lab.start_nodes(2, "--zone=a", *flags)
    [node, _] = lab.start_nodes(2, "--zone=b", *flags)
    lost += lab.start_nodes(2, "--zone=a", "--roles=gateway,querier", *flags)
    for _ in range(2):
        time.sleep(8)
        wait_for("warm standbys", lambda: lab.has_warm_standbys(node))
    for port in reversed(lost):
        lab.kill(port)
    began = time.monotonic()
    store_metrics(node, scrape("load", time.time(), 32))
    wait = time.monotonic() - began
    return wait <= 1.5, f"a write waited {wait:.1f} s"


expect_failure(trial)
