//! No index, prefilter or template changes an answer, wherever the lines lie.

use std::sync::Arc;

use futures::future::join_all;
use itertools::Itertools;
use rand::{Rng, seq::IndexedRandom};
use serde_json::Value;
use treering_core::{Erasure, TimeRange};

use crate::{
    generated::agree,
    grammar::Grammar,
    support::{Layout, Line, Store, items},
};

const ALL: &str = r#"{service_name=~".+"}"#;
/// Storage is given no test of what follows a stage that may change the line.
const EACH_LINE: &str = r#"{service_name=~".+"} | line_format "{{__line__}}""#;
const WHOLE: [(&str, &str); 2] = [("limit", "5000"), ("step", "3600")];
const LINES: usize = 300;
const QUERIES: usize = 50;

fn seeds() -> std::ops::Range<u64> {
    let number = |name, usual| std::env::var(name).map_or(usual, |text| text.parse().unwrap());
    let first = number("TREERING_FIRST_SEED", 0);
    first..first + number("TREERING_SEEDS", 64)
}

/// A name and value of a label that some line has after these stages.
async fn label_after(
    stages: &str,
    store: &Store,
    grammar: &mut Grammar,
) -> Option<(String, String)> {
    let streams = store.range(&format!("{EACH_LINE} {stages}"), &WHOLE).await.ok()?;
    let labels = items(&streams).choose(&mut grammar.rng)?["stream"].as_object()?;
    let is_dull = |name: &str| name == "service_name" || name == "__error_details__";
    let labels = labels.iter().filter(|(name, _)| !is_dull(name)).collect_vec();
    let (name, value) = labels.choose(&mut grammar.rng)?;
    Some(((*name).clone(), value.as_str()?.into()))
}

/// A query, with `@` in place of its selector.
async fn question(lines: &[Line], store: &Store, grammar: &mut Grammar) -> String {
    let mut stages = String::new();
    if grammar.rng.random_bool(0.4) {
        stages += &grammar.line_filter(lines, true);
    }
    for _ in 0..grammar.pick(&[0, 1, 1, 1, 2]) {
        stages += &format!(" {}", grammar.parser(lines));
    }
    let mut name = String::from("a");
    if let Some((found, value)) = label_after(&stages, store, grammar).await {
        if grammar.rng.random_bool(0.6) {
            stages += &format!(" {}", grammar.label_filter(&found, &value));
        }
        if grammar.rng.random() {
            name = found;
        }
    }
    let sound = grammar.pick(&[r#"| __error__="""#, "| drop __error__, __error_details__"]);
    match grammar.rng.random_range(0..6) {
        0 | 1 => format!("@ {stages}"),
        2 => format!(r#"sum(sum_over_time(@ {stages} | unwrap {name} | __error__="" [1h]))"#),
        _ => format!("sum by ({name}) (count_over_time(@ {stages} {sound} [1h]))"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_made_up_query_gives_what_testing_each_line_gives_before_and_after_a_flush() {
    let mut wrong = Vec::new();
    let mut with_data = 0;
    for seed in seeds() {
        let grammar = &mut Grammar::new(seed);
        let lines = grammar.lines(LINES);
        let stores = join_all(Layout::ALL.map(|layout| Store::new(layout, &lines))).await;
        for _ in 0..QUERIES {
            let question = question(&lines, &stores[0], grammar).await;
            let expected = stores[0].range(&question.replacen('@', EACH_LINE, 1), &WHOLE).await;
            with_data += usize::from(expected.as_ref().is_ok_and(|found| !items(found).is_empty()));
            let text = question.replacen('@', ALL, 1);
            for (store, layout) in stores.iter().zip(Layout::ALL) {
                let actual = store.range(&text, &WHOLE).await;
                if !agree(&expected, &actual) {
                    let [expected, actual] =
                        [&expected, &actual].map(|answer| format!("{answer:?}"));
                    wrong.push(format!(
                        "seed {seed}, {layout:?}: {text}\n{expected:.400}\n{actual:.400}"
                    ));
                    break;
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{} wrong answers:\n{}", wrong.len(), wrong.join("\n"));
    assert!(with_data > seeds().count() * QUERIES / 2, "only {with_data} found anything");
}

/// Files parse one line for all that its parsers cannot tell from it.
#[tokio::test(flavor = "multi_thread")]
async fn a_made_up_parser_captures_in_files_what_it_does_in_each_line() {
    let mut split = 0;
    for seed in seeds() {
        let grammar = &mut Grammar::new(seed);
        let lines = grammar.lines(LINES);
        let store = Store::new(Layout::Compacted, &lines).await;
        for _ in 0..4 * QUERIES {
            let parser = grammar.positional_parser(&lines);
            let names = grammar.pick(&["a", "a", "b", "a, b", "a_extracted"]);
            let count = |logs| format!("sum by ({names}) (count_over_time({logs} {parser} [1h]))");
            let expected = store.range(&count(EACH_LINE), &WHOLE).await;
            let actual = store.range(&count(ALL), &WHOLE).await;
            assert!(agree(&expected, &actual), "seed {seed}: {parser}\n{expected:?}\n{actual:?}");
            split += usize::from(expected.is_ok_and(|counts| items(&counts).len() > 1));
        }
    }
    assert!(split > seeds().count() * QUERIES * 2, "only {split} parsers told lines apart");
}

/// Each line has a time of its own.
fn times_in(streams: &Value) -> Vec<String> {
    let entries = items(streams).iter().flat_map(|stream| items(&stream["values"]));
    entries.map(|entry| entry[0].to_string()).sorted().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_made_up_deletion_takes_the_lines_that_its_query_shows_and_its_dry_run_counts() {
    let mut taken = 0;
    for seed in seeds() {
        let grammar = &mut Grammar::new(seed);
        let lines = grammar.lines(LINES);
        for layout in Layout::ALL {
            let store = Store::new(layout, &lines).await;
            let times = async |text: &str| times_in(&store.range(text, &WHOLE).await.unwrap());
            for _ in 0..4 {
                let filter = match label_after("", &store, grammar).await {
                    Some((name, value)) if grammar.rng.random() => {
                        grammar.label_filter(&name, &value)
                    }
                    _ => grammar.line_filter(&lines, false),
                };
                let text = format!("{ALL} {filter}");
                let context = format!("seed {seed}, {layout:?}: {text}");
                let mut kept = times(ALL).await;
                let shown = times(&text).await;
                let dry_run = format!("sum(count_over_time({text} [1h]))");
                let counted = store.range(&dry_run, &WHOLE).await.unwrap();
                let counted = counted[0]["values"][0][1].as_str().unwrap_or("0");
                assert_eq!(counted, shown.len().to_string(), "{context}");

                let subject = Arc::new(treering_logql::subject(&text, &store.limits).unwrap());
                store.local.hide(Erasure { subject, time: TimeRange::ALL });
                if grammar.rng.random() {
                    store.compact().await;
                }
                kept.retain(|time| shown.binary_search(time).is_err());
                assert!(times(ALL).await == kept, "{context}");
                taken += usize::from(!shown.is_empty());
            }
        }
    }
    assert!(taken > seeds().count() * 6, "only {taken} deletions took anything");
}
