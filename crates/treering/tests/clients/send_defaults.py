"""Counts in three processes of one service, with the OpenTelemetry SDK as its environment sets it up.

Usage: send_defaults.py
"""

import subprocess
import sys

from opentelemetry.exporter.otlp.proto.http.metric_exporter import OTLPMetricExporter
from opentelemetry.sdk.metrics import MeterProvider
from opentelemetry.sdk.metrics.export import PeriodicExportingMetricReader


def replica() -> None:
    provider = MeterProvider([PeriodicExportingMetricReader(OTLPMetricExporter())])
    meter = provider.get_meter("shop")
    orders, waits = meter.create_counter("orders", "{order}"), meter.create_histogram("waits", "s")
    meter.create_up_down_counter("app.active_requests", "1").add(2, {"instance": "redis-1"})
    for _ in range(2):
        orders.add(1)
        waits.record(0.5)
        provider.force_flush()
    provider.shutdown()


if __name__ == "__main__":
    if sys.argv[1:]:
        replica()
    else:
        replicas = [subprocess.Popen([sys.executable, __file__, "replica"]) for _ in range(3)]
        sys.exit(max(abs(process.wait()) for process in replicas))
