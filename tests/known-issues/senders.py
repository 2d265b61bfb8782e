"""Remote write, Loki's push and OTLP sums, and the answers about them."""

import json
import struct
import time
from collections.abc import Iterable

from lab import answer, attributes, until_ok

Labels = dict[str, str]


def now_ms() -> int:
    return time.time_ns() // 10**6


def varint(number: int) -> bytes:
    low, rest = number & 127, number >> 7
    return bytes([low | 128]) + varint(rest) if rest else bytes([low])


def field(tag: int, value: bytes) -> bytes:
    return varint(tag << 3 | 2) + varint(len(value)) + value


def snappy(plain: bytes) -> bytes:
    """A block of one literal."""
    return varint(len(plain)) + b"\xfc" + struct.pack("<I", len(plain) - 1) + plain


def series(labels: Labels, samples: Iterable[tuple[int, float]]) -> bytes:
    """Each sample is a time in milliseconds and a value."""
    pairs = (field(1, name.encode()) + field(2, labels[name].encode()) for name in sorted(labels))
    points = (b"\x09" + struct.pack("<d", value) + b"\x10" + varint(ms) for ms, value in samples)
    parts = [*(field(1, pair) for pair in pairs), *(field(2, point) for point in points)]
    return field(1, b"".join(parts))


def write(port: int, encoded_series: Iterable[bytes]) -> tuple[int, str]:
    return answer(port, "/api/v1/write", snappy(b"".join(encoded_series)))


def streams(lines: Iterable[tuple[Labels, int, str]]) -> dict[str, object]:
    """A body for /loki/api/v1/push. Each line has its stream's labels, nanoseconds and text."""
    values: dict[str, list[list[str]]] = {}
    for labels, nanos, text in lines:
        values.setdefault(json.dumps(labels), []).append([str(nanos), text])
    return {"streams": [{"stream": json.loads(key), "values": values[key]} for key in values]}


def pods(service: str, numbers: Iterable[int]) -> dict[str, object]:
    """One line, dated now, in the stream of each pod."""
    return streams(({"app": service, "pod": str(n)}, time.time_ns(), "up") for n in numbers)


def sums(resource: Labels, points: Iterable[object], is_delta: bool) -> dict[str, object]:
    """One resource's part of a body for /v1/metrics, with the counter `orders`."""
    kind = {"dataPoints": list(points), "isMonotonic": True, "aggregationTemporality": 2 - is_delta}
    return {
        "resource": {"attributes": attributes({"service.name": "shop"} | resource)},
        "scopeMetrics": [{"metrics": [{"name": "orders", "sum": kind}]}],
    }


def count_at(nanos: int, count: int, **labels: str) -> dict[str, object]:
    return {"timeUnixNano": str(nanos), "asInt": count, "attributes": attributes(labels)}


def value(port: int, query: str, at_ms: int) -> float:
    """Of a PromQL query's first series, or 0 if there is none."""
    reply = json.loads(until_ok(port, "/api/v1/query", query=query, time=at_ms / 1000))
    return next((float(found["value"][1]) for found in reply["data"]["result"]), 0.0)
