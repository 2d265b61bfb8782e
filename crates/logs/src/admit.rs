//! What a part goes through before it is logged.

use std::ops::Range;

use bytes::Bytes;
use treering_columns::cursor::damaged;
use treering_core::{Labels, Reason, Refusals, Result, Tenant, TimeRange, Timestamp, internal};
use treering_engine::Bounds;

use crate::{
    active::{ActiveStreams, Tenure},
    part::{Body, Part, PartWriter, Section},
    stream::StreamId,
};

const EXAMPLE_BYTES: usize = 300;

pub(crate) struct Admitted {
    /// The part without its refused streams.
    pub record: Bytes,
    /// Empty if all were refused.
    pub time: TimeRange,
    pub refusals: Refusals,
    /// The row of the sender's part at which each of the record's sections begins.
    pub first_rows: Vec<u32>,
}

pub(crate) fn admit(
    record: Bytes,
    bounds: Bounds,
    now: Timestamp,
    active: &ActiveStreams,
    tenure: &Tenure,
) -> Result<Admitted> {
    let part = Part::parse(&record)?;
    let tenant = Tenant::from_stored(part.tenant);
    let Checked { streams, sections, time } = check(part.clone(), tenant.seed(), bounds)?;
    // Of the internal tenants, only that of exemplars has streams that a sender's labels make.
    let is_limited =
        part.tenant.split_once('/').is_none_or(|(_, suffix)| suffix == internal::EXEMPLARS);
    let refused =
        if is_limited { active.admit(tenant.seed(), &streams, now, tenure) } else { Vec::new() };
    let mut refusals = Refusals::default();
    let admitted =
        sections.iter().enumerate().filter(|numbered| refused.binary_search(&numbered.0).is_err());
    let first_rows = admitted.map(|(_, section)| section.rows.start).collect();
    if refused.is_empty() {
        return Ok(Admitted { record, time, refusals, first_rows });
    }

    let mut kept = PartWriter::new(&tenant, 0);
    let mut time = TimeRange::EMPTY;
    for (position, CheckedSection { section, rows }) in sections.into_iter().enumerate() {
        let body = Body::parse(section.body)?;
        if refused.binary_search(&position).is_err() {
            kept.copy(&section);
            time = time.hull(section.time());
            continue;
        }
        let cause = || {
            let labels = Labels::from_packed(body.labels.packed()).to_string();
            format!(
                "tenant {tenant} may have {} active streams on one writer (--tenant-streams), and \
                 one service half as many: keep ids in structured metadata, and not in labels. \
                 This new stream is refused: {}",
                active.limit(tenant.seed()),
                &labels[..labels.floor_char_boundary(EXAMPLE_BYTES)]
            )
        };
        rows.for_each(|row| refusals.add_row(Reason::StreamLimit, row, cause));
    }
    Ok(Admitted { record: kept.finish(), time, refusals, first_rows })
}

struct Checked<'a> {
    streams: Vec<(StreamId, Timestamp)>,
    sections: Vec<CheckedSection<'a>>,
    time: TimeRange,
}

struct CheckedSection<'a> {
    section: Section<'a>,
    rows: Range<u32>,
}

/// Once in the log, a part must flush, so all of it is checked first.
fn check(part: Part<'_>, tenant_seed: u64, bounds: Bounds) -> Result<Checked<'_>> {
    let mut streams = Vec::new();
    let mut sections = Vec::new();
    let mut time = TimeRange::EMPTY;
    let mut row = 0;
    for section in part {
        let section = section?;
        let body = Body::parse(section.body)?;
        let id = StreamId::new(tenant_seed, &body.labels, bounds.key_scheme.heeds_zones());
        if id.key() != section.key {
            return Err(damaged("a stream's key"));
        }
        bounds.check(section.key, section.first)?;
        bounds.check(section.key, section.last)?;
        let mut first = Timestamp::MAX;
        let mut last = Timestamp::MIN;
        let first_row = row;
        for entry in body {
            let entry_time = Timestamp(entry?.time);
            first = first.min(entry_time);
            last = last.max(entry_time);
            row += 1;
        }
        if (first, last) != (section.first, section.last) || first > last {
            return Err(damaged("a section's times"));
        }
        streams.push((id, section.last));
        sections.push(CheckedSection { section, rows: first_row..row });
        time = time.hull(section.time());
    }
    Ok(Checked { streams, sections, time })
}
