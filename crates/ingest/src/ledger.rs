//! What each tenant sends through this gateway, and who is refused. SDKs do not log refusals, so
//! this is where an operator finds them.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    extract::{ConnectInfo, FromRequestParts},
    http::{HeaderValue, StatusCode, header, request::Parts},
};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use treering_core::{Confinement, Signal, Tenant, Timestamp, budget::Lock, imports::RUN_HEADER};
use xxhash_rust::xxh3::xxh3_64;

use crate::throughput::Throughput;

/// How long before the present rate the one lies with which it is compared.
const GROWTH_OVER: Duration = Duration::from_secs(300);
/// Past each of these, the one that was heard from longest ago is forgotten.
const MAX_TENANTS: usize = 2048;
const MAX_REFUSALS: usize = 32;
/// Refusals by service have room of their own, so that they push out no others.
const MAX_SERVICES: usize = 100;
const MAX_TEXT_BYTES: usize = 500;

/// Who sent a request.
pub(crate) struct Sender {
    pub tenant: Tenant,
    /// What it may write.
    pub confinement: Confinement,
    /// The hash of the request's `Idempotency-Key`.
    pub request_key: Option<u64>,
    /// See [`treering_core::Fence::import`].
    pub import: Option<u64>,
    /// Whether `treering import` sent it, with or without a run.
    pub is_import: bool,
    peer: Option<SocketAddr>,
    forwarded_for: Option<HeaderValue>,
    agent: Option<HeaderValue>,
}

impl<S: Sync> FromRequestParts<S> for Sender {
    type Rejection = StatusCode;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, StatusCode> {
        let Parts { extensions, headers, .. } = request;
        Ok(Self {
            tenant: extensions.get().cloned().ok_or(StatusCode::INTERNAL_SERVER_ERROR)?,
            confinement: extensions.get().cloned().unwrap_or_default(),
            request_key: (headers.get("idempotency-key").filter(|key| !key.is_empty()))
                .map(|key| xxh3_64(key.as_bytes())),
            is_import: headers.contains_key(RUN_HEADER),
            import: headers.get(RUN_HEADER).and_then(|id| id.to_str().ok()?.parse().ok()),
            peer: extensions.get().map(|peer: &ConnectInfo<SocketAddr>| peer.0),
            forwarded_for: headers.get("x-forwarded-for").cloned(),
            agent: headers.get(header::USER_AGENT).cloned(),
        })
    }
}

impl Sender {
    /// Such as `10.0.0.7 for 10.1.2.3 (Prometheus/3.14.0)`. Only the first address is not its word.
    fn describe(&self) -> String {
        let text = |value: &HeaderValue| shortened(&String::from_utf8_lossy(value.as_bytes()), 100);
        let peer = self.peer.map(|peer| peer.ip().to_canonical().to_string());
        let forwarded_for = self.forwarded_for.as_ref().map(|value| format!("for {}", text(value)));
        let agent = self.agent.as_ref().map(|value| format!("({})", text(value)));
        Vec::from_iter([peer, forwarded_for, agent].into_iter().flatten()).join(" ")
    }
}

fn shortened(text: &str, bytes: usize) -> String {
    text[..text.floor_char_boundary(bytes)].to_owned()
}

/// One tenant's figures, from one node or summed over several.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct TenantUsage {
    /// Samples, lines and spans.
    pub records_per_second: [f64; 3],
    /// Of their labels, times and contents, before any compression.
    pub bytes_per_second: [f64; 3],
    /// Of all signals, five minutes before, or in the first minute that is counted.
    pub earlier_bytes_per_second: f64,
    /// Which writers count, and not gateways.
    pub active_series: usize,
    /// Newest first.
    pub refusals: Vec<Refused>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refused {
    pub signal: String,
    pub reason: String,
    pub sender: String,
    /// Where the cure lies with a service, its refusals are counted together, whoever sent them.
    pub service: Option<String>,
    /// Whether it counts whole requests, and not records.
    pub is_of_requests: bool,
    pub count: u64,
    pub last_time: Timestamp,
    /// The latest.
    pub example: String,
}

/// Why records or a request were refused.
pub(crate) struct Cause<'a> {
    pub reason: &'a str,
    pub example: &'a str,
    /// See [`Refused::service`]. The example is then logged too.
    pub service: Option<&'a str>,
}

