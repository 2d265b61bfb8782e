"""Times a node's CPU for each record, by protocol, size of request, JSON and TLS.

Usage: replay.py PORT WAY[,WAY...] TREERING [TREERING...]

A way is SIGNAL:PROTOCOL:RECORDS, then optionally :json and :tls, such as traces:otlp-http:100:json.
The script records the requests of `treering bench` once, and replays them to a new node of each
binary in turn. Only the second half is timed. It needs openssl and the package opentelemetry-proto.
"""

import base64
import gzip
import http.client
import http.server
import importlib
import json
import os
import re
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

SENDERS = 96
MESSAGES = {"metrics": "metrics.Metrics", "logs": "logs.Logs", "traces": "trace.Traces"}
SIZES = {"metrics": ("0.004", "60s"), "logs": ("0.04", "16s"), "traces": ("0.04", "10s")}


def record(binary, port, signal, protocol, size, folder):
    requests = []

    class Sink(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def do_POST(self):
            headers = {name.lower(): value for name, value in self.headers.items()}
            body = self.rfile.read(int(headers.pop("content-length")))
            requests.append((self.path, headers, body))
            self.do_GET()

        def log_message(self, *_):
            pass

    protocols = {"metrics": "rw1", "logs": "loki", "traces": "otlp-http", signal: protocol}
    flags = f"--signals {signal} --protocols {','.join(protocols.values())} --steps send"
    flags += f" --request-size {size},{size},{size} --flat-out --in-flight 2 --json {folder}/sent"
    flags += " --scale {} --duration {}".format(*SIZES[signal])
    with http.server.ThreadingHTTPServer(("127.0.0.1", port), Sink) as sink:
        threading.Thread(target=sink.serve_forever, daemon=True).start()
        command = [binary, "bench", "--url", f"http://127.0.0.1:{port}", *flags.split()]
        subprocess.run(command, check=True, capture_output=True)
        sink.shutdown()
    with open(f"{folder}/sent") as file:
        name = {"metrics": "samples", "logs": "lines", "traces": "spans"}[signal]
        return requests, json.load(file)[name]["acknowledged"]


def as_json(signal, request):
    path, headers, body = request
    package, name = MESSAGES[signal].split(".")
    module = importlib.import_module(f"opentelemetry.proto.{package}.v1.{package}_pb2")
    message = getattr(module, f"{name}Data").FromString(gzip.decompress(body))
    convert = importlib.import_module("google.protobuf.json_format").MessageToDict
    text = json.dumps(convert(message, use_integers_for_enums=True), separators=(",", ":"))
    text = re.sub(r'(?<=Id":")[^"]+', lambda id: base64.b64decode(id[0]).hex(), text)
    return path, {**headers, "content-type": "application/json"}, gzip.compress(text.encode(), 1)


def replay(binary, port, requests, has_tls, folder):
    """Returns the node's CPU seconds for the second half of the requests."""
    environment = os.environ | {
        "AWS_ENDPOINT": f"http://127.0.0.1:{port + 1}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_ACCESS_KEY_ID": "node",
        "AWS_SECRET_ACCESS_KEY": "treering-dev-secret",
    }
    serve = f"serve --store s3://treering/ways --listen 127.0.0.1:{port} --memory 4GiB"
    if has_tls:
        serve += f" --tls-cert {folder}/cert --tls-key {folder}/key --tls-ca {folder}/cert"
    commands = [f"store --memory --listen 127.0.0.1:{port + 1}", serve]
    children = [
        subprocess.Popen([binary, *own.split()], env=environment, stderr=subprocess.DEVNULL)
        for own in commands
    ]
    context, kept = ssl.create_default_context(cafile=f"{folder}/cert"), threading.local()

    def send(request):
        if not hasattr(kept, "connection"):
            secure = http.client.HTTPSConnection("127.0.0.1", port, context=context)
            kept.connection = secure if has_tls else http.client.HTTPConnection("127.0.0.1", port)
        path, headers, body = request
        kept.connection.request("POST" if body else "GET", path, body, headers)
        reply = kept.connection.getresponse()
        text = reply.read().decode(errors="replace")
        assert reply.status < 300, text
        return text

    def cpu_after(some):
        list(senders.map(send, some))
        metrics = senders.submit(send, ("/metrics", {}, None)).result()
        return float(re.findall(r"^process_cpu_seconds_total (.*)", metrics, re.MULTILINE)[0])

    try:
        time.sleep(4)
        with ThreadPoolExecutor(SENDERS) as senders:
            before = cpu_after(requests[: len(requests) // 2])
            return cpu_after(requests[len(requests) // 2 :]) - before
    finally:
        for child in children:
            child.kill()
            child.wait()


def main(port, ways, binaries, folder):
    certify = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=node -keyout key -out cert"
    certify += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    subprocess.run(certify.split(), cwd=folder, check=True, capture_output=True)
    for way in ways:
        signal, protocol, size, *options = way.split(":")
        requests, records = record(binaries[0], port + 2, signal, protocol, size, folder)
        if "json" in options:
            requests = [as_json(signal, request) for request in requests]
        seconds = [replay(binary, port, requests, "tls" in options, folder) for binary in binaries]
        print(way, *(f"{2e9 * own / records:.0f}" for own in seconds), "ns", flush=True)


with tempfile.TemporaryDirectory() as scratch:
    main(int(sys.argv[1]), sys.argv[2].split(","), sys.argv[3:], scratch)
