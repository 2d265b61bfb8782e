//! Passing parts to other zones through the bucket, where transfer is free.
//!
//! Once a tick a gateway stores all that it has for other zones in one object, and each owner reads its
//! stretch. The object only carries them: the owner logs and acknowledges the parts as it does any others.

use std::{collections::BTreeMap, mem::take, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use treering_bucket::Swap;
use treering_context::Context;
use treering_core::{Error, Result, nanos};
use treering_map::{Map, MemberId, layout, message::Staged};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::bundle::{Bundle, Parcel};

/// An object is begun this long before a tick, which is enough for nearly any PUT and GET.
const LEAD: Duration = Duration::from_millis(400);
/// If its PUT or a GET takes longer, its parts go over the network.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(super) struct Staging(Mutex<State>);

#[derive(Default)]
struct State {
    held: BTreeMap<MemberId, Vec<Parcel>>,
    /// For other zones, held or not, since the last departure.
    offered_bytes: usize,
    /// The tick before had enough to pay for its requests.
    is_worthwhile: bool,
}

impl Staging {
    /// Holds those parcels that should go through the bucket, and returns the others.
    pub fn divert(
        &self,
        (cx, map): (&Context, &Map),
        parcels: impl IntoIterator<Item = (MemberId, Parcel)>,
    ) -> Vec<(MemberId, Parcel)> {
        let parcels = Vec::from_iter(parcels);
        let mut direct = Vec::new();
        let mut state = self.0.lock();
        for (writer, parcel) in parcels {
            let zone = map.members.get(&writer).and_then(|member| member.zone.as_ref());
            let is_afar = zone.is_some() && zone != cx.config.zone.as_ref();
            state.offered_bytes += if is_afar { parcel.packed_length() } else { 0 };
            match is_afar && state.is_worthwhile {
                true => state.held.entry(writer).or_default().push(parcel),
                false => direct.push((writer, parcel)),
            }
        }
        direct
    }

    /// Waits for the next departure, and returns what is held for each writer.
    pub async fn depart(
        &self,
        cx: &Context,
        least_bytes: usize,
    ) -> BTreeMap<MemberId, Vec<Parcel>> {
        let tick = nanos(cx.tick()).max(1);
        // Half a tick, so that a timer that ends a little early does not make two departures.
        let earliest = cx.env.clock.wall().0 + nanos(LEAD) + tick / 2;
        sleep(Duration::from_nanos((tick / 2 + (-earliest).rem_euclid(tick)) as u64)).await;
        let mut state = self.0.lock();
        state.is_worthwhile = take(&mut state.offered_bytes) >= least_bytes;
        take(&mut state.held)
    }
}

/// Stores the bundles' parts as `object`, and tells each where its own are. They stay as they are on failure.
pub(super) async fn store(cx: &Context, object: u64, bundles: &mut [Bundle]) {
    let body = bundles.iter().flat_map(|bundle| bundle.parts.iter().cloned()).collect();
    let stored = timeout(REQUEST_TIMEOUT, cx.data.swap(&layout::staged(object), None, body)).await;
    let (Ok(Ok(Swap::Done(_))), mut end) = (stored, 0) else { return };
    for bundle in bundles {
        let start = end;
        let mut hasher = Box::new(Xxh3::new());
        for part in take(&mut bundle.parts) {
            hasher.update(&part);
            end += part.len() as u64;
        }
        bundle.staged = Some(Staged { object, range: start..end, checksum: hasher.digest() });
    }
}

/// The writer's side. After an error the gateway sends the parts again, over the network.
pub(crate) async fn fetch(
    cx: &Context,
    Staged { object, range, checksum }: Staged,
) -> Result<Bytes> {
    let path = layout::staged(object);
    let bytes = timeout(REQUEST_TIMEOUT, cx.data.download(&path, Some(range))).await;
    let bytes = bytes.ok().and_then(Result::ok);
    let unreadable = || Error::Stale(format!("object {path} cannot be read"));
    bytes.filter(|bytes| xxh3_64(bytes) == checksum).ok_or_else(unreadable)
}
