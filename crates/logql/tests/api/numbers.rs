//! The index of numbers changes what a search reads, and never what it finds.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::Value;
use treering_core::{Erasure, Matcher, Query, Stats, Subject, TimeRange, Timestamp};

use crate::support::{Layout, Line, SECOND, START, Store, items};

/// Numbers of each class, of which some lie inside others.
fn number(rng: &mut StdRng) -> String {
    let first =
        *[100_000, 1_000_000, 21_000_000, 1_700_000_000, 10u64.pow(18)].choose(rng).unwrap();
    let padding = *["", "", "", "00", "99999"].choose(rng).unwrap();
    format!("{padding}{}", first + rng.random_range(0..400u64))
}

fn line(rng: &mut StdRng, service: &str, time: i64) -> Line {
    let number = number(rng);
    let mut stream = format!(r#"service_name="{service}" pod="p{}""#, rng.random_range(0..3));
    let mut metadata = String::new();
    let text = match rng.random_range(0..2000) {
        0 => format!(r#"{{"user":"\u003{}"}}"#, number),
        1 => {
            stream += &format!(r#" user="{number}""#);
            "in a label".into()
        }
        2..20 => {
            metadata = format!(r#"user="{number}""#);
            "in metadata".into()
        }
        20..200 => {
            let forms = [
                r#"{"user":#}"#,
                r##"{"user":"#","a":1}"##,
                r#"{"user":"ORD-#"}"#,
                r#"{"user":"u#"}"#,
                r#"{"user":0.#}"#,
                r#"{"user":-#}"#,
                "user=#",
                r##"a=1 user="#" b=2"##,
                "#",
                "at 12:00:01.# ok",
                "user_#_x",
                "é#é",
                "user=#ms",
                "for user # done",
            ];
            forms.choose(rng).unwrap().replace('#', &number)
        }
        _ => "nothing".into(),
    };
    Line::new(&stream, time, &text, &metadata)
}

async fn ask(store: &Store, text: &str) -> (Value, Stats) {
    let query = Query::new(store.tenant.clone(), store.limits);
    let cold = Store { local: store.local.cold(), query: Some(query.clone()), ..store.clone() };
    (cold.range(text, &[("limit", "5000"), ("step", "3600")]).await.unwrap(), query.stats())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_number_is_found_as_it_is_when_every_line_is_tested() {
    let mut found = 0;
    for seed in 0..3 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let store = Store::new(Layout::Head, &[]).await;
        store.local.scale(Timestamp(START + 2400 * SECOND), 2).await.unwrap();
        let mut sent = Vec::<Vec<Line>>::new();
        for round in 0..6 {
            // The large service gets blocks that compactions move, and the others are encoded again.
            let services = ["large"].repeat(5000).into_iter().chain(["a", "b"].repeat(400));
            let request = services.map(|service| {
                let earliest = if rng.random_ratio(1, 500) { 0 } else { round * 600 * SECOND };
                let time = START + rng.random_range(earliest..(round + 1) * 600 * SECOND);
                line(rng, service, time)
            });
            sent.push(request.collect());
            store.write(&sent[round as usize]).await;
            if rng.random_ratio(1, 3) {
                store.write(sent.choose(rng).unwrap()).await;
            }
            if round < 5 {
                store.local.flush().await.unwrap();
            }
            if rng.random_bool(0.5) {
                store.compact().await;
            }
        }
        if seed > 0 {
            let subject =
                Subject { matchers: vec![Matcher::equal("pod", "p1")], ..Subject::default() };
            let time = TimeRange::new(Timestamp(START), Timestamp(START + 900 * SECOND));
            store.local.hide(Erasure { subject: Arc::new(subject), time });
            store.local.expire(Timestamp(START + 300 * SECOND)).await.unwrap();
        }
        store.local.verify().await.unwrap();
        let filters = [
            r##"| json | user="#""##,
            r##"| logfmt | user="#""##,
            r##"| user="#""##,
            r#"| json | user="ORD-#""#,
            r#"| json | user="0.#""#,
            r#"| json | user="u#""#,
            r##"| pattern `user=<user>ms` | user="#""##,
            r"|~ `\b#\b`",
            r"|~ `\b(#|100007)\b`",
            r"|~ `=#\b`",
            r"|~ `^#$`",
            r"|~ `\b#`",
            r"|~ `\B#\b`",
            r"!~ `\b#\b` != `nothing`",
            "|= ` # `",
            "|= `.# `",
            "|= `#`",
            "|= ` # ` or `label`",
        ];
        let rare = sent
            .iter()
            .flatten()
            .filter(|line| line.text.contains('\\') || line.text == "in a label");
        let rare = rare.map(|line| match line.stream.get("user") {
            Some(number) => (filters[0], number.to_owned()),
            None => (filters[0], line.text[14..].trim_end_matches(['"', '}']).to_owned()),
        });
        let usual = filters.repeat(8).into_iter().map(|filter| (filter, number(rng)));
        for (filter, number) in rare.chain(usual).collect::<Vec<_>>() {
            let filter = filter.replace('#', &number);
            let indexed = ask(&store, &format!(r#"{{service_name=~".+"}} {filter}"#)).await.0;
            // Storage is given no test of what follows a stage that may change the line.
            let text = format!(r#"{{service_name=~".+"}} | decolorize {filter}"#);
            assert!(indexed == ask(&store, &text).await.0, "seed {seed}: {filter}");
            found += usize::from(!items(&indexed).is_empty());
        }
    }
    assert!(found > 100, "only {found} searches found anything");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_search_reads_only_the_blocks_that_have_its_number() {
    let store = Store::new(Layout::Head, &[]).await;
    for flush in 0..8 {
        let lines = (flush * 5000..(flush + 1) * 5000).map(|rank: i64| {
            let user = 20_000_000 + rank / 20 * 7;
            let text = format!(
                r#"{{"at":"12:00:01.{:06}","ms":{},"user":{user}}}"#,
                rank * 13,
                1_700_000_000_000 + rank
            );
            Line::new(r#"service_name="a""#, START + rank * SECOND / 20, &text, "")
        });
        store.write(&Vec::from_iter(lines)).await;
        store.local.flush().await.unwrap();
    }
    store.compact().await;
    for filter in [r##"| json | user="#""##, r"|~ `\b#\b`", "|= `:#}`"] {
        for (user, lines, scanned) in [("20007000", 20, 5000), ("20007001", 0, 0)] {
            let text = format!(r#"{{service_name=~".+"}} {}"#, filter.replace('#', user));
            let (streams, stats) = ask(&store, &text).await;
            let values = items(&streams).iter().map(|stream| items(&stream["values"]).len());
            assert_eq!((values.sum::<usize>(), stats.records_scanned), (lines, scanned), "{text}");
        }
    }
}
