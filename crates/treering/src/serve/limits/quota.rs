//! The limits on a file of limits. Every node holds each named tenant's settings apart, those that it
//! inherits too, so a short file can stand for a great deal.

use treering_core::{Error, Matcher, Result, policy::Terms, wire};

const MAX_MIB: usize = 16;
const MAX_COMPILED_MIB: usize = 128;

/// What the blocks that have been read so far take.
#[derive(Default)]
pub struct Quota {
    bytes: usize,
    compiled_bytes: usize,
}

impl Quota {
    pub fn add(&mut self, terms: &Terms) -> Result<()> {
        let dropping = terms.dropped_lines.erasures.iter().map(|erasure| &erasure.subject);
        let subjects = dropping.chain(terms.expiries.iter().map(|expiry| &expiry.subject));
        let blocking = terms.blocked_queries.iter().map(|(matcher, _)| matcher);
        let matchers = subjects.flat_map(|subject| subject.all_matchers()).chain(blocking);
        self.compiled_bytes += matchers.map(Matcher::compiled_bytes).sum::<usize>();
        self.bytes += wire::encode_tagged(terms).len();
        let limit = if self.bytes > MAX_MIB << 20 {
            format!("all tenants' settings may take {MAX_MIB} MiB")
        } else if self.compiled_bytes > MAX_COMPILED_MIB << 20 {
            format!("all tenants' patterns may compile to {MAX_COMPILED_MIB} MiB")
        } else {
            return Ok(());
        };
        Err(Error::Limit(format!("{limit}, and the block `limits` counts for each that is named")))
    }
}
