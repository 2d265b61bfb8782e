"""Putting a damaged object back should restore every answer.

A node is killed, and the note of its log's end is damaged. Another node meets the damage, and
the note is restored. Queries fail until `accept-loss` confirms the log, which loses nothing.
"""

from lab import Lab, call, expect_failure, happens_within, line, until_ok, wait_for


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    until_ok(node, "/loki/api/v1/push", line("paid"))
    notes = lab.folder / "bucket/treering/c/ends"
    wait_for("the note", lambda: list(notes.glob("*.obj")))
    lab.kill(node)
    note = max(notes.glob("*.obj"), key=lambda file: file.stat().st_mtime)
    sound = note.read_bytes()
    key = f"ends/{note.stem}"
    # The store keeps its objects' sizes in memory, so the size must stay.
    note.write_bytes(sound[:8].ljust(len(sound), b"\0"))

    [node] = lab.start_nodes(1)

    def ask() -> tuple[int, str]:
        return call(node, "/loki/api/v1/query_range", query='{service_name="shop"}')

    wait_for("a query to name the note", lambda: key in ask()[1])
    note.write_bytes(sound)
    if happens_within(30, lambda: ask()[0] == 200):
        return True, "queries are answered again"
    status, text = ask()
    lab.command(node, "accept-loss", f"writer/{note.stem}/log")
    wait_for("the line", lambda: "paid" in ask()[1])
    return False, f"until accept-loss, the query got {status}: {text[:300]}"


expect_failure(trial)
