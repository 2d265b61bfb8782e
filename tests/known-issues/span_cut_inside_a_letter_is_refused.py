"""A span whose text was cut inside a letter should be stored, as a log line is.

Lines' texts are mended, and spans' are refused as `malformed`.
"""

import struct
import time

from lab import Lab, answer, expect_failure
from senders import field


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    times = b"".join(tag + struct.pack("<Q", time.time_ns()) for tag in [b"\x39", b"\x41"])
    attribute = field(1, b"db.statement") + field(2, field(1, "café".encode()[:-1]))
    span = field(1, b"t" * 16) + field(2, b"s" * 8) + field(5, b"query") + times
    body = field(1, field(2, field(2, span + field(9, attribute))))
    status, text = answer(node, "/v1/traces", body)
    return (status, text) == (200, ""), f"the span gets {status} {text[:100]!r}"


expect_failure(trial)
