"""A range should stay with its ancestor, so that a query across the cutover needs one node.

A second writer joins three minutes after a cutover, while the earlier epoch is still awake.
"""

import time

from lab import (
    Lab,
    expect_failure,
    happens_within,
    scrape,
    store_metrics,
    wait_for,
)

RANGES = 4


def trial(lab: Lab) -> tuple[bool, str]:
    cutover = int(time.time()) - 180
    lab.init(RANGES, [cutover])
    [first] = lab.start_nodes(1, "--quiet-after=10m")
    for at in (cutover - 1, cutover + 1):
        store_metrics(first, scrape("load", at, targets=64))
    lab.start_nodes(1, "--quiet-after=10m")

    def owners(epoch: int) -> list[str | None]:
        databases = lab.databases(first)
        return [databases[f"{epoch}-{n}"]["owner"] for n in range(RANGES)]

    wait_for("a move", lambda: len(set(owners(1)) - {None}) > 1)
    has_followed = happens_within(20, lambda: owners(0) == owners(1))
    return has_followed, f"the ranges are on {owners(1)}, and their ancestors on {owners(0)}"


expect_failure(trial)
