"""Two traces whose keys share the 44 bits that the trace index keeps must not spoil that index."""

import sys
import time

from moving import stored
from processes import Processes, arguments, span

# For the tenant `shop`. The one with the higher key comes first.
TRACES = [7787295, 7916483]


def main() -> bool:
    flags = "--memory 1GiB --ranges-per-writer 1 --flush-interval 1s --quiet-after 1s"
    with Processes(arguments(__doc__).parse_args(), f"{flags} --query-timeout 5s") as cluster:
        cluster.start(0)
        client, traces = cluster.client(0, "shop"), [*TRACES, 1, 2, 3]
        for trace in traces:
            stored(client.spans("cart", [span(trace, 1, time.time_ns(), 9)]))
            time.sleep(5)
        replies = [client.ask(f"/api/traces/{trace:032x}") for trace in traces]
        failures = [reply for reply in replies if reply[0] != 200]
        stored(client.ask("/api/delete_traces", "POST", id=f"{3:032x}"))
        time.sleep(50)
        is_purged = b"processed" in client.ask("/api/v1/deletions")[1]
        print(f"a later deletion has been processed: {is_purged}")
        code, text = cluster.run("fsck", "--store", cluster.store())
        print(f"{len(failures)} of {len(traces)} look-ups failed", *failures[:1], text, sep="\n")
    return is_purged and not failures and not code


if __name__ == "__main__":
    sys.exit(not main())
