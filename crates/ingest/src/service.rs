//! The path that every write takes: admit, decode, store, count.

use std::{
    cell::RefCell, collections::BTreeMap, future::poll_fn, pin::pin, sync::Arc, time::Duration,
};

use axum::Router;
use bytes::Bytes;
use metrics::{Counter, Histogram, counter, histogram};
use object_store::{ObjectStore, memory::InMemory};
use parking_lot::Mutex;
use scopeguard::{ScopeGuard, guard};
use tokio::{
    runtime::{Handle, RuntimeFlavor},
    task::block_in_place,
    time::Instant,
};
use treering_core::{
    Batch, Error, Headroom, LINE, LabelsRef, Overrides, Reason, Refusals, Result, Signal, Sink,
    TimeRange, Timestamp, WritePolicy,
    budget::Turns,
    internal,
    relabel::Relabelling,
    setbacks::{Setbacks, Spell, flow},
};
use treering_engine::Databases;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    admission::{Admission, Permit, Turn},
    body::Encoding,
    counts::Counts,
    decoded::{Context, Decoded, SeenMetadata, excerpt},
    grpc, http,
    ledger::{Cause, Ledger, Sender},
    loki,
    memory::Memory,
    otlp,
    parts::PartsMemory,
    remote_write,
    samples::describe,
    spellings::{Judge, Spellings},
};

/// A larger body takes so long that its thread first hands its other tasks, and the sockets, on.
const LARGE_BODY_BYTES: usize = 512 << 10;
/// A body that decompresses to this size also counts as large, since decoding it may take seconds.
const LARGE_PLAIN_BYTES: usize = 4 << 20;
const MAX_EXPANSION: usize = 4;
/// Parsed JSON takes about this many times its text.
const JSON_MEMORY_FACTOR: usize = 6;
/// What a row takes in its batch and its part, apart from labels and text.
const ROW_BYTES: usize = 80;
/// Senders time out after 5 s or more. One that leaves before this has stopped, and will not resend.
const LEAST_PATIENCE: Duration = Duration::from_secs(4);
const METADATA_ENTRIES: usize = 1 << 18;

#[derive(Clone)]
pub struct Config {
    /// After decompression.
    pub max_request_bytes: usize,
    /// For all requests in flight.
    pub memory_bytes: usize,
    pub headroom: Headroom,
    /// For each tenant and signal, on this node.
    pub tenant_records_per_sec: u64,
    pub overrides: Overrides,
    pub ledger: Ledger,
    pub setbacks: Setbacks,
    /// How many requests are decoded at once. The runtime needs two threads more, for parts and for sockets.
    pub cores: usize,
    /// The bucket, for the spellings that format 2 stored.
    pub store: Arc<dyn ObjectStore>,
    /// Read only for the deltas of times that came from a backup.
    pub databases: Option<Arc<dyn Databases>>,
    /// Dates metric metadata, so it must not rest on this node's clock alone.
    pub now: Arc<dyn Fn() -> Timestamp + Send + Sync>,
}

impl Config {
    /// Makes one for tests and benchmarks, with an empty bucket and a clock that stands at `now`.
    pub fn unlimited(now: Timestamp) -> Self {
        Self {
            max_request_bytes: 1 << 30,
            memory_bytes: 4 << 30,
            headroom: Headroom::default(),
            tenant_records_per_sec: u64::MAX,
            overrides: Overrides::default(),
            ledger: Ledger::default(),
            setbacks: Setbacks::default(),
            cores: 1,
            store: Arc::new(InMemory::new()),
            databases: None,
            now: Arc::new(move || now),
        }
    }
}

/// The write endpoints of one node.
pub struct Ingest {
    sink: Arc<dyn Sink>,
    pub(crate) config: Config,
    admission: Arc<Admission>,
    seen_metadata: SeenMetadata,
    spellings: Spellings,
    /// By signal, since looking them up would show in the cost of a small request.
    meters: [(Counter, Histogram); 3],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    RemoteWrite1,
    RemoteWrite2,
    ImportedDeltas,
    ImportedClaims,
    ImportedRelabelled,
    LokiProtobuf,
    LokiJson,
    OtlpProtobuf,
    OtlpJson,
}

