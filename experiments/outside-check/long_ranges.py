"""Summaries of HA pairs and the index of numbers must not change an answer.

One node compacts days of awkward records. Another, of --reference, flushes nothing.
"""

import copy
import json
import math
import random
import sys
import time
from typing import Any

from moving import STALE, stored
from processes import Client, Processes, arguments, series
from teams_and_keys import essence, insist, is_alike

END = int(time.time()) // 3600 * 3600 - 3600
START = END - 30 * 3600
TARGETS = 24
# Each is in one line, so that a key which the index lacks loses that line.
sent_numbers = ["98765432"]
SHAPES = [
    *["id=# ok", 'id="#"', "id=ORD-#", "id=#.5", "id=0.#", "id=.#", "id=-#", "id=#_x", "id=é#"],
    *["id=x#", "id=#ms", "#", "a\n#\nb", 'k="v"id=#', 'id=#"', "id=\x1b[1m#", "/u/#/x", "#,#"],
    *['{"id":#}', '{"id":"#"}', '{"id":"\\n#"}', '{"id":"ORD-#"}', '{"id":#e3}', '{"id":"a\\/#"}'],
    *[
        '{"a":{"id":#}}',
        '{"id":[#]}',
        '{"_entry":"id=#","id":"#"}',
        '{"id":#x',
        '{"id":"\\u0020#"}',
    ],
]
FILTERS = [
    *['| logfmt | id="#"', '| json | id="#"', '| logfmt | id="ORD-#"', '| json | id="ORD-#"'],
    *['| logfmt | id="0.#"', '| logfmt | id=".#"', '| logfmt | id="#.5"', '| logfmt | id="-#"'],
    *['| json | id="\\n#"', '| json | id=" #"', '| json | id="a/#"', '| json | a_id="#"'],
    *['| json x="id[0]" | x="#"', '| unpack | id="#"', '| logfmt | id=~"#|700001"', '| id="#"'],
    *[
        '| logfmt | id!="#"',
        "| logfmt | id=#",
        '| logfmt x="id" | x="#"',
        '| json | id_extracted="#"',
    ],
    *['| pattern "id=x<id>" | id="#"', '| regexp `(?P<id>\\d{6})` | id="#"', '| logfmt | id="é#"'],
    *[
        "|~ `\\b#\\b`",
        "!~ `\\b#\\b`",
        "|~ `^#$`",
        "|~ `(?m)^#$`",
        "|~ `\\b(#|555555)\\b`",
        "|~ `=#\\b`",
    ],
    *["|~ `(?i)ord-#\\b`", "|~ `\\b#`", "|~ `(?-u:\\b)#(?-u:\\b)`", "|~ `\\B#\\b`", "|~ `\\.#$`"],
    *['|= "#"', '|= "=# "', '|= "/#/"', '!= "=# "', '|= ".#"', '|= "\\"#\\""', '|> "id=# <_>"'],
    *['|= "=#." or "/#/"', '| logfmt | id="#" or user="#"', '| decolorize | logfmt | id="#"'],
]


def outages() -> list[tuple[int, int]]:
    """Most begin or end near the edge of a summary."""
    edges = [START + 1800 * random.randrange(60) for _ in range(random.choice([0, 1, 3, 8]))]
    starts = [edge + random.choice([-330, -300, -90, -31, -1, 0, 15, 700]) for edge in edges]
    return [(start, start + random.choice([20, 45, 70, 200, 330, 4000])) for start in starts]


def target(number: int) -> bytes:
    interval = random.choice([15, 30, 60])
    life = random.choice([10**9, 20_000, 1800, 7013])
    first, last = random.choice([(START, END), (START, END), (START + 9000, END - 20_000)])
    common = outages() if number % 3 == 0 else []
    encoded = []
    for replica in random.choice([[""], ["a", "b"], ["a", "b"], ["a", "b", "c"]]):
        labels = {"job": "j", "n": str(number)} | ({"__replica__": replica} if replica else {})
        skew = random.choice([0, 0, 0, 90, -90])
        gaps = common + outages()
        marks_gaps = random.random() < 0.5
        times = range(first + random.randrange(interval), last, interval)
        is_up = {at: not any(start <= at < end for start, end in gaps) for at in times}
        values = {
            "c_total": lambda at: float(at % life + number),
            "rests_total": lambda at: (at - START) // 10_000 * 0.1,
            "rises": lambda at: (at - START) * 0.25,
            "g": lambda at: random.choice([at % 97 - 40.5, -0.0] + [math.nan] * (at % 1009 < 9)),
        }
        for name, value in values.items():
            points = [
                ((at + skew) * 1000 + number % 2 * 17, value(at) if is_up[at] else STALE)
                for at in times
                if is_up[at] or (marks_gaps and is_up.get(at - interval))
            ]
            encoded.append(series(labels | {"__name__": name}, points))
    return b"".join(encoded)


def new_number() -> str:
    prefix, digits = random.choice(
        [("", 6), ("", 8), ("0", 8), ("17", 8), ("17", 11), ("", 20), ("", 40)]
    )
    sent_numbers.append(prefix + "".join(random.choices("0123456789", k=digits)))
    return sent_numbers[-1]


