//! What decoding a request needs, and what it gives.

use std::sync::Arc;

use treering_core::{
    Batch, Error, KeyScheme, Labels, LabelsRef, Reason, Refusals, Result, Selectors, Tenant,
    Timestamp,
    relabel::{Relabelling, Translation},
};
use treering_metrics::{SampleBatch, hides_team};

use crate::{
    counts::Origins,
    memory::Memory,
    otlp::{Deltas, Moves},
    samples::{Refused, describe},
    spellings::{Difference, Spelled},
};

/// The metadata that this gateway stored lately.
pub(crate) struct SeenMetadata {
    /// Seeded for each gateway, so that what a thread remembers of one gateway says nothing of another.
    pub hasher: foldhash::quality::RandomState,
    pub hashes: quick_cache::sync::Cache<u64, ()>,
}

impl SeenMetadata {
    pub fn new(entries: usize) -> Self {
        Self { hasher: Default::default(), hashes: quick_cache::sync::Cache::new(entries) }
    }
}

pub(crate) struct Context<'a> {
    pub tenant: &'a Tenant,
    pub key_scheme: KeyScheme,
    /// Dates metric metadata, which has no time of its own. No record is ever given it.
    pub now: Timestamp,
    /// See [`treering_core::Sink::identity_switch`].
    pub identity_switch: Timestamp,
    /// See [`treering_core::Sink::finer_identity_from`].
    pub finer_identity_from: Timestamp,
    /// See [`treering_core::Sink::version_5_from`].
    pub version_5_from: Timestamp,
    /// See [`treering_core::Sink::version_6_from`].
    pub version_6_from: Timestamp,
    /// The hash of the request's `Idempotency-Key`.
    pub request_key: Option<u64>,
    /// See [`treering_core::TenantLimits::reject_unidentified_lines`].
    pub rejects_unidentified_lines: bool,
    pub seen_metadata: &'a SeenMetadata,
    /// See [`treering_core::Overrides::last_removal`].
    pub last_removal: u64,
    pub relabel: &'a Relabelling,
    /// Whether that has rules for this request, at any time. Its translations apply even if not.
    pub has_rules: bool,
    /// See [`treering_core::WritePolicy::map_time`].
    pub map_time: Timestamp,
    /// Whether `treering import` sent the request.
    pub is_import: bool,
    /// What its sender may write, unless that is all of the tenant.
    pub allowed: Option<&'a Selectors>,
    /// Whether the import's source has applied `relabel` already.
    pub is_relabelled: bool,
    /// Whether the tenant has declared that no two of its senders share a resource.
    pub has_single_senders: bool,
    /// What came of the claims of an earlier decoding.
    pub moves: &'a Moves,
    /// See [`crate::spellings::Judge::compare`].
    pub compare: &'a dyn Fn(&Spelled, &mut Difference),
    /// The most that a request may grow to, where its records repeat shared labels.
    pub max_expanded_bytes: usize,
    pub memory: Memory<'a>,
}

pub(crate) struct Decoded {
    pub records: Arc<dyn Batch>,
    /// The same, if they are samples.
    pub samples: Option<Arc<SampleBatch>>,
    pub exemplars: Option<Arc<dyn Batch>>,
    /// With the hashes to remember once it is stored.
    pub metadata: Option<(Arc<dyn Batch>, Vec<u64>)>,
    pub refusals: Refusals,
    pub origins: Origins,
    pub deltas: Deltas,
    /// The bytes of labels and text that the batches copied.
    pub expanded_bytes: usize,
}

impl Decoded {
    pub fn new(records: impl Batch, refusals: Refusals, expanded_bytes: usize) -> Self {
        Self::shared(Arc::new(records), refusals, expanded_bytes)
    }

    pub fn of_samples(samples: SampleBatch, refusals: Refusals, expanded_bytes: usize) -> Self {
        let samples = Arc::new(samples);
        Self { samples: Some(samples.clone()), ..Self::shared(samples, refusals, expanded_bytes) }
    }

    fn shared(records: Arc<dyn Batch>, refusals: Refusals, expanded_bytes: usize) -> Self {
        let origins = Origins::default();
        Self {
            records,
            samples: None,
            exemplars: Default::default(),
            metadata: Default::default(),
            refusals,
            origins,
            deltas: Default::default(),
            expanded_bytes,
        }
    }
}

impl<'a> Context<'a> {
    /// The labels that the tenant's rules give a series' sample of this time, unless they drop it.
    pub fn relabelled(&self, sent: Labels, time: Timestamp) -> Result<Option<Labels>> {
        if self.is_relabelled || !self.has_rules {
            return Ok(Some(sent));
        }
        if self.relabel.is_undecided(&sent, time, self.map_time) {
            return Err(about_to_start());
        }
        Ok(self.relabel.apply(sent, time))
    }

    /// The translation of this time. It fails while that may yet give way to one which, for the
    /// caller's sample, is not `alike`.
    pub fn translation_at(
        &self,
        time: Timestamp,
        alike: impl Fn(&Translation, &Translation) -> bool,
    ) -> Result<&'a Translation> {
        let translation = self.relabel.translation_at(time);
        if self.relabel.may_be_taken_over(time, self.map_time)
            && !alike(translation, self.relabel.translation())
        {
            return Err(about_to_start());
        }
        Ok(translation)
    }

    /// Refuses a series or stream that its sender may not write, given its labels as they are stored.
    pub fn check_allowed(&self, labels: &LabelsRef<'_>) -> Result<(), Refused> {
        if self.allowed.is_none_or(|allowed| allowed.has(labels) && !hides_team(labels, allowed)) {
            return Ok(());
        }
        let cause = format!("{} lies outside these credentials' selectors", describe(labels));
        Err((Reason::Forbidden, cause))
    }

    pub fn check_expansion(&self, expanded_bytes: usize) -> Result<()> {
        if expanded_bytes <= self.max_expanded_bytes {
            return self.memory.cover_text(expanded_bytes);
        }
        Err(Error::Limit(format!(
            "the request's records come to more than {} bytes with their shared labels and \
             buckets written out (4 times --max-request-size): send smaller batches",
            self.max_expanded_bytes
        )))
    }
}

fn about_to_start() -> Error {
    Error::Unavailable("the tenant's new relabelling is about to start".into())
}

/// The start of a user's text, for a message.
pub(crate) fn excerpt(text: &str) -> &str {
    &text[..text.floor_char_boundary(200)]
}