/// What a request came to, once all of it is durable or refused for good.
pub(crate) struct Stored {
    pub refusals: Refusals,
    pub counts: Counts,
    /// How many points of each service were refused for want of a sender.
    unnamed: BTreeMap<String, u64>,
}

/// What the decodings of one request share. Its deltas' claims hold only under the same limits.
struct Decodings<'a> {
    by: &'a WritePolicy,
    relabel: &'a Relabelling,
    has_single_senders: bool,
    moves: otlp::Moves,
}

impl Ingest {
    /// The routes, which expect a [`Tenant`] among each request's extensions. A
    /// [`treering_core::Confinement`] there limits what it may write.
    pub fn router(sink: Arc<dyn Sink>, config: Config) -> Router {
        let admission = Admission::new(
            config.memory_bytes,
            config.headroom.clone(),
            (sink.turns().unwrap_or_else(|| Turns::new(config.cores)), config.cores),
            config.tenant_records_per_sec,
            config.overrides.clone(),
        );
        let seen_metadata = SeenMetadata::new(METADATA_ENTRIES);
        let meters = Signal::ALL.map(Signal::as_str).map(|signal| {
            let records = counter!("treering_records_total", "signal" => signal);
            (records, histogram!("treering_write_duration_seconds", "signal" => signal))
        });
        let spellings = Spellings::new(config.store.clone());
        let ingest = Arc::new(Self { sink, config, admission, seen_metadata, spellings, meters });
        http::routes().merge(grpc::routes()).with_state(ingest)
    }

    pub(crate) fn permit(&self, sender: &Sender, signal: Signal) -> Permit {
        let mut permit = self.admission.permit((sender.tenant.clone(), signal), Instant::now());
        permit.confinement = sender.confinement.clone();
        permit
    }

    /// Waits for a turn on a core, and decodes and stores a body. Dropping the future stops it.
    pub(crate) async fn take(
        &self,
        (format, request_key): (Format, Option<u64>),
        encodings: Vec<Encoding>,
        body: Bytes,
        mut permit: Permit,
    ) -> Result<Stored> {
        let writers = |permit: &Permit| self.sink.check_room(permit.tenant(), permit.signal());
        let turn = Mutex::new(Some(permit.take_turn(writers).await?));
        // This thread may be the one that watches the sockets, and has tasks in line behind this one.
        tokio::task::yield_now().await;
        permit.digest = Some(xxh3_64(&body));
        let mut is_large = body.len() > LARGE_BODY_BYTES;
        let mut store = pin!(self.store((format, request_key), &encodings, body, permit, &turn));
        // The first poll decodes, routes and encodes. The others only wait for the writers.
        poll_fn(|context| {
            let polled = apart_if(std::mem::take(&mut is_large), || store.as_mut().poll(context));
            *turn.lock() = None;
            polled
        })
        .await
    }