impl Refused {
    fn kind(&self) -> (bool, &str, &str, &str) {
        let whose = self.service.as_ref().unwrap_or(&self.sender);
        (self.is_of_requests, &self.signal, &self.reason, whose)
    }
}

impl TenantUsage {
    pub fn merge(&mut self, other: Self) {
        for signal in 0..3 {
            self.records_per_second[signal] += other.records_per_second[signal];
            self.bytes_per_second[signal] += other.bytes_per_second[signal];
        }
        self.earlier_bytes_per_second += other.earlier_bytes_per_second;
        self.active_series += other.active_series;
        other.refusals.into_iter().for_each(|refused| _ = add(&mut self.refusals, refused));
    }
}

/// Returns whether it is the first of its kind, and there are not too many to keep.
fn add(all: &mut Vec<Refused>, mut new: Refused) -> bool {
    let old = all.iter().position(|old| old.kind() == new.kind()).map(|at| all.remove(at));
    let is_of_service = new.service.is_some();
    let is_first = old.is_none();
    if let Some(old) = old {
        let count = old.count + new.count;
        new = Refused { count, ..if old.last_time > new.last_time { old } else { new } };
    }
    all.insert(all.partition_point(|other| other.last_time > new.last_time), new);
    let room = if is_of_service { MAX_SERVICES } else { MAX_REFUSALS };
    let mut kept = 0;
    all.retain(|one| {
        let is_alike = one.service.is_some() == is_of_service;
        kept += usize::from(is_alike);
        !is_alike || kept <= room
    });
    is_first && kept <= room
}

/// What a gateway has taken from one tenant since it first heard of it.
#[derive(Clone, Default)]
pub struct Totals {
    /// By signal.
    pub records: [u64; 3],
    pub bytes: [u64; 3],
    /// Records, by signal and reason.
    pub refused: BTreeMap<(&'static str, String), u64>,
}

#[derive(Clone, Default)]
pub struct Ledger(Arc<Lock<HashMap<Tenant, Account>>>);

struct Account {
    throughput: Throughput,
    last_heard: Instant,
    totals: Totals,
    refusals: Vec<Refused>,
}

impl Ledger {
    fn with<T>(&self, tenant: &Tenant, change: impl FnOnce(&mut Account) -> T) -> T {
        let mut accounts = self.0.lock();
        let now = Instant::now();
        if accounts.len() >= MAX_TENANTS && !accounts.contains_key(tenant) {
            let oldest =
                accounts.iter().min_by_key(|entry| entry.1.last_heard).map(|e| e.0.clone());
            oldest.map(|oldest| accounts.remove(&oldest));
        }
        let new = || Account {
            throughput: Throughput::new(now, GROWTH_OVER),
            last_heard: now,
            totals: Totals::default(),
            refusals: Vec::new(),
        };
        let account = accounts.entry(tenant.clone()).or_insert_with(new);
        account.last_heard = now;
        change(account)
    }

    pub(crate) fn note_stored(&self, tenant: &Tenant, signal: Signal, records: u64, bytes: u64) {
        self.with(tenant, |account| {
            account.throughput.add(account.last_heard, signal, [records, bytes]);
            account.totals.records[signal as usize] += records;
            account.totals.bytes[signal as usize] += bytes;
        });
    }

    /// `records` is `None` where a whole request failed.
    pub(crate) fn note_refused(
        &self,
        sender: &Sender,
        signal: Signal,
        Cause { reason, example, service }: Cause<'_>,
        records: Option<u64>,
        last_time: Timestamp,
    ) {
        let tenant = &sender.tenant;
        let signal = signal.as_str();
        let name = sender.describe();
        let refused = Refused {
            signal: signal.into(),
            reason: reason.into(),
            sender: name.clone(),
            service: service.map(str::to_owned),
            is_of_requests: records.is_none(),
            count: records.unwrap_or(1),
            last_time,
            example: shortened(example, MAX_TEXT_BYTES),
        };
        let note = |account: &mut Account| {
            if let Some(records) = records {
                *account.totals.refused.entry((signal, reason.into())).or_default() += records;
            }
            add(&mut account.refusals, refused)
        };
        if !self.with(tenant, note) || records.is_none() {
            return;
        }
        // Any other example holds the tenant's data.
        let cause = service.map(|_| example);
        tracing::warn!(%tenant, signal, reason, service, sender = name, cause, "refusing records: see `treering tenants`");
    }

    pub fn totals(&self) -> BTreeMap<Tenant, Totals> {
        self.0
            .lock()
            .iter()
            .map(|(tenant, account)| (tenant.clone(), account.totals.clone()))
            .collect()
    }

