"""One node on a store with no latency, and remote writes to it."""

import contextlib
import http.client
import struct
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

from lab import Lab

STALE = struct.pack("<Q", 0x7FF0_0000_0000_0002)


@contextlib.contextmanager
def running(binary: str) -> Iterator[tuple[int, int]]:
    """Gives the node's port and process id."""
    with tempfile.TemporaryDirectory() as folder:
        lab = Lab(binary, Path(folder))
        try:
            store = lab.listen("store", "--dir", f"{folder}/bucket")
            lab.env["AWS_ENDPOINT"] = f"http://127.0.0.1:{store}"
            [port] = lab.start_nodes(1, "--flush-interval", "5s")
            yield port, lab.processes[port].pid
        finally:
            for port in list(lab.processes):
                lab.kill(port)


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number: int, body: bytes) -> bytes:
    return varint(number << 3 | 2) + varint(len(body)) + body


def samples(points: Iterable[tuple[int, float | None]]) -> bytes:
    """Encodes dates and values. None is a stale marker."""
    each = ((date, STALE if value is None else struct.pack("<d", value)) for date, value in points)
    return b"".join(field(2, b"\x09" + bits + b"\x10" + varint(date)) for date, bits in each)


def write(port: int, series: Iterable[tuple[dict[str, str], bytes]]) -> None:
    plain = bytearray()
    for labels, encoded in series:
        pairs = (field(1, name.encode()) + field(2, own.encode()) for name, own in labels.items())
        plain += field(1, b"".join(field(1, pair) for pair in pairs) + encoded)
    body = varint(len(plain)) + b"\xfc" + struct.pack("<I", len(plain) - 1) + plain
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=60)) as link:
        link.request("POST", "/api/v1/write", body, {"Content-Encoding": "snappy"})
        reply = link.getresponse()
        assert reply.status == 204, reply.read()
