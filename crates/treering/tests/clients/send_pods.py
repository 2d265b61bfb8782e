"""Counts in two pods that differ only in their name, each with two scopes, with the OpenTelemetry SDK.

Usage: send_pods.py URL
"""

import sys

from opentelemetry.exporter.otlp.proto.http.metric_exporter import OTLPMetricExporter
from opentelemetry.sdk.metrics import MeterProvider
from opentelemetry.sdk.metrics.export import PeriodicExportingMetricReader
from opentelemetry.sdk.resources import Resource


def main(url: str) -> None:
    for pod, count in [("cart-1", 1), ("cart-2", 1000)]:
        reader = PeriodicExportingMetricReader(OTLPMetricExporter(endpoint=url + "/v1/metrics"))
        provider = MeterProvider([reader], Resource({"service.name": "cart", "k8s.pod.name": pod}))
        for scope in ["http", "grpc"]:
            provider.get_meter(scope).create_counter("calls").add(count)
        provider.shutdown()


if __name__ == "__main__":
    main(*sys.argv[1:])
