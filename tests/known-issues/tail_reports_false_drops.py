"""A tail should report no line as dropped if none has arrived.

After a deletion, it takes any changed count of an old second for new lines.
"""

import contextlib
import socket
import time
import urllib.parse
import urllib.request

from lab import Lab, expect_failure, until_ok
from senders import streams

HEADERS = [
    "Host: localhost",
    "Connection: Upgrade",
    "Upgrade: websocket",
    "Sec-WebSocket-Version: 13",
    "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
]


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    first = (int(time.time()) - 600) * 10**9
    lines = (({"app": "a"}, first + n * 500_000_000, ["fine", "card"][n % 2]) for n in range(40))
    until_ok(node, "/loki/api/v1/push", streams(lines))
    target = "/loki/api/v1/tail?" + urllib.parse.urlencode({"query": '{app="a"}', "limit": 1})
    with socket.create_connection(("127.0.0.1", node), timeout=60) as tail:
        tail.sendall("\r\n".join([f"GET {target} HTTP/1.1", *HEADERS, "", ""]).encode())
        frames = tail.makefile("rb")
        while b"card" not in (piece := frames.read1()):
            if not piece:
                raise RuntimeError("the tail has closed")
        deletion = urllib.parse.urlencode({"query": '{app="a"} |= "card"'}).encode()
        urllib.request.urlopen(f"http://127.0.0.1:{node}/loki/api/v1/delete", deletion).close()
        tail.settimeout(15)
        sent = b""
        with contextlib.suppress(TimeoutError):
            sent = frames.read1()
    dropped = sent.count(b'"timestamp"')
    return dropped == 0, f"it reports {dropped} seconds as dropped"


expect_failure(trial)
