//! Lines as Loki push, in JSON or protobuf.

use prost::Message;
use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};

use crate::history::{Record, SERVICES, Signal};
use crate::send::{line, nanos, snappy};

#[derive(Message)]
struct Push {
    #[prost(message, repeated, tag = "1")]
    streams: Vec<Stream>,
}

#[derive(Message)]
struct Stream {
    #[prost(string, tag = "1")]
    labels: String,
    #[prost(message, repeated, tag = "2")]
    entries: Vec<Entry>,
}

#[derive(Clone, Message)]
struct Entry {
    #[prost(message, required, tag = "1")]
    time: Time,
    #[prost(string, tag = "2")]
    line: String,
}

#[derive(Clone, Message)]
struct Time {
    #[prost(int64, tag = "1")]
    seconds: i64,
    #[prost(int64, tag = "2")]
    nanos: i64,
}

fn json_stream(record: &Record) -> Value {
    let labels = json!({"service_name": (record.stream % SERVICES).to_string(), "container_name": record.stream.to_string()});
    let values =
        vec![json!([nanos(record), line(record.id)]); Signal::Logs.copies(record.id) as usize];
    json!({"stream": labels, "values": values})
}

fn protobuf_stream(&Record { stream, time_ms, id }: &Record) -> Stream {
    let time = Time { seconds: time_ms / 1000, nanos: time_ms % 1000 * 1_000_000 };
    Stream {
        labels: format!(r#"{{container_name="{stream}", service_name="{}"}}"#, stream % SERVICES),
        entries: vec![Entry { time, line: line(id) }; Signal::Logs.copies(id) as usize],
    }
}

pub fn request(http: &Client, url: &str, records: &[Record], is_protobuf: bool) -> RequestBuilder {
    let request = http.post(format!("{url}/loki/api/v1/push"));
    if !is_protobuf {
        return request
            .json(&json!({"streams": records.iter().map(json_stream).collect::<Vec<_>>()}));
    }
    let push = Push { streams: records.iter().map(protobuf_stream).collect() };
    request.header("content-type", "application/x-protobuf").body(snappy(&push))
}