def streams(hour: int) -> Any:
    """Each awkward line is rare, so that most blocks can be skipped."""
    all_streams = []
    for service in range(8):
        values = []
        for second in range(0, 3600, 20):
            line, metadata = f"id={random.randrange(10**8)} usual", {}
            if random.random() < 0.04:
                line = random.choice(SHAPES).replace("#", new_number())
            elif random.random() < 0.002:
                metadata = {random.choice(["id", "user"]): new_number()}
            values.append([str((START + hour * 3600 + second) * 10**9 + 1), line, metadata])
        labels = {"service_name": f"s{service}"} | ({"id": sent_numbers[0]} if service == 7 else {})
        all_streams.append({"stream": labels, "values": values})
    return {"streams": all_streams}


def random_question() -> tuple[str, dict[str, Any]]:
    if random.random() < 0.8:
        stage = random.choice(FILTERS).replace("#", random.choice(sent_numbers))
        lines = f'{{service_name=~".+"}} {stage} | __error__=""'
        query = f"sum by (service_name) (count_over_time({lines} [30h]))"
        return "/loki/api/v1/query", {"query": query, "time": END}
    selector = random.choice(["c_total", "c_total", "rests_total", "rises", "g"])
    selector += f'{{n=~"{"|".join(map(str, random.sample(range(TARGETS), 6)))}"}}'
    functions = ["rate", "increase", "resets", "delta", "irate", "changes"]
    functions += [f"{name}_over_time" for name in ("avg", "sum", "min", "max", "count", "last")]
    window = random.choice(["5m", "30m", "1h", "90m", "2h", "6h", "1d"])
    ranged = f"{random.choice(functions)}({selector}[{window}])"
    query = random.choice([ranged, ranged, f"sum({ranged})", selector, f"timestamp({selector})"])
    start = START + random.choice([0, 0, 1800, 3600, 300])
    step = random.choice([1800, 3600, 3600, 7200, 21600])
    return "/api/v1/query_range", {"query": query, "start": start, "end": END, "step": step}


def check(step: str, clients: list[Client], count: int) -> int:
    wrong = 0
    empty = 0
    for _ in range(count):
        path, parameters = random_question()
        replies = [insist(lambda: client.ask(path, **parameters)) for client in clients]  # noqa: B023
        got, wanted = (essence(json.loads(body)) if code == 200 else code for code, body in replies)
        empty += b'"metric"' not in replies[1][1]
        if not is_alike(got, wanted):
            wrong += 1
            same = next((at for at, (a, b) in enumerate(zip(str(got), str(wanted))) if a != b), 0)
            print(f"WRONG: {parameters}")
            for reply in (got, wanted):
                print("   ", str(reply)[max(0, same - 100) : same + 100])
    print(f"{step}: {wrong} of {count} answers differ, and {empty} are empty", flush=True)
    return wrong


def main() -> int:
    parser = arguments(__doc__)
    parser.add_argument("--reference", help="another build, for the node that flushes nothing")
    parser.add_argument("--questions", type=int, default=1500, help="after each step")
    args = parser.parse_args()
    random.seed(args.seed)
    second = copy.copy(args)
    second.binary = args.reference or args.binary
    second.folder, second.port = args.folder / "reference", args.port + 10
    flags = "--memory 4GiB --log-interval 20ms --flush-interval"
    with (
        Processes(args, f"{flags} 4s --quiet-after 4s") as subject,
        Processes(second, f"{flags} 1h --quiet-after 1h") as reference,
    ):
        for cluster in (subject, reference):
            layout = time.strftime("--history=%FT%TZ=1", time.gmtime(START))
            assert cluster.run("init", "--store", cluster.store(), layout)[0] == 0
            cluster.start(0)
        clients = [cluster.client(0, "shop", 120) for cluster in (subject, reference)]

        def write(targets: range, hours: range) -> None:
            bodies = [("/api/v1/write", target(number)) for number in targets]
            for path, body in bodies + [("/loki/api/v1/push", streams(hour)) for hour in hours]:
                for client in clients:
                    stored(insist(lambda: client.post(path, body)))  # noqa: B023

        def delete() -> None:
            times = {"start": START + 20_000, "end": START + 30_000}
            for client in clients:
                stored(
                    client.ask(
                        "/api/v1/admin/tsdb/delete_series", "POST", match='{n=~"1.*"}', **times
                    )
                )
                stored(
                    client.ask("/loki/api/v1/delete", "POST", query='{service_name="s1"}', **times)
                )

        wrong = 0
        for step, change in [
            ("compacted", lambda: write(range(TARGETS - 4), range(0, 30, 2))),
            ("late", lambda: write(range(TARGETS - 4, TARGETS), range(1, 30, 2))),
            ("deleted", delete),
        ]:
            change()
            time.sleep(20)
            wrong += check(step, clients, args.questions)
        print(subject.run("fsck", "--store", subject.store())[1])
    return wrong


if __name__ == "__main__":
    sys.exit(main() > 0)