    async fn store(
        &self,
        format: (Format, Option<u64>),
        encodings: &[Encoding],
        body: Bytes,
        mut permit: Permit,
        turn: &Mutex<Option<Turn>>,
    ) -> Result<Stored> {
        let started = Instant::now();
        let known = self.config.overrides.policy();
        let without_map = || WritePolicy { policy: known.clone(), map_time: Timestamp::MAX };
        let by = self.sink.policy_for_write().await?.unwrap_or_else(without_map);
        let policy = &by.policy;
        if policy.version > known.version {
            self.config.overrides.set_policy(policy.clone());
        }
        let decoded = self.decode_settled(format, encodings, &body, &by, &mut permit, turn).await?;
        let (endings, ending_bytes) =
            self.endings(format, (encodings, body), (&by, &decoded), &mut permit)?;
        let Decoded {
            records,
            exemplars,
            metadata,
            mut refusals,
            origins,
            expanded_bytes,
            deltas,
            ..
        } = decoded;
        let unnamed = deltas.into_unnamed();
        let rows = records.places().len();
        // Lines and spans are copied into parts, and a series' labels seldom are.
        let tenant = permit.tenant().clone();
        let signal = permit.signal();
        let copies = if signal == Signal::Metrics { 1 } else { 2 };
        let sent = rows + refusals.count() as usize;
        permit.decoded(expanded_bytes * copies + rows * ROW_BYTES + ending_bytes);
        let side_batches = exemplars.iter().chain(metadata.iter().map(|(batch, _)| batch));
        let all_rows = rows + side_batches.map(|batch| batch.places().len()).sum::<usize>();
        let bytes_with = |records: usize| expanded_bytes + records * number_bytes(signal);
        permit.spend((sent, bytes_with(all_rows + refusals.count() as usize)), Instant::now())?;
        let parts = PartsMemory::new(permit, expanded_bytes + rows * ROW_BYTES + ending_bytes);

        let by_limits = [Reason::Dropped, Reason::NoSender, Reason::Unidentified];
        if by_limits.into_iter().any(|reason| refusals.has(reason)) {
            self.sink.confirm_rules(&tenant, policy).await?;
        }
        let (metadata, described) = metadata.unzip();
        let relabelled_by =
            (signal == Signal::Metrics).then(|| policy.terms(&tenant).rules_changed_by);
        let charging = |batch| parts.charging(batch, relabelled_by);
        let write = |batch: Option<_>| self.write(batch.map(charging));
        let (mut of_records, of_exemplars, of_metadata) =
            tokio::try_join!(write(Some(records.clone())), write(exemplars), write(metadata))
                .map_err(|error| parts.refusal(error))?;
        // They come after the samples, among which may be the first of the series that they end.
        for markers in endings {
            Box::pin(write(Some(markers))).await.map_err(|error| parts.refusal(error))?;
        }
        if of_metadata.is_empty() {
            described
                .into_iter()
                .flatten()
                .for_each(|hash| self.seen_metadata.hashes.insert(hash, ()));
        }

        of_records.name_records(|row| describe_row(&*records, row));
        let refused = of_records.count();
        let all_refused = refused + of_exemplars.count() + of_metadata.count();
        let counts = origins.count(rows, &of_records, &of_exemplars);
        [of_records, of_exemplars, of_metadata].into_iter().for_each(|more| refusals.merge(more));
        let (stored, duration) = &self.meters[signal as usize];
        let kept = (rows as u64).saturating_sub(refused);
        stored.increment(kept);
        duration.record(started.elapsed());
        let all_kept = (all_rows as u64).saturating_sub(all_refused);
        let bytes = bytes_with(all_rows) as u64 * all_kept / (all_rows as u64).max(1);
        self.config.ledger.note_stored(&tenant, signal, kept, bytes);
        Ok(Stored { refusals, counts, unnamed })
    }

