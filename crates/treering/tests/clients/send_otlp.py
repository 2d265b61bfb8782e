"""Sends a trace, a log line and two metrics with the OpenTelemetry SDK, and prints the trace id.

Usage: send_otlp.py http|grpc URL
"""

import importlib
import sys
from typing import Any

from opentelemetry.logs import SeverityNumber
from opentelemetry.sdk.logs import LoggerProvider
from opentelemetry.sdk.logs.export import BatchLogRecordProcessor
from opentelemetry.sdk.metrics import Histogram, MeterProvider
from opentelemetry.sdk.metrics.export import PeriodicExportingMetricReader
from opentelemetry.sdk.metrics.view import ExponentialBucketHistogramAggregation
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.trace import StatusCode


def main(protocol: str, url: str) -> None:
    def exporter(module: str, name: str, path: str, **options: Any) -> Any:
        package = importlib.import_module(f"opentelemetry.exporter.otlp.proto.{protocol}.{module}")
        return getattr(package, name)(endpoint=url + path if protocol == "http" else url, **options)

    resource = Resource.create({"service.name": protocol})
    traces = TracerProvider(resource=resource)
    span_exporter = exporter("trace_exporter", "OTLPSpanExporter", "/v1/traces")
    traces.add_span_processor(BatchSpanProcessor(span_exporter))
    logs = LoggerProvider(resource=resource)
    log_exporter = exporter("log_exporter", "OTLPLogExporter", "/v1/logs")
    logs.add_log_record_processor(BatchLogRecordProcessor(log_exporter))
    exponential = {Histogram: ExponentialBucketHistogramAggregation()}
    metric_exporter = exporter(
        "metric_exporter", "OTLPMetricExporter", "/v1/metrics", preferred_aggregation=exponential
    )
    metrics = MeterProvider([PeriodicExportingMetricReader(metric_exporter)], resource)

    logger = logs.get_logger("shop")
    tracer, meter = traces.get_tracer("shop"), metrics.get_meter("shop")
    with tracer.start_as_current_span("checkout") as root:
        with tracer.start_as_current_span("charge", attributes={"amount": 42}) as charge:
            charge.set_status(StatusCode.ERROR)
            logger.emit(body="card declined", severity_number=SeverityNumber.WARN)
        meter.create_counter("orders").add(3, {"shop.region": "north"})
        duration = meter.create_histogram("checkout.duration", unit="s")
        duration.record(0.25)
        duration.record(1.5)

    traces.shutdown()
    logs.shutdown()
    metrics.shutdown()
    print(f"{root.get_span_context().trace_id:032x}")


if __name__ == "__main__":
    main(*sys.argv[1:])
