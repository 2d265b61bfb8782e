//! Searches over many spans that are stored twice.

use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::SmallRng};
use treering_core::{Query, QueryLimits, Tenant};
use treering_traces::{Reader, Search};

use crate::support::{START, Single, span, split_units, store, text, write};

#[tokio::test]
async fn resent_spans_are_counted_in_less_memory_than_their_content_takes() {
    const SPANS: u64 = 12_000;
    let local = store().await;
    let mut rng = SmallRng::seed_from_u64(1);
    let mut spans = Vec::from_iter((1..=SPANS).map(|number| {
        let mut single = Single::new("shop", span(number, number, START + number));
        let wide = String::from_iter((0..1000).map(|_| char::from(rng.sample(Alphanumeric))));
        single.span_mut().attributes.push(text("body", &wide));
        single
    }));
    for _ in 0..2 {
        for request in spans.chunks(1000) {
            write(&local, request).await;
        }
        local.flush().await.unwrap();
        // These share their ids and times with the first copies, and are spans of their own.
        spans.iter_mut().step_by(1000).for_each(|sent| sent.span_mut().name = "other".into());
    }
    for whole_traces in [false, true] {
        let limits = QueryLimits { memory_bytes: 20 << 20, ..QueryLimits::default() };
        let reader = Reader::new(local.shard(&Query::new(Tenant::default(), limits)));
        let mut count = 0;
        for unit in split_units(&reader, Search { whole_traces, ..Search::default() }).await {
            count += unit.read().await.unwrap().starts.len() as u64;
        }
        assert_eq!(count, SPANS + SPANS / 1000);
    }
}
