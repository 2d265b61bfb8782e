//! What a part goes through before it is logged.

use bytes::Bytes;
use treering_columns::cursor::damaged;
use treering_core::{
    Bounds, Labels, Reason, Refusals, Result, Tenant, TimeRange, Timestamp, annex,
};

use crate::{
    active::{ActiveStreams, Tenure},
    part::{Body, Part, PartWriter},
    stream::StreamId,
};

const EXAMPLE_BYTES: usize = 300;

pub(crate) struct Admitted {
    /// The part without its refused streams.
    pub record: Bytes,
    /// Empty if all were refused.
    pub time: TimeRange,
    pub refusals: Refusals,
}

pub(crate) fn admit(
    record: Bytes,
    bounds: Bounds,
    active: &ActiveStreams,
    tenure: &Tenure,
) -> Result<Admitted> {
    let part = Part::parse(&record)?;
    let tenant = Tenant::from_stored(part.tenant);
    let (streams, time) = check(part.clone(), tenant.seed(), bounds)?;
    // Of the annexes, only that of exemplars has streams that a sender's labels make.
    let is_limited = part.tenant.split_once('/').is_none_or(|(_, own)| own == annex::EXEMPLARS);
    let refused =
        if is_limited { active.admit(tenant.seed(), &streams, tenure) } else { Vec::new() };
    let mut refusals = Refusals::default();
    if refused.is_empty() {
        return Ok(Admitted { record, time, refusals });
    }

    let (mut kept, mut time, mut row) = (PartWriter::new(&tenant, 0), TimeRange::EMPTY, 0);
    for (position, section) in part.enumerate() {
        let section = section?;
        let body = Body::parse(section.body)?;
        let rows = row..row + body.clone().count() as u32;
        row = rows.end;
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
    Ok(Admitted { record: kept.finish(), time, refusals })
}

/// Once in the log, a part must flush, so all of it is checked first. Returns each section's
/// stream, and the time of all.
fn check(part: Part<'_>, tenant_seed: u64, bounds: Bounds) -> Result<(Vec<StreamId>, TimeRange)> {
    let (mut streams, mut time) = (Vec::new(), TimeRange::EMPTY);
    for section in part {
        let section = section?;
        let body = Body::parse(section.body)?;
        let id = StreamId::new(tenant_seed, &body.labels);
        if id.key() != section.key {
            return Err(damaged("a stream's key"));
        }
        bounds.check(section.key, section.first)?;
        bounds.check(section.key, section.last)?;
        let (mut first, mut last) = (Timestamp::MAX, Timestamp::MIN);
        for entry in body {
            let own = Timestamp(entry?.time);
            (first, last) = (first.min(own), last.max(own));
        }
        if (first, last) != (section.first, section.last) || first > last {
            return Err(damaged("a section's times"));
        }
        streams.push(id);
        time = time.hull(section.time());
    }
    Ok((streams, time))
}