    /// Decodes a body, and again if it needs format 2's spellings or a delta has had to move.
    async fn decode_settled(
        &self,
        format: (Format, Option<u64>),
        encodings: &[Encoding],
        body: &Bytes,
        by: &WritePolicy,
        permit: &mut Permit,
        turn: &Mutex<Option<Turn>>,
    ) -> Result<Decoded> {
        let mut judge = Judge::new(&self.spellings, permit.tenant());
        let mut shared = self.decodings(by, &by.policy.terms(permit.tenant()).relabel, permit);
        loop {
            let plain = self.decompress(encodings, body.clone(), permit)?;
            let is_large = plain.len() > LARGE_PLAIN_BYTES;
            if is_large && let Some(turn) = &mut *turn.lock() {
                turn.limit();
            }
            let decoded =
                apart_if(is_large, || self.decode(format, plain, (&mut judge, &shared), permit))?;
            if judge.has_read_all()
                && (decoded.deltas.claims.is_empty() || !shared.moves.is_empty())
            {
                return Ok(decoded);
            }
            // Its turn on a core ends here, since either takes a round trip to the bucket.
            permit.decoded(body.len() + decoded.expanded_bytes);
            if !judge.has_read_all() {
                drop(decoded);
                judge.read_missed().await.map_err(|error| Error::Unavailable(error.to_string()))?;
            } else {
                let erased = self.sink.erased(&decoded.records).await;
                let erased = erased.map_err(|error| Error::Unavailable(error.to_string()))?;
                let unclaimed = self.unclaimed(&decoded).await?;
                let write = |claims| self.write(Some(claims));
                shared.moves = otlp::settle(
                    permit.tenant(),
                    self.sink.key_scheme(),
                    &decoded.deltas,
                    &erased,
                    &unclaimed,
                    write,
                )
                .await?;
                if shared.moves.is_empty() {
                    return Ok(decoded);
                }
            }
            permit.decoded(body.len());
        }
    }

