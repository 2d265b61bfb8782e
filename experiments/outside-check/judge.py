"""Judges a history of requests and replies, and then doctored copies, each of which must be caught."""

import collections
import json
import math
import sys
from pathlib import Path
from typing import Any

Event = dict[str, Any]


def covers(scope: Event, record: Event) -> bool:
    is_named = all(scope.get(k, record[k]) == record[k] for k in ("tenant", "signal", "service"))
    is_listed = "ids" not in scope or record["id"] in scope["ids"]
    return is_listed and is_named and scope["start"] <= record["time"] < scope["end"]


def judge(history: list[Event]) -> list[tuple[str, Any]]:
    writes, reads, deletions = (
        [e for e in history if e["kind"] == k] for k in ("write", "read", "delete")
    )
    records, sent = {}, dict[int, float]()
    stored = collections.defaultdict[int, float](lambda: math.inf)
    for write in sorted(writes, key=lambda own: own["began"]):
        records[write["id"]] = write
        sent.setdefault(write["id"], write["began"])
    for event in writes + reads:
        for number in event.get("found", [event.get("id")]) if event["status"] // 100 == 2 else []:
            stored[number] = min(stored[number], event["ended"])
    may_go, gone = {}, {}
    groups = collections.defaultdict(list)
    for number, record in records.items():
        own = [deletion for deletion in deletions if covers(deletion, record)]
        may_go[number] = min((e["began"] for e in own), default=math.inf)
        gone[number] = min((e["ended"] for e in own if e["status"] // 100 == 2), default=math.inf)
        groups[record["tenant"], record["signal"]].append(record)

    broken: list[tuple[str, Any]] = []
    for event in history:
        is_due = event["kind"] == "write" and may_go[event["id"]] < event["ended"]
        if event["status"] not in (0, 200, 204, 503) and not (event["status"] == 400 and is_due):
            broken.append(("WrongStatus", event))
    taken = (own for own in writes if own["status"] // 100 == 2)
    broken += [("MissingRefusal", own) for own in taken if gone[own["id"]] < own["began"]]
    for read in (own for own in reads if own["status"] == 200):
        found, asked = collections.Counter[int](read["found"]), read | {"found": len(read["found"])}
        for record in groups[read["tenant"], read["signal"]]:
            number = record["id"]
            if not covers(read, record) or sent[number] > read["ended"]:
                continue
            count = found.pop(number, 0)
            if count > 1:
                broken.append(("Doubled", (record, asked)))
            elif (count or number in read["partly"]) and gone[number] < read["began"]:
                broken.append(("Undeleted", (record, asked)))
            elif not count and stored[number] < read["began"] and read["ended"] < may_go[number]:
                broken.append(("Missing", (record, asked)))
        broken += [("Phantom", (number, asked)) for number in found]
    return broken


def doctored(history: list[Event]) -> dict[str, list[Event]]:
    """For each verdict, events that must bring it about."""
    read = next(own for own in reversed(history) if own.get("found"))
    first, *others = read["found"]
    write = next(own for own in history if own["kind"] == "write") | {"id": -1, "tenant": "gone"}
    return {
        "Missing": [read | {"found": others}],
        "Doubled": [read | {"found": [first, first, *others]}],
        "Phantom": [read | {"tenant": "another"}],
        "Undeleted": [read | {"kind": "delete", "began": 0, "ended": read["began"] - 1e-4}],
        "WrongStatus": [read | {"status": 500}],
        "MissingRefusal": [
            write | {"status": 204},
            write | {"kind": "delete", "status": 204, "start": 0, "end": math.inf, "ended": 0},
        ],
    }


def report(history: list[Event]) -> bool:
    print(sorted(collections.Counter((e["kind"], e["status"]) for e in history).items()))
    broken = judge(history)
    counts = collections.Counter(verdict for verdict, _ in broken)
    for verdict in counts:
        print(verdict, *[detail for own, detail in broken if own == verdict][:3], sep="\n  ")
    print(f"broken: {dict(counts)}")
    return not broken


if __name__ == "__main__":
    events = [json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()]
    has_held = report(events)
    for wanted, extra in doctored(events).items() if has_held else []:
        assert {verdict for verdict, _ in judge(events + extra)} == {wanted}
        print(f"a doctored copy is caught as {wanted}")
    sys.exit(not has_held)
