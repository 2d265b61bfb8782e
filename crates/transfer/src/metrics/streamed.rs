//! Remote read's streamed reply, turned into the series of a remote write.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes};
use crc_fast::{CrcAlgorithm::Crc32Iscsi, checksum};
use prost::Message;

use super::chunks::{self, Histogram, Sample};

#[derive(Message)]
struct Frame {
    #[prost(message, repeated, tag = "1")]
    series: Vec<ChunkedSeries>,
}

#[derive(Message)]
struct ChunkedSeries {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    labels: Vec<Bytes>,
    #[prost(message, repeated, tag = "2")]
    chunks: Vec<Chunk>,
}

#[derive(Message)]
struct Chunk {
    #[prost(int32, tag = "3")]
    encoding: i32,
    #[prost(bytes = "bytes", tag = "4")]
    data: Bytes,
}

#[derive(Message)]
pub struct Label {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub value: String,
}

#[derive(Message)]
pub struct Series {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub labels: Vec<Bytes>,
    #[prost(message, repeated, tag = "2")]
    pub samples: Vec<Sample>,
    #[prost(message, repeated, tag = "4")]
    pub histograms: Vec<Histogram>,
}

impl Series {
    /// The times of its floats, and then of its histograms.
    pub fn millis(&self) -> impl Iterator<Item = i64> {
        let histograms = self.histograms.iter().map(|histogram| histogram.millis);
        self.samples.iter().map(|sample| sample.millis).chain(histograms)
    }

    /// Takes out the samples up to and including a time.
    pub fn take_until(&mut self, last_ms: i64) -> Self {
        Self {
            labels: self.labels.clone(),
            samples: self.samples.extract_if(.., |sample| sample.millis <= last_ms).collect(),
            histograms: self.histograms.extract_if(.., |sample| sample.millis <= last_ms).collect(),
        }
    }
}

/// The encoded series of a reply, with their samples of these times.
pub fn series(mut reply: Bytes, millis: RangeInclusive<i64>) -> Result<Vec<Bytes>> {
    let mut all = Vec::new();
    while !reply.is_empty() {
        let rest = reply.clone();
        let length = prost::decode_length_delimiter(&mut reply)?;
        let sum = reply.try_get_u32()?;
        // An error that comes after the reply's head follows its frames as text.
        ensure!(
            length <= reply.len(),
            "the source's reply breaks off with {:?}",
            super::excerpt(&rest)
        );
        let frame = reply.split_to(length);
        ensure!(checksum(Crc32Iscsi, &frame) == u64::from(sum), "the source's reply is damaged");
        for ChunkedSeries { labels, chunks } in Frame::decode(frame)?.series {
            let mut series = Series { labels, ..Series::default() };
            for Chunk { encoding, data } in chunks {
                let decoded = match encoding {
                    1 => chunks::floats(&data).map(|samples| series.samples.extend(samples)),
                    2 => chunks::integer_histograms(&data)
                        .map(|histograms| series.histograms.extend(histograms)),
                    3 => chunks::float_histograms(&data)
                        .map(|histograms| series.histograms.extend(histograms)),
                    _ => bail!("the source sent a chunk in the unknown encoding {encoding}"),
                };
                decoded.context("the source sent a damaged chunk")?;
            }
            series.samples.retain(|sample| millis.contains(&sample.millis));
            series.histograms.retain(|histogram| millis.contains(&histogram.millis));
            all.push(series.encode_to_vec().into());
        }
    }
    Ok(all)
}