    fn decodings<'a>(
        &self,
        by: &'a WritePolicy,
        relabel: &'a Relabelling,
        permit: &Permit,
    ) -> Decodings<'a> {
        let has_single_senders = self.config.overrides.of(permit.tenant().seed()).single_senders;
        Decodings { by, relabel, has_single_senders, moves: otlp::Moves::default() }
    }

    fn decompress(
        &self,
        encodings: &[Encoding],
        body: Bytes,
        permit: &mut Permit,
    ) -> Result<Bytes> {
        encodings.iter().try_fold(body, |body, encoding| {
            encoding.decompress(body, self.config.max_request_bytes, permit)
        })
    }

    /// Stale markers for the series that a request's samples had before a recent change of labels, so that no
    /// sum has both. The body is decoded once more for each such change. Also returns about how many bytes they take.
    fn endings(
        &self,
        format: (Format, Option<u64>),
        (encodings, body): (&[Encoding], Bytes),
        (by, decoded): (&WritePolicy, &Decoded),
        permit: &mut Permit,
    ) -> Result<(Vec<Arc<dyn Batch>>, usize)> {
        let relabel = &by.policy.terms(permit.tenant()).relabel;
        let mut all = Vec::<Arc<dyn Batch>>::new();
        let mut bytes = 0;
        // An import's run sends only what the source has stored, with its markers.
        let may_have_any = relabel.start() > Timestamp::MIN && permit.import.is_none();
        let Some(samples) = decoded.samples.as_ref().filter(|_| may_have_any) else {
            return Ok((all, bytes));
        };
        let times = TimeRange::around(samples.places().iter().map(|&(_, time)| time));
        for (shown, former) in relabel.lately_replaced(times) {
            let plain = self.decompress(encodings, body.clone(), permit)?;
            let mut judge = Judge::new(&self.spellings, permit.tenant());
            let shared = self.decodings(by, &former, permit);
            let is_large = plain.len() > LARGE_PLAIN_BYTES;
            match apart_if(is_large, || self.decode(format, plain, (&mut judge, &shared), permit)) {
                Ok(Decoded { samples: Some(former), expanded_bytes, .. }) => {
                    all.push(Arc::new(samples.ending_former(&former, shown)));
                    bytes += expanded_bytes + former.len() * ROW_BYTES;
                }
                // No good sample is refused for the sake of a marker.
                Err(error) if !is_final(&error) => return Err(error),
                _ => {}
            }
        }
        Ok((all, bytes))
    }

    async fn unclaimed(&self, decoded: &Decoded) -> Result<otlp::Unclaimed> {
        let Some(databases) = &self.config.databases else {
            return Ok(otlp::Unclaimed::default());
        };
        let restored_below = self.sink.restored_below();
        let found = otlp::Unclaimed::find(
            databases,
            self.sink.key_scheme(),
            restored_below,
            &decoded.deltas,
            &*decoded.records,
        );
        Box::pin(found).await.map_err(|error| Error::Unavailable(error.to_string()))
    }

    /// Counts what a write refuses, or that it fails as a whole. One that is dropped, because its
    /// sender has left, has failed too.
    pub(crate) async fn reporting(
        &self,
        sender: &Sender,
        signal: Signal,
        write: impl Future<Output = Result<Stored>>,
    ) -> Result<Stored> {
        let started = Instant::now();
        let abandoned = guard((), |()| {
            if started.elapsed() >= LEAST_PATIENCE {
                self.note_setback(sender, signal, started);
            }
            let cause = format!("the sender stopped waiting after {:.1?}", started.elapsed());
            self.report_failure(sender, signal, &Error::Unavailable(cause));
        });
        let outcome = write.await;
        ScopeGuard::into_inner(abandoned);
        if outcome.as_ref().is_err_and(|error| !is_final(error)) {
            self.note_setback(sender, signal, started);
        }
        let mut stored = outcome.inspect_err(|error| self.report_failure(sender, signal, error))?;
        let Config { ledger, now, .. } = &self.config;
        let name = signal.as_str();
        for refusal in stored.refusals.iter() {
            let reason = refusal.reason.as_str();
            let count = refusal.count;
            counter!("treering_refused_records_total", "signal" => name, "reason" => reason)
                .increment(count);
            if refusal.reason != Reason::NoSender {
                let cause = Cause { reason, example: &refusal.example, service: None };
                ledger.note_refused(sender, signal, cause, Some(count), now());
            }
        }
        for (service, &count) in &stored.unnamed {
            let reason = Reason::NoSender.as_str();
            let example = &otlp::no_sender_cause(service);
            let cause = Cause { reason, example, service: Some(service) };
            ledger.note_refused(sender, signal, cause, Some(count), now());
        }
        stored.refusals.hide(Reason::Dropped);
        Ok(stored)
    }

    /// Has alerts wait for a sender that will try again. No alert waits for the past that an import brings.
    fn note_setback(&self, sender: &Sender, signal: Signal, started: Instant) {
        if !sender.is_import {
            let last_ms = (self.config.now)().millis();
            let spell = Spell { first_ms: last_ms - started.elapsed().as_millis() as i64, last_ms };
            self.config.setbacks.note_refusal(flow(&sender.tenant, signal), spell);
        }
    }

    pub(crate) fn report_failure(&self, sender: &Sender, signal: Signal, error: &Error) {
        let Config { ledger, now, .. } = &self.config;
        let name = signal.as_str();
        let cause = match error {
            Error::Invalid(_) => "malformed",
            Error::Limit(_) | Error::TooLarge(_) => "too_large",
            _ => "unavailable",
        };
        counter!("treering_failed_writes_total", "signal" => name, "cause" => cause).increment(1);
        let cause = Cause { reason: cause, example: &error.to_string(), service: None };
        ledger.note_refused(sender, signal, cause, None, now());
        tracing::debug!(signal = name, %error, "a write failed");
    }

    fn decode(
        &self,
        (format, request_key): (Format, Option<u64>),
        body: Bytes,
        (judge, Decodings { by, relabel, has_single_senders, moves }): (
            &mut Judge<'_>,
            &Decodings<'_>,
        ),
        permit: &mut Permit,
    ) -> Result<Decoded> {
        if matches!(format, Format::LokiJson | Format::OtlpJson) {
            let usual = body.len() * JSON_MEMORY_FACTOR;
            let is_loki = matches!(format, Format::LokiJson);
            permit.grow(if is_loki { loki::reading_bytes(&body, usual) } else { usual })?;
        }
        let tenant = permit.tenant().clone();
        let signal = permit.signal();
        let WritePolicy { policy, map_time } = by;
        let is_import = permit.is_import;
        let confinement = permit.confinement.clone();
        let allowed = confinement.visible(&tenant);
        // An import's run has compared its records with those that are stored, and relabelled its deltas.
        let has_run = permit.import.is_some();
        let is_as_stored = matches!(format, Format::ImportedDeltas | Format::ImportedClaims);
        let is_relabelled = format == Format::ImportedRelabelled;
        if (is_as_stored || is_relabelled) && !has_run {
            return Err(Error::Invalid("only the run of an import may send this message".into()));
        }
        let claims = (format == Format::ImportedClaims).then(|| tenant.internal(internal::DELTAS));
        let permit = RefCell::new(permit);
        let judge = RefCell::new(judge);
        let take_memory = |bytes| permit.borrow_mut().grow(bytes);
        let context = Context {
            relabel,
            has_rules: !is_as_stored && !relabel.is_empty(),
            map_time: *map_time,
            is_import,
            allowed: allowed.as_deref(),
            is_relabelled,
            key_scheme: self.sink.key_scheme(),
            version_5_from: self.sink.version_5_from(),
            version_6_from: self.sink.version_6_from(),
            tenant: claims.as_ref().unwrap_or(&tenant),
            memory: Memory::new(&take_memory),
            now: (self.config.now)(),
            identity_switch: self.sink.identity_switch(),
            finer_identity_from: self.sink.finer_identity_from(),
            request_key,
            rejects_unidentified_lines: policy.terms(&tenant).limits.reject_unidentified_lines
                && !has_run,
            seen_metadata: &self.seen_metadata,
            last_removal: self.config.overrides.last_removal(&tenant),
            has_single_senders: *has_single_senders,
            moves,
            compare: &|spelled, difference| _ = judge.borrow_mut().compare(spelled, difference),
            max_expanded_bytes: self.config.max_request_bytes.saturating_mul(MAX_EXPANSION),
        };
        match format {
            Format::RemoteWrite1
            | Format::ImportedDeltas
            | Format::ImportedClaims
            | Format::ImportedRelabelled => remote_write::decode_v1(&context, &body),
            Format::RemoteWrite2 => remote_write::decode_v2(&context, &body),
            Format::LokiProtobuf => loki::decode_protobuf(&context, &body),
            Format::LokiJson => loki::decode_json(&context, &body),
            Format::OtlpProtobuf => otlp::decode(&context, signal, body),
            Format::OtlpJson => otlp::decode_json(&context, signal, &body),
        }
    }

    async fn write(&self, batch: Option<Arc<dyn Batch>>) -> Result<Refusals> {
        let Some(batch) = batch.filter(|batch| !batch.places().is_empty()) else {
            return Ok(Refusals::default());
        };
        // Whatever went wrong past decoding is not the sender's fault, so it must try again.
        self.sink.write(batch).await.map_err(|error| match error {
            Error::Overloaded(_) => error,
            _ => Error::Unavailable(error.to_string()),
        })
    }
}

fn describe_row(batch: &dyn Batch, row: u32) -> String {
    let (_, time) = batch.places()[row as usize];
    let labels = describe(&LabelsRef::from_packed(&batch.labels(row)));
    match batch.field(row, LINE).filter(|_| batch.signal() == Signal::Logs) {
        Some(line) => format!("the line {:?} at {} of {labels}", excerpt(line), time.0),
        None => format!("{labels} at {} ms", time.millis()),
    }
}

/// Whether a request that failed so is not sent again.
fn is_final(error: &Error) -> bool {
    matches!(error, Error::Invalid(_) | Error::Limit(_) | Error::TooLarge(_))
}

/// What a record's time and value add to its labels and text, in limits and usage.
fn number_bytes(signal: Signal) -> usize {
    match signal {
        Signal::Metrics => size_of::<i64>() + size_of::<f64>(),
        Signal::Logs => size_of::<i64>(),
        // Spans count as the whole request.
        Signal::Traces => 0,
    }
}

/// Does some work, and if it is long, first hands this thread's other tasks on.
fn apart_if<T>(is_long: bool, work: impl FnOnce() -> T) -> T {
    if is_long && Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread {
        return block_in_place(work);
    }
    work()
}
