//! Look-ups of names and values, which try one unflushed series for each, against a list of all series.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::{Key, KeyRange, Matcher, Sink, Tenant};
use treering_metrics::{label_names, label_values, series};

use crate::{batch, family_of, float, labels, local, millis, shard};

#[tokio::test]
async fn look_ups_list_what_the_present_series_have_as_more_arrive() {
    for seed in 0..4 {
        let mut random = StdRng::seed_from_u64(seed);
        let local = local().await;
        let tenants = [Tenant::default(), Tenant::new("other").unwrap()];
        for round in 0..8 {
            for tenant in &tenants {
                let rows = Vec::from_iter((0..400).map(|_| {
                    let name = random.random_range(0..3);
                    let job = random.random_range(0..10 + 20 * round);
                    let extra = random.random_range(0..1 + 40 * round);
                    let text = format!("m{name},job={job},pod={},x{extra}=1", job * 7 + extra % 7);
                    (labels(&text), 1000 * round + random.random_range(0..3) * 500, float(1.0))
                }));
                local.write(std::sync::Arc::new(batch(tenant, &rows))).await.unwrap();
            }
            if round == 5 {
                local.flush().await.unwrap();
            }
            let whole = shard(&local, &tenants[0]);
            // It ends among the series of one family.
            let cut = family_of(local.key_scheme(), &labels("m1,job=1,pod=7")).0 + (1 << 31);
            let piece = whole.within(&[KeyRange::new(Key(0), Key(cut))].into_iter().collect());
            for shard in [&whole, &piece, &shard(&local, &tenants[1])] {
                for matchers in [vec![], vec![Matcher::equal("__name__", "m1")]] {
                    let first_ms = random.random_range(0..=round) * 1000;
                    let time = millis(first_ms, first_ms + random.random_range(0..3000));
                    let present = series(shard, &matchers, time).await.unwrap();
                    let pairs = || present.iter().flat_map(|labels| labels.iter());
                    let names = BTreeSet::from_iter(pairs().map(|(name, _)| name));
                    assert!(label_names(shard, &matchers, time).await.unwrap().iter().eq(names));
                    for label in ["__name__", "job", "pod"] {
                        let values = pairs().filter(|pair| pair.0 == label).map(|pair| pair.1);
                        let listed = label_values(shard, label, &matchers, time).await.unwrap();
                        assert!(
                            listed.iter().eq(BTreeSet::from_iter(values)),
                            "{seed} {round} {label}"
                        );
                    }
                }
            }
        }
    }
}
