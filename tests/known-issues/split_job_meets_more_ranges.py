"""A query of one job should meet no more ranges after a cutover.

The job has all of the load, so a cutover from 4 ranges to 16 cuts its four into pieces.
"""

import time

from lab import Lab, expect_failure, scrape, store_metrics, wait_for

TARGETS = 200


def trial(lab: Lab) -> tuple[bool, str]:
    lab.init(4)
    [node] = lab.start_nodes(1, "--flush-interval=5s")

    def send_until(end: float) -> None:
        while time.time() < end:
            store_metrics(node, scrape("load", time.time(), TARGETS))
            time.sleep(1)

    def ranges_met(epoch: int) -> int:
        cost = lab.explain(node, 'sum(rate(load{job="shop"}[5m]))')
        return sum(database["epoch"] == epoch for database in cost["databases"])

    send_until(time.time() + 15)
    before = ranges_met(0)
    lab.command(node, "scale", "16")
    epochs = wait_for("the new epoch", lambda: lab.status(node)["epochs"][1:])
    send_until(epochs[0]["start"] / 1e9 + 2)
    after = ranges_met(1)
    return after <= before, f"the query met {before} ranges, and then {after}"


expect_failure(trial)
