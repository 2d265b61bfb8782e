"""Alerts should be sent while the store fails all PUTs, even if a node dies meanwhile.

An alert comes due after the PUTs have begun to fail and the owner of its series has been killed.
No database can be taken over without a PUT.
"""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from lab import (
    Lab,
    call,
    expect_failure,
    gauge,
    point,
    store_metrics,
    wait_for,
)

DUE_AFTER_SECONDS = 35
has_fired = threading.Event()


class Alertmanager(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response_only(200)
        self.end_headers()
        self.wfile.write(b"[]")

    def do_POST(self) -> None:
        if json.loads(self.rfile.read(int(self.headers["Content-Length"]))):
            has_fired.set()
        self.send_response_only(200)
        self.end_headers()


def trial(lab: Lab) -> tuple[bool, str]:
    server = ThreadingHTTPServer(("127.0.0.1", 0), Alertmanager)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    lab.init(1)
    nodes = lab.start_nodes(2, f"--alertmanager=http://127.0.0.1:{server.server_port}")
    due = int(time.time()) + DUE_AFTER_SECONDS
    store_metrics(nodes[0], gauge("load", [point(time.time())]))
    rule = {"alert": "Due", "expr": f"load and on () vector(time()) > {due}"}
    file = lab.folder / "rules.yaml"
    file.write_text(json.dumps({"groups": [{"name": "g", "interval": "1s", "rules": [rule]}]}))
    lab.command(nodes[0], "rules", "load", str(file))

    def knows_the_rule(node: int) -> bool:
        return '"health":"ok"' in call(node, "/api/v1/rules")[1]

    wait_for("the rule", lambda: all(map(knows_the_rule, nodes)))
    address = wait_for("an owner", lambda: lab.databases(nodes[0])["0-0"]["owner"])
    owner = int(address.rpartition(":")[2])

    lab.set_faults(rules=[{"fault": "internal_error", "operations": ["put"]}])
    lab.kill(owner)
    if has_fired.wait(max(due - time.time(), 0) + 25):
        return True, "the alert fired before PUTs worked again"
    lab.set_faults()
    wait_for("the alert", has_fired.is_set)
    return False, "the alert had not fired 25 s after it was due, and did once PUTs worked"


expect_failure(trial)
