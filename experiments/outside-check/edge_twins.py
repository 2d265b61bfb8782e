"""Logs with twins are cut into requests that come in any order, between flushes, compactions and kills.

Each line must be counted, or named as a repeat in its reply.
"""

import collections
import random
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from moving import START, T0
from processes import Processes, arguments

STREAMS, REQUESTS = 1500, 5


def requests() -> list[list[list[str]]]:
    """None is the same as another, or joins others of one line, since that would be a resend."""
    nanos, cut = T0 + 1000, [list[list[str]]() for _ in range(REQUESTS)]
    for lines in cut:
        for _ in range(random.randint(1, 4)):
            nanos += random.choice([0, 10**7])
            lines.append([str(nanos), random.choice("xxyz")])
    is_joined = any(len(own) > 1 and all([line] in cut for line in own) for own in cut)
    if is_joined or len({str(sorted(own)) for own in cut}) < REQUESTS:
        return requests()
    return random.sample(cut, REQUESTS)


def main() -> int:
    args = arguments(__doc__).parse_args()
    random.seed(args.seed)
    logs, named = [requests() for _ in range(STREAMS)], collections.defaultdict(list)
    flags = "--memory 1GiB --flush-interval 2s --quiet-after 1s --log-interval 20ms"
    with (
        Processes(args, flags) as cluster,
        ThreadPoolExecutor(32) as pool,
    ):
        client = cluster.client(0, "shop")

        def send(stream: int, turn: int) -> None:
            status, reply = client.lines({"app": "a", "log": str(stream)}, logs[stream][turn])
            notice = re.match(rb"(\d+) refused as (a )?repeat", reply)
            assert notice or status == 204, reply
            named[stream].append(int(notice[1]) if notice else 0)

        cluster.start(0)
        for turn in range(REQUESTS):
            list(pool.map(send, range(STREAMS), [turn] * STREAMS))
            time.sleep([6, 0, 6, 6, 0][turn])
            if turn in (1, 2):
                cluster.kill(0)
                cluster.start(0)
        reply = client.json(
            "/loki/api/v1/query", query='count_over_time({app="a"}[1m])', time=START + 59
        )
    counts = {int(own["metric"]["log"]): int(own["value"][1]) for own in reply["data"]["result"]}
    wrong = [n for n, own in enumerate(logs) if counts[n] + sum(named[n]) != sum(map(len, own))]
    for n in wrong[:10]:
        log = [" ".join(f"{text}{(int(at) - T0) // 10**7}" for at, text in own) for own in logs[n]]
        print(f"{log}: {counts[n]} of {sum(map(len, logs[n]))} are counted, and {named[n]} named")
    print(
        f"{len(wrong)} of {STREAMS} logs are wrong; {sum(map(sum, named.values()))} lines were named"
    )
    return len(wrong)


if __name__ == "__main__":
    sys.exit(main() > 0)
