//! A resend counts once wherever the manual says so, whatever its company and whatever any node remembers.

use std::{collections::BTreeSet, sync::Arc};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::{Query, Sink, TimeRange, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_logs::{LogEngine, volumes};

use crate::{Line, OBSERVED, count_batches, labels, today, upgraded_at};

/// Its lines are at milliseconds, and many of them happen to be whole seconds.
const FINE: u32 = 0;
/// Its lines are at whole seconds, and each has an observed time of its own.
const OWN_TIMES: u32 = 1;
/// It logs one text again and again at a few whole seconds, and is never resent.
const COARSE: u32 = 2;
/// Others, which are only company.
const SHARED_TIMES: u32 = 3;
const OTHER: u32 = 4;

/// Lines that no earlier request had.
fn company(rng: &mut StdRng, request: i64) -> Vec<Line> {
    let second = 1000 * (1000 + request);
    match rng.random_range(0..3) {
        0 => vec![(SHARED_TIMES, second, OBSERVED + 900); 2],
        1 => vec![(OTHER, second, 0)],
        _ => vec![(OTHER, second + 1, 0)],
    }
}

/// Flushes, compacts or changes the owner, or does none of that.
async fn disturb(rng: &mut StdRng, local: &Local) {
    for _ in 0..rng.random_range(0..4) {
        match rng.random_range(0..5) {
            0 | 1 => local.flush().await.unwrap(),
            2 => local.compact(Phase::Closed).await.unwrap(),
            _ => local.reopen().await.unwrap(),
        }
    }
}

#[tokio::test]
async fn resends_in_other_company_count_once_and_a_coarse_clocks_twins_all_count() {
    for seed in 0..40 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let local = Local::new(Arc::new(LogEngine::default())).await.unwrap();
        let mut sent = vec![(FINE, 1, 0)];
        let mut twins = 0;
        local.write(today(&sent)).await.unwrap();
        for number in 1..20 {
            disturb(rng, &local).await;
            let second = 1000 * rng.random_range(0..100);
            let mut request = vec![match rng.random_range(0..8) {
                0 => (FINE, second + 1, number),
                1 | 2 => (FINE, second, number),
                3 => (OWN_TIMES, second, OBSERVED + number),
                _ => *sent.choose(rng).unwrap(),
            }];
            sent.push(request[0]);
            if rng.random() {
                request.push((COARSE, 1000 * rng.random_range(0..3), 0));
                twins += 1;
            }
            request.extend(company(rng, number.into()));
            local.write(today(&request)).await.unwrap();
        }
        let sizes = volumes(&local.shard(&Query::default()), &[], TimeRange::ALL).await.unwrap();
        let stored = |stream| {
            let of_stream = sizes.iter().filter(|size| size.labels == labels(stream));
            of_stream.map(|size| size.entries as usize).sum::<usize>()
        };
        let logged =
            |stream| BTreeSet::from_iter(sent.iter().filter(|line| line.0 == stream)).len();
        let expected = [logged(FINE), logged(OWN_TIMES), twins];
        assert_eq!([FINE, OWN_TIMES, COARSE].map(stored), expected, "seed {seed}");
    }
}

/// A resend across the upgrade must come out as 0.6.0 stored it.
#[tokio::test]
async fn other_streams_decide_a_lines_origin_only_before_version_6() {
    let shared = (SHARED_TIMES, 1000, OBSERVED + 900);
    let own = (OWN_TIMES, 0, OBSERVED + 1);
    let requests: [&[Line]; 5] = [
        &[own],
        &[own, shared, shared],
        &[(FINE, 1, 0)],
        &[(FINE, 0, 0)],
        &[(FINE, 0, 0), (OTHER, 1000, 0)],
    ];
    for (version_6_from, doubled) in [(Timestamp::MAX, 2), (Timestamp::MIN, 0)] {
        let sent = requests.map(|request| upgraded_at(version_6_from, "info", request));
        assert_eq!(count_batches(sent, 2).await, 6 + doubled);
    }
}
