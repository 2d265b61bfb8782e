//! Results that are kept by the second or as a page: they change no answer, and a repeat scans only what has changed.

use std::sync::Arc;

use rand::Rng;
use treering_core::{Erasure, Query, TimeRange, Timestamp};

use crate::{
    generate::Generator,
    generated::agree,
    support::{Layout, Line, SECOND, START, Store, items},
};

const MINUTE: i64 = 60 * SECOND;

/// Lines arrive, some of them late or again, through cutovers and a deletion. Windows have any step, phase and width.
#[tokio::test(flavor = "multi_thread")]
async fn seconds_and_pages_change_no_answer() {
    let mut generator = Generator::new(11);
    let mut rounds = vec![Vec::new(); 12];
    for mut line in generator.lines(START, 3000, false) {
        // Many lie on a second's edge, and share their time.
        line.time -=
            [0, line.time % SECOND, line.time % (20 * SECOND)][generator.0.random_range(0..3)];
        let due = ((line.time - START) / MINUTE - 48).clamp(0, 11);
        let late = if line.time / SECOND % 41 == 0 { line.time / SECOND % 12 } else { 0 };
        rounds[due.max(late) as usize].push(line);
    }
    let store = Store::new(Layout::Spread, &rounds[0]).await;
    let keeping = Store { local: store.local.reusing_results(), ..store.clone() };
    let helped = Store { local: keeping.local.helped(), ..store.clone() };
    let mut texts = Vec::from_iter((0..40).map(|_| generator.metric(1)));
    texts.extend((0..30).map(|_| generator.logs()));
    for op in ["sum_over_time", "rate", "min_over_time", "max_over_time"] {
        let logs = generator.selector();
        texts.push(format!(r#"max({op}({logs} | logfmt | unwrap size | __error__="" [90s]))"#));
    }
    let mut with_data = 0;
    for (round, minute) in (1..12).zip(49..) {
        let now = START + (minute + 1) * MINUTE;
        if round % 4 == 1 {
            store.local.scale(Timestamp(now - MINUTE), [5, 2, 9][round / 4]).await.unwrap();
        }
        store.write(&rounds[round]).await;
        match round {
            3 | 9 => store.local.flush().await.unwrap(),
            4 => store.write(&rounds[2]).await,
            6 => {
                let time = TimeRange::new(Timestamp(now - 5 * MINUTE), Timestamp(now - 3 * MINUTE));
                store.local.hide(Erasure { subject: Arc::default(), time });
            }
            10 => store.compact().await,
            _ => {}
        }
        for text in texts.iter().chain(&texts) {
            let unit = [1, SECOND, SECOND, 15 * SECOND][generator.0.random_range(0..4)];
            let end = (now - generator.0.random_range(0..2 * MINUTE)) / unit * unit;
            let start = end - [0, 3, 10, 45][generator.0.random_range(0..4)] * MINUTE;
            let [start, end] = [start, end].map(|time| time.to_string());
            let step = generator.pick(&["7", "15", "15", "22.5", "60"]);
            let params = [
                ("start", &*start),
                ("end", &*end),
                ("step", step),
                ("limit", generator.pick(&["1", "17"])),
            ];
            let expected = store.range(text, &params).await;
            let actual = [&keeping, &helped][round % 2].range(text, &params).await;
            assert!(agree(&expected, &actual), "{text} {params:?}\n{expected:?}\n{actual:?}");
            with_data += usize::from(expected.is_ok_and(|result| !items(&result).is_empty()));
        }
    }
    assert!(with_data > 600, "only {with_data} queries found anything");
}

/// Ten pods write a line each second.
struct Busy {
    plain: Store,
    keeping: Store,
}

impl Busy {
    async fn new(seconds: i64) -> Self {
        let plain = Store::new(Layout::Head, &[]).await;
        let keeping = Store { local: plain.local.reusing_results(), ..plain.clone() };
        let busy = Self { plain, keeping };
        busy.write(0..seconds).await;
        busy
    }

    async fn write(&self, seconds: std::ops::Range<i64>) {
        let lines = seconds.flat_map(|second| {
            (0..10).map(move |pod| {
                let level = if (second + pod) % 50 == 0 { "error" } else { "info" };
                let stream = format!(r#"service_name="shop", pod="{pod}""#);
                let time = START + second * SECOND + (pod + 1) * SECOND / 11;
                Line::new(&stream, time, &format!("{level} user={second}{pod}"), "")
            })
        });
        self.plain.write(&Vec::from_iter(lines)).await;
    }

    /// How many lines it takes to answer, as the store that keeps nothing does.
    async fn scanned(&self, text: &str, milliseconds: [i64; 2], step: &str) -> u64 {
        let [start, end] = milliseconds.map(|time| (START + time * (SECOND / 1000)).to_string());
        let params = [("start", &*start), ("end", &*end), ("step", step), ("limit", "20")];
        let query = Query::new(self.plain.tenant.clone(), self.plain.limits);
        let counting = Store { query: Some(query.clone()), ..self.keeping.clone() };
        let answer = counting.range(text, &params).await.unwrap();
        assert!(!items(&answer).is_empty());
        assert_eq!(answer, self.plain.range(text, &params).await.unwrap(), "{text}");
        query.stats().records_scanned
    }
}

fn errors(function: &str, width: &str) -> String {
    format!(
        "sum({function}({{service_name=`shop`}} | pattern `<level> <_>` | level=~`e.*` [{width}]))"
    )
}

#[tokio::test]
async fn seconds_serve_every_step_phase_and_width() {
    let busy = Busy::new(600).await;
    assert_eq!(
        busy.scanned(&errors("count_over_time", "15s"), [15_000, 600_000], "15").await,
        6000
    );
    assert_eq!(busy.scanned(&errors("count_over_time", "15s"), [22_000, 592_000], "15").await, 0);
    assert_eq!(busy.scanned(&errors("rate", "1m"), [100_000, 590_000], "7").await, 0);
    // Only the parts of seconds at the window's two ends.
    assert_eq!(busy.scanned(&errors("rate", "5m"), [500_300, 500_300], "1").await, 10);

    busy.write(600..603).await;
    busy.plain
        .write(&[Line::new(r#"service_name="shop""#, START + 77 * SECOND, "error late", "")])
        .await;
    assert_eq!(
        busy.scanned(&errors("count_over_time", "15s"), [18_000, 603_000], "15").await,
        30 + 11
    );
}

#[tokio::test]
async fn a_cutover_keeps_the_seconds_before_it() {
    let busy = Busy::new(600).await;
    let text = errors("count_over_time", "15s");
    busy.scanned(&text, [15_000, 600_000], "15").await;
    busy.plain.local.scale(Timestamp(START + 600 * SECOND), 16).await.unwrap();
    busy.write(600..615).await;
    assert_eq!(busy.scanned(&text, [30_000, 615_000], "15").await, 150);
}

#[tokio::test]
async fn a_question_with_too_many_seconds_for_its_memory_is_kept_by_steps() {
    let mut busy = Busy::new(3000).await;
    busy.plain.limits.memory_bytes = 1 << 20;
    busy.plain.local.flush().await.unwrap();
    let text = "count_over_time({service_name=`shop`} != `absent` [5m])";
    assert!(busy.scanned(text, [300_000, 2_700_000], "300").await > 27_000);
    assert_eq!(busy.scanned(text, [600_000, 3_000_000], "300").await, 3000);
}

#[tokio::test]
async fn a_page_that_is_asked_again_scans_only_new_and_late_lines() {
    let busy = Busy::new(600).await;
    let text = "{service_name=`shop`} | pattern `<level> <_>` | level=~`e.*`";
    assert!(busy.scanned(text, [0, 600_000], "1").await >= 1000);
    assert_eq!(busy.scanned(text, [300_000, 600_000], "1").await, 0);
    busy.write(600..603).await;
    busy.plain
        .write(&[Line::new(r#"service_name="shop""#, START + 590 * SECOND, "error late", "")])
        .await;
    assert_eq!(busy.scanned(text, [3000, 603_000], "1").await, 30 + 1);
}
