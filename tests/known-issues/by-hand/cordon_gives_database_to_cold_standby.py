"""A database that serves should never be shut for a standby that has yet to load it.

An owner is cordoned for slow listings, and its cold standby seals its log at once.
"""

import time

from lab import Lab, expect_failure, port_of, wait_for
from loads import waits_of, write_to_all_ranges


def trial(lab: Lab) -> tuple[bool, str]:
    lab.init(20)
    nodes = []
    for zone in range(5):
        lab.env["AWS_ACCESS_KEY_ID"] = f"zone-{zone}"
        flags = ["--flush-interval=10s", f"--zone={zone}"]
        nodes.append(lab.listen("serve", "--store", lab.store_url, *flags))
    wait_for("warm standbys", lambda: lab.has_warm_standbys(nodes[0]))
    coordinator = port_of(lab.status(nodes[0])["coordinator"])
    waits_of(25, 1, lambda: write_to_all_ranges(coordinator))
    databases = lab.databases(coordinator).values()
    pairs = ([port_of(database[role]) for role in ["owner", "standby"]] for database in databases)
    owner, standby = next(pair for pair in pairs if coordinator not in pair)
    files = {"fault": {"latency": "60s"}, "operations": ["get"], "key_contains": "/segments/"}
    lab.set_faults(rules=[files])
    lab.kill(standby)
    time.sleep(6)
    key_id = f"zone-{nodes.index(owner)}"
    lab.set_faults(
        rules=[files, {"fault": {"latency": "3s"}, "operations": ["list"], "key_id": key_id}]
    )
    lab.command(coordinator, "scale", "40")
    waits = waits_of(25, 1, lambda: write_to_all_ranges(coordinator))
    late = sum(wait > 4 for wait in waits)
    return late == 0, f"{late} of {len(waits)} writes failed, or waited over 4 s"


expect_failure(trial)