    /// Rates are of the last `counted` at most, which must be the same for all gateways that are merged.
    pub fn usage(&self, counted: Duration) -> BTreeMap<Tenant, TenantUsage> {
        let now = Instant::now();
        let usage = |(tenant, account): (&Tenant, &Account)| {
            let present = account.throughput.rates(now, counted, Duration::ZERO);
            let earlier = account.throughput.rates(now, counted, GROWTH_OVER);
            let usage = TenantUsage {
                records_per_second: present.records,
                bytes_per_second: present.bytes,
                earlier_bytes_per_second: earlier.bytes.iter().sum(),
                active_series: 0,
                refusals: account.refusals.clone(),
            };
            (tenant.clone(), usage)
        };
        self.0.lock().iter().map(usage).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The merged usage after `seconds`, of which the last `counted` count. In each second, `sent` gives
    /// the bytes that each gateway takes.
    async fn usage_after<const GATEWAYS: usize>(
        seconds: u64,
        counted: u64,
        sent: impl Fn(u64) -> [u64; GATEWAYS],
    ) -> TenantUsage {
        let ledgers = [(); GATEWAYS].map(|()| Ledger::default());
        let tenant = Tenant::default();
        for second in 0..seconds {
            for (ledger, bytes) in ledgers.iter().zip(sent(second)).filter(|(_, bytes)| *bytes > 0)
            {
                ledger.note_stored(&tenant, Signal::Logs, bytes / 10, bytes);
            }
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        let mut merged = TenantUsage::default();
        for ledger in ledgers {
            merged.merge(ledger.usage(Duration::from_secs(counted)).remove(&tenant).unwrap());
        }
        merged
    }

    #[track_caller]
    fn assert_bytes(usage: &TenantUsage, earlier: f64, present: f64) {
        let is_near = |found: f64, wanted: f64| (found - wanted).abs() <= wanted * 0.05;
        assert!(is_near(usage.earlier_bytes_per_second, earlier), "{usage:?}");
        assert!(is_near(usage.bytes_per_second[Signal::Logs as usize], present), "{usage:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_rate_is_of_the_last_two_minutes_and_falls_to_zero() {
        let rates = |usage: TenantUsage| {
            [usage.records_per_second, usage.bytes_per_second].map(|rates| rates.map(f64::round))
        };
        let sent = |second| [if second < 100 { 700 } else { 0 }];
        assert_eq!(rates(usage_after(100, 100, sent).await), [[0.0, 70.0, 0.0], [0.0, 700.0, 0.0]]);
        assert_eq!(rates(usage_after(221, 221, sent).await), [[0.0; 3]; 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_added_gateway_adds_nothing_to_the_earlier_rate() {
        let sent = |second| [100, if second >= 480 { 100 } else { 0 }];
        assert_bytes(&usage_after(600, 600, sent).await, 100.0, 200.0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_steady_tenant_that_has_just_moved_to_another_gateway_has_not_grown() {
        let sent = |second| if second < 590 { [100, 0] } else { [0, 100] };
        assert_bytes(&usage_after(600, 600, sent).await, 100.0, 100.0);
    }

    #[tokio::test(start_paused = true)]
    async fn all_of_a_new_tenants_rate_is_growth() {
        let sent = |second| [if second >= 480 { 5000 } else { 0 }];
        assert_bytes(&usage_after(600, 600, sent).await, 0.0, 5000.0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_gateway_that_took_a_dead_ones_senders_gives_their_whole_rate_and_no_growth() {
        for since_death in [20, 100, 300] {
            let sent = |second| [if second >= 600 { 100 } else { 50 }];
            assert_bytes(&usage_after(600 + since_death, since_death, sent).await, 100.0, 100.0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_sender_that_writes_once_a_minute_has_a_steady_rate() {
        let ledger = Ledger::default();
        let tenant = Tenant::default();
        for second in 0..900 {
            // Each write is up to 2 s late.
            if second % 60 == second / 60 % 3 {
                ledger.note_stored(&tenant, Signal::Metrics, 6000, 0);
            }
            let rate = ledger.usage(Duration::from_secs(second))[&tenant].records_per_second[0];
            assert!(second < 120 || (90.0..110.0).contains(&rate), "{rate} at {second}");
            tokio::time::advance(Duration::from_secs(1)).await;
        }
    }
}
