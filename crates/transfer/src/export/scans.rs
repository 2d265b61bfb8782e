//! Downloads a window's scan.

use std::{fs::File, io::Write, path::Path};

use anyhow::{Context, Result, bail};
use parquet::file::metadata::ParquetMetaDataReader;
use reqwest::{Method, RequestBuilder};
use treering_client::Target;
use treering_scan::FAILURE_MARK;

use crate::{
    Scope, Window, show_millis,
    source::{body, excerpt, reach},
};

/// Enough of a reply's end to find why its scan failed.
const TAIL_BYTES: usize = 4096;

pub struct Scans(RequestBuilder);

impl Scans {
    pub fn new(target: &Target, scope: &Scope) -> Result<Self> {
        let path = format!("/scan/{}.parquet", scope.signal.name());
        Ok(Self(scope.as_tenant(target.request(Method::GET, &path)?)))
    }

    /// Returns how many rows the file has, once it is whole and on disk.
    pub async fn download(&self, window: Window, query: Option<&str>, path: &Path) -> Result<u64> {
        let request = self.0.try_clone().context("the address or token is not valid")?;
        let [start, end] =
            [window.first_ms, window.last_ms + 1].map(|millis| millis as f64 / 1000.0);
        let request = request.query(&[("start", start), ("end", end)]);
        let mut reply = reach(request.query(query.map(|text| ("query", text)).as_slice())).await?;
        if !reply.status().is_success() {
            return body(reply).await.map(|_| 0);
        }
        let unwritable = || format!("cannot write {}", path.display());
        let mut file = File::create(path).with_context(unwritable)?;
        let mut tail = Vec::new();
        loop {
            match reply.chunk().await {
                Ok(None) => break,
                Ok(Some(bytes)) => {
                    file.write_all(&bytes).with_context(unwritable)?;
                    tail.extend_from_slice(&bytes[bytes.len().saturating_sub(TAIL_BYTES)..]);
                    tail.drain(..tail.len().saturating_sub(TAIL_BYTES));
                }
                Err(error) => {
                    let tail = String::from_utf8_lossy(&tail);
                    let cause = match tail.rsplit_once(FAILURE_MARK) {
                        Some((_, cause)) => excerpt(cause.as_bytes()),
                        None => error.without_url().to_string(),
                    };
                    bail!("the scan from {} was cut off: {cause}", show_millis(window.first_ms));
                }
            }
        }
        file.sync_all().with_context(unwritable)?;
        // A proxy may have ended a broken reply as if it were whole.
        let described = ParquetMetaDataReader::new().parse_and_finish(&File::open(path)?);
        Ok(described.context("the reply is no whole Parquet file")?.file_metadata().num_rows()
            as u64)
    }
}
