//! HA pairs that scrape often, while their clocks drift apart.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    float, labels, local,
    pairs::{falls, longest_step, shown},
};

const END_MS: i64 = 1_500_000;

/// Whether a generated pair shows a reset too many, and whether it has a hole longer than its lag.
async fn judge(step_ms: i64, seed: u64) -> [bool; 2] {
    let random = &mut StdRng::seed_from_u64(seed);
    let name = ["queued", "queued_total"].choose(random).unwrap();
    let lag_ms = [0, 3000, 180_000].choose(random).map(|&most| random.random_range(-most..=most));
    let (lag_ms, drift_ppm) = (lag_ms.unwrap(), random.random_range(-500..=500));
    let start_ms = random.random_range(400_000..600_000);
    let outage = start_ms..start_ms + random.random_range(10_000..500_000);
    let mut restarts = vec![-1_000_000, random.random_range(200_000..1_200_000)];
    // Runs of about twice the most lag can look alike under two lags.
    let runs_ms = if lag_ms == 0 { 20_000..400_000 } else { 420_000..600_000 };
    for _ in 0..random.random_range(0..3) {
        restarts.push(restarts[restarts.len() - 1] + random.random_range(runs_ms.clone()));
    }
    let (floor, rise_ms) = (*[0, 500_000].choose(random).unwrap(), [1, 2000][seed as usize % 2]);
    let value =
        |ms| (floor + ms - restarts[restarts.partition_point(|&at| at <= ms) - 1]) / rise_ms;
    let missed = *[0.0, 0.0, 0.005].choose(random).unwrap();
    // A scraper keeps its pace by the clock that drifts, or by another.
    let paces_by_it = random.random_bool(0.5);
    let second = ("b", random.random_range(0..step_ms), lag_ms, drift_ppm, 0..0);
    let mut rows = Vec::new();
    for (replica, phase_ms, lag_ms, drift_ppm, outage) in [("a", 0, 0, 0, outage), second] {
        let labels = labels(&format!("{name},__replica__={replica}"));
        for tick_ms in (phase_ms..END_MS).step_by(step_ms as usize) {
            let drift_ms = tick_ms * drift_ppm / 1_000_000;
            let ms = tick_ms + random.random_range(0..10) - if paces_by_it { drift_ms } else { 0 };
            if !outage.contains(&ms) && !random.random_bool(missed) {
                rows.push((labels.clone(), ms + lag_ms + drift_ms, float(value(ms) as f64)));
            }
        }
    }
    let mut shown = shown(&local().await, &rows).await;
    shown.retain(|own| (0..1300).contains(&own.0));
    let resets = restarts[1..].iter().filter(|&&at| at < 1_300_000).count();
    [falls(&shown) > resets, longest_step(&shown) > 3 + (3 * step_ms + lag_ms.abs()) / 1000]
}

#[tokio::test]
async fn drift_neither_adds_a_fall_nor_leaves_a_longer_hole_than_the_lag() {
    let mut wrong = Vec::new();
    for step_ms in [100, 250, 500, 1000, 2000] {
        for seed in 0..100 {
            let verdict = judge(step_ms, seed).await;
            wrong.extend(verdict.contains(&true).then_some((step_ms, seed, verdict)));
        }
    }
    assert!(wrong.is_empty(), "{} pairs: {wrong:?}", wrong.len());
}
