"""A dropped label should cost no series.

If any label is not ASCII, the dropped one still makes a form of the series. Each sample is
compared with all forms under the table's lock, so with no limit other tenants' writes wait too.
"""

from lab import Lab, answer, expect_failure
from senders import count_at, now_ms, sums, value

USERS = 1000


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    lab.set_limits(node, drop_labels=["user"], max_series_per_user=20)
    first_ms = now_ms() - 600_000
    for first in range(0, USERS, 100):
        points = (
            count_at((first_ms + user * 100) * 10**6 + 7, 1, city="Zürich", user=str(user))
            for user in range(first, first + 100)
        )
        body = {"resourceMetrics": [sums({"service.instance.id": "1"}, points, is_delta=True)]}
        answer(node, "/v1/metrics", body)
    total = value(node, 'sum(sum_over_time({__name__=~"orders.*"}[1h]))', now_ms())
    return total == USERS, f"{total:.0f} of {USERS} deltas of one series are stored"


expect_failure(trial)
