"""The loss of any one node should delay no write by over 1.5 s.

Only the coordinator deals shares of a global limit, and no writer has one for a new tenant.
"""

import time

from lab import Lab, expect_failure, port_of, wait_for
from senders import now_ms, series, write


def trial(lab: Lab) -> tuple[bool, str]:
    nodes = lab.start_nodes(4)
    lab.set_limits(nodes[0], max_global_series_per_user=1_000_000)
    wait_for("warm standbys", lambda: lab.has_warm_standbys(nodes[0]))
    coordinator = port_of(lab.status(nodes[0])["coordinator"])
    nodes.remove(coordinator)
    lab.kill(coordinator)
    began = time.monotonic()
    write(nodes[0], (series({"__name__": f"m{n}"}, [(now_ms(), 1)]) for n in range(40)))
    wait = time.monotonic() - began
    return wait <= 1.5, f"the first series waited {wait:.1f} s"


expect_failure(trial)
