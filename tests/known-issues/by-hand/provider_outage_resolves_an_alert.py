"""A 503 to senders should resolve no alert.

While the provider of sign-on is down, a node that has restarted knows no key, and gives 503 to
every sender with a token. That comes from the guard, before the path on which refusals are noted,
so the senders count as stopped and their alerts resolve.
The cause is in crates/treering/src/serve/access/mod.rs (guard). It needs `openssl`.
"""

import base64
import contextlib
import http.client
import http.server
import json
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from lab import PROTOBUF, Lab, expect_failure, wait_for
from senders import now_ms, series, snappy

OPERATOR = "a long enough token for operators"


def encode(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def openssl(*arguments: object) -> bytes:
    return subprocess.check_output(["openssl", *map(str, arguments)])


def ask(node: int, token: str, path: str, body: bytes | None = None) -> tuple[int, str]:
    headers = {"Authorization": f"Bearer {token}"}
    if path == "/api/v1/write":
        headers |= PROTOBUF | {"Content-Encoding": "snappy"}
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node, timeout=20)) as link:
        link.request("POST" if body else "GET", path, body, headers)
        reply = link.getresponse()
        return reply.status, reply.read().decode()


def start_provider(lab: Lab, key: Path) -> http.server.HTTPServer:
    openssl("genpkey", "-algorithm", "ed25519", "-out", key)
    public = openssl("pkey", "-in", key, "-pubout", "-outform", "DER")[-32:]
    keys = json.dumps({"keys": [{"kty": "OKP", "crv": "Ed25519", "x": encode(public)}]}).encode()

    class Provider(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(keys)

        def log_message(self, *_: object) -> None:
            pass

    lab.held_ports.append(holder := socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    server = http.server.HTTPServer(holder.getsockname(), Provider)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def trial(lab: Lab) -> tuple[bool, str]:
    provider = start_provider(lab, key := lab.folder / "key.pem")
    issuer = f"http://127.0.0.1:{provider.server_port}"
    claims = {"iss": issuer, "aud": "treering", "sub": "agent", "exp": int(time.time()) + 3600}
    signed = ".".join(encode(json.dumps(part).encode()) for part in ({"alg": "EdDSA"}, claims))
    (text := lab.folder / "signed").write_text(signed)
    token = f"{signed}.{encode(openssl('pkeyutl', '-sign', '-rawin', '-inkey', key, '-in', text))}"
    (file := lab.folder / "credentials.toml").write_text(
        f'[[credential]]\ntoken = "{OPERATOR}"\ntenants = ["shop"]\nrights = ["read", "rules"]\n'
        f'[[oidc]]\nissuer = "{issuer}"\njwks_url = "{issuer}/keys"\naudience = "treering"\n'
        '[[oidc.grant]]\nclaims = {}\ntenants = ["shop"]\nrights = ["write"]\n'
    )
    flags = ("--credentials", str(file))
    [node] = lab.start_nodes(1, *flags)
    [gateway] = lab.start_nodes(1, *flags, "--roles", "gateway")
    rule = {"alert": "Broken", "expr": "last_over_time(broken[30s])"}
    group = json.dumps({"name": "g", "interval": "2s", "rules": [rule]}).encode()
    assert ask(node, OPERATOR, "/config/v1/rules/shop", group)[0] == 202

    def send() -> int:
        body = snappy(series({"__name__": "broken"}, [(now_ms(), 1)]))
        return ask(gateway, token, "/api/v1/write", body)[0]

    def fires() -> bool:
        return "firing" in ask(node, OPERATOR, "/api/v1/alerts")[1]

    wait_for("the alert", lambda: send() == 204 and fires())
    if "--control" not in sys.argv:
        provider.shutdown()
        provider.server_close()
    lab.kill(gateway)
    [gateway] = lab.start_nodes(1, *flags, "--roles", "gateway")
    began = time.monotonic()
    statuses = []
    while (is_firing := fires()) and time.monotonic() - began < 50:
        statuses.append(send())
        time.sleep(1)
    seconds = time.monotonic() - began
    outcome = "still fires" if is_firing else "has resolved"
    return is_firing, f"the sender got {set(statuses)} for {seconds:.0f} s, and the alert {outcome}"


expect_failure(trial)
