//! Generated queries: the answer depends on neither the layout nor the plan, and nothing panics.

use std::collections::BTreeMap;

use rand::Rng;
use serde_json::Value;

use crate::{
    generate::Generator,
    support::{Layout, Line, SECOND, START, Store, items, same},
};

type Answer = Result<Value, (u16, String)>;

pub fn agree(a: &Answer, b: &Answer) -> bool {
    match (a, b) {
        (Ok(a), Ok(b)) => same(a, b),
        // Which failing line is met first may differ.
        (Err(a), Err(b)) => a.0 == b.0,
        _ => false,
    }
}

fn query(generator: &mut Generator) -> (String, [(&'static str, &'static str); 3]) {
    let text = if generator.0.random_bool(0.4) { generator.logs() } else { generator.metric(2) };
    let params = [
        ("step", generator.pick(&["60", "5m", "420"])),
        ("limit", generator.pick(&["1", "17", "5000"])),
        ("direction", generator.pick(&["forward", "backward"])),
    ];
    (text, params)
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_are_the_same_on_one_epoch_and_on_many() {
    let mut generator = Generator::new(2);
    let lines = generator.lines(START, 1500, true);
    let mut stores =
        futures::future::join_all(Layout::ALL.map(|layout| Store::new(layout, &lines))).await;
    stores[1].local = stores[1].local.helped();
    let mut with_data = 0;
    for _ in 0..400 {
        let (text, params) = query(&mut generator);
        let expected = stores[0].range(&text, &params).await;
        with_data += usize::from(expected.as_ref().is_ok_and(|result| !items(result).is_empty()));
        for (store, layout) in stores.iter().zip(Layout::ALL).skip(1) {
            let actual = store.range(&text, &params).await;
            assert!(
                agree(&expected, &actual),
                "{layout:?} {text} {params:?}\n{expected:?}\n{actual:?}"
            );
        }
    }
    assert!(with_data > 150, "only {with_data} queries found anything");
}

/// Dashboards move on while lines arrive, a few of them late.
#[tokio::test(flavor = "multi_thread")]
async fn kept_results_change_no_answer() {
    let mut generator = Generator::new(4);
    let mut rounds = vec![Vec::new(); 10];
    for line in generator.lines(START, 1500, false) {
        let due = ((line.time - START) / (60 * SECOND) - 50).clamp(0, 9);
        // Lines of one time stay together, since equal ones must share a request.
        let late = if line.time / SECOND % 97 == 0 { line.time / SECOND % 10 } else { 0 };
        rounds[due.max(late) as usize].push(line);
    }
    let store = Store::new(Layout::Spread, &rounds[0]).await;
    let reusing = Store { local: store.local.reusing_results().helped(), ..store.clone() };
    let texts = Vec::from_iter((0..100).map(|_| generator.metric(2)));
    let mut with_data = 0;
    for (lines, minute) in rounds[1..].iter().zip(52..) {
        store.write(lines).await;
        if minute % 3 == 0 {
            store.local.flush().await.unwrap();
            store.compact().await;
        }
        for text in &texts {
            let [start, end] = [minute - [10, 45][generator.0.random_range(0..2)], minute]
                .map(|minute| (START + minute * 60 * SECOND).to_string());
            let params = [("start", &*start), ("end", &*end), ("step", "60")];
            let expected = store.range(text, &params).await;
            let actual = reusing.range(text, &params).await;
            assert!(agree(&expected, &actual), "{text} {params:?}\n{expected:?}\n{actual:?}");
            with_data += usize::from(expected.is_ok_and(|result| !items(&result).is_empty()));
        }
    }
    assert!(with_data > 300, "only {with_data} queries found anything");
}

/// A stage that rewrites each line as itself keeps filters and counts out of storage.
#[tokio::test(flavor = "multi_thread")]
async fn answers_are_the_same_without_prefilters_or_index_counts() {
    let mut generator = Generator::new(3);
    let store = Store::new(Layout::Compacted, &generator.lines(START, 1500, true)).await;
    let selector = regex::Regex::new(r#"\{(namespace|service_name|format)=[^}]*\}"#).unwrap();
    for _ in 0..400 {
        let (text, params) = query(&mut generator);
        let plain = selector.replace_all(&text, r#"$0 | line_format "{{__line__}}""#);
        let planned = store.range(&text, &params).await;
        let unplanned = store.range(&plain, &params).await;
        assert!(agree(&planned, &unplanned), "{text} {params:?}\n{planned:?}\n{unplanned:?}");
    }
}

/// A metric query parses only what it needs, and a log query everything.
#[tokio::test(flavor = "multi_thread")]
async fn a_count_is_of_the_lines_that_its_log_query_returns() {
    const PARSERS: &[&str] = &[
        "",
        "| json",
        "| logfmt",
        r#"| json level="msg""#,
        r#"| json status="size", level="req.ip""#,
        r#"| logfmt level="status""#,
        r#"| logfmt status="size", req_ip="msg""#,
        "| regexp `(?P<level>[a-z]+)`",
    ];
    let mut generator = Generator::new(8);
    let store = Store::new(Layout::Compacted, &generator.lines(START + 1, 800, true)).await;
    let end = (START + 7200 * SECOND).to_string();
    let mut with_data = 0;
    for _ in 0..400 {
        let selector = generator.selector();
        let stages = generator.stages();
        let [first, second] = [(); 2].map(|()| generator.pick(PARSERS));
        let label = generator.pick(&["level", "status", "req_ip", "pod_extracted"]);
        let logs = format!("{selector} {first}{stages} {second} | drop __error__");
        let mut expected = BTreeMap::<String, usize>::new();
        let found = match store.range(&logs, &[("limit", "5000"), ("end", &end)]).await {
            // A line filter after `drop` reads as a condition on its last label.
            Err((400, cause)) if cause.starts_with("parse error") => continue,
            found => found.unwrap(),
        };
        for stream in items(&found) {
            let value = stream["stream"][label].as_str().unwrap_or_default();
            *expected.entry(value.into()).or_default() += items(&stream["values"]).len();
        }
        let text = format!("sum by ({label}) (count_over_time({logs} [3h]))");
        let reply = store.call("query", &[("query", &text), ("time", &end)]).await.unwrap();
        let mut counted = BTreeMap::<String, usize>::new();
        for series in items(&reply["data"]["result"]) {
            let value = series["metric"][label].as_str().unwrap_or_default();
            *counted.entry(value.into()).or_default() +=
                series["value"][1].as_str().unwrap().parse::<usize>().unwrap();
        }
        assert_eq!(counted, expected, "{text}");
        with_data += usize::from(!counted.is_empty());
    }
    assert!(with_data > 150, "only {with_data} queries found anything");
}

const FRAGMENTS: &[&str] = &[
    "(",
    ")",
    "{",
    "}",
    "{{",
    "}}",
    "[",
    "]",
    "\"",
    "`",
    "\\",
    "|",
    ",",
    "=",
    "-",
    " ",
    ".",
    "$",
    "é",
    "<",
    ">",
    "<_>",
    "#",
    "\n",
    ":",
    "0",
    "9223372036854775807",
    "1e308",
    "292y",
    "\\u",
    "\\ud83d",
    " or ",
    " offset ",
    "%",
];

fn mutate(generator: &mut Generator, text: &mut String) {
    for _ in 0..generator.0.random_range(0..3) {
        let start = text.floor_char_boundary(generator.0.random_range(0..=text.len()));
        let end = text.floor_char_boundary(start + generator.0.random_range(0..4));
        text.replace_range(start..end, generator.pick(FRAGMENTS));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_queries_are_refused_or_run_and_format_stably() {
    let mut generator = Generator::new(4);
    let mut lines = generator.lines(START, 60, true);
    lines.iter_mut().for_each(|line| mutate(&mut generator, &mut line.text));
    let store = Store::new(Layout::Head, &lines).await;
    for _ in 0..5000 {
        let (mut text, params) = query(&mut generator);
        mutate(&mut generator, &mut text);
        if let Err((status, cause)) = store.range(&text, &params).await {
            assert!(matches!(status, 400 | 422), "{text}: {status} {cause}");
        }
        let Ok(first) = store.call("format_query", &[("query", &text)]).await else { continue };
        let again = store.call("format_query", &[("query", first["data"].as_str().unwrap())]).await;
        assert_eq!(again, Ok(first), "{text}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_lines_pass_through_every_parser() {
    let mut generator = Generator::new(5);
    let mut lines = generator.lines(START, 10_000, true);
    for line in &mut lines {
        (0..3).for_each(|_| mutate(&mut generator, &mut line.text));
    }
    let store = Store::new(Layout::Head, &lines).await;
    for parser in
        ["json", "logfmt --strict", "unpack", r#"json a="req.tags[1]""#, "pattern `<a> <b>é<c>`"]
    {
        let query = format!(
            "sum(count_over_time({{namespace=`prod`}} | {parser} | drop __error__ | a!=`\t` [2h]))"
        );
        let result = store.range(&query, &[("step", "1h")]).await;
        let last = items(&result.as_ref().unwrap()[0]["values"]).last().unwrap();
        assert_eq!(last[1], "10000", "{parser}");
    }
    let params = [("start", &*START.to_string()), ("line_limit", "10000"), ("step", "1000h")];
    store.call("detected_fields", &params).await.unwrap();
    store.call("patterns", &params).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn functions_take_any_arguments_without_a_panic() {
    const FUNCTIONS: &str = "not eq ne lt ge default len index slice fromJson print printf title trunc substr indent \
        alignLeft alignRight repeat replace Replace trimAll count regexReplaceAll b64dec urldecode int bytes \
        duration add div mod divf maxf round date toDate toDateInZone unixToTime unixEpochNanos and or";
    const ARGUMENTS: &[&str] = &[
        "0",
        "-1",
        "3",
        "9223372036854775807",
        "-9223372036854775808",
        "1e308",
        "nil",
        ".",
        ".app",
        "__line__",
        "__timestamp__",
        "\"\"",
        "\"é%é\"",
        "\"%-+9.99f%099999999999d%.3s%c%\"",
        "\"$1${a}(\"",
        "\"99999\"",
        "\"2006-01-02 15:04:05.000,999 MST Z07:00 _2\"",
        "(fromJson __line__)",
        "\"Europe/Oslo\"",
    ];
    let store =
        Store::new(Layout::Head, &[Line::new(r#"app="é""#, START, r#"{"é":[1,null,"x"]}"#, "")])
            .await;
    let mut generator = Generator::new(6);
    let functions = FUNCTIONS.split_whitespace().collect::<Vec<_>>();
    for _ in 0..10_000 {
        let count = generator.0.random_range(1..5);
        let arguments: Vec<_> = (0..count).map(|_| generator.pick(ARGUMENTS)).collect();
        let template = format!("{{{{{} {}}}}}", generator.pick(&functions), arguments.join(" "));
        match store.range(&format!("{{app=`é`}} | line_format `{template}`"), &[]).await {
            Ok(result) => assert_eq!(items(&result).len(), 1, "{template}"),
            Err((status, cause)) => assert_eq!(status, 422, "{template}: {cause}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn expressions_that_storage_answers_match_as_the_regex_library_does() {
    const WORDS: &[&str] = &[
        "error",
        "ERROR",
        "Disk",
        "diſk",
        "DIS\u{212a}",
        "É",
        "é",
        "Ab12Cd",
        "f00D",
        " ",
        "-",
        "7",
    ];
    let mut generator = Generator::new(7);
    let mut text = |most| {
        let count = generator.0.random_range(1..most);
        (0..count).map(|_| generator.pick(WORDS)).collect::<String>()
    };
    let lines: Vec<_> =
        (0..600).map(|n| Line::new(r#"app="a""#, START + 1 + n, &text(6), "")).collect();
    let shapes =
        ["(?i)A", "(?i)A|B", "A|B", "A(?i:B)", "(?i)(A).*B", "(?i)^A", "(?i)(A)+B", "[Ee]rrorA"];
    for layout in [Layout::Head, Layout::Compacted] {
        let store = Store::new(layout, &lines).await;
        for (shape, op) in shapes.iter().cycle().zip(["|~", "|~", "!~"].iter().cycle()).take(240) {
            let pattern = shape.replace('B', &text(3)).replacen('A', &text(3), 1);
            let regex = regex::Regex::new(&pattern).unwrap();
            let passing = lines.iter().filter(|line| regex.is_match(&line.text) == (*op == "|~"));
            let query = format!("{{app=`a`}} {op} `{pattern}`");
            let found = store.range(&query, &[("limit", "5000")]).await.unwrap();
            let count: usize =
                items(&found).iter().map(|stream| items(&stream["values"]).len()).sum();
            assert_eq!(count, passing.count(), "{layout:?} {query}");
        }
    }
}

/// Lines of few shapes, with other numbers and ids each time, are parsed once for each class.
#[tokio::test(flavor = "multi_thread")]
async fn counts_by_field_are_the_same_when_alike_lines_are_parsed_once() {
    const KEYS: &[&str] = &[
        "code",
        "code",
        "code ",
        "a.code",
        "a_code",
        "a",
        "",
        "x",
        "x",
        "#code",
        r"\u006#ode",
        r"code\n",
        "__error__",
        "code\u{a0}",
        "pod",
    ];
    const VALUES: &[&str] = &[
        "#",
        "#",
        "#.#",
        "@",
        "\"@\"",
        "\"# #\"",
        r##""a\"# @""##,
        r#""\@""#,
        r#""\u00#1""#,
        " #",
        "x#,#",
        "\"code=# \"",
        r#"{"code":#}"#,
        r#"{"":#,"x":"@"}"#,
        "[#]",
        "1#:00:0#,#",
        "\"#",
        "null",
    ];
    let seeds = std::env::var("SEEDS").map_or(8, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let mut generator = Generator::new(seed);
        let mut lines = Vec::new();
        for _ in 0..12 {
            let is_json = generator.0.random_bool(0.6);
            let fields = (0..generator.0.random_range(1..5)).map(|_| {
                let key = generator.pick(KEYS);
                let value = generator.pick(VALUES);
                if is_json { format!("\"{key}\":{value}") } else { format!("{key}={value}") }
            });
            let fields: Vec<_> = fields.collect();
            let mut shape =
                if is_json { format!("{{{}}}", fields.join(",")) } else { fields.join(" ") };
            if generator.0.random_bool(0.2) {
                mutate(&mut generator, &mut shape);
            }
            let metadata = generator.pick(&["", "", r##"code="#""##, r#"x="@""#]);
            for _ in 0..400 {
                let [text, metadata] = [&*shape, metadata].map(|shape| {
                    let each = shape.chars().map(|c| match c {
                        '#' => generator.pick(&["3", "4"]).to_owned(),
                        '@' => generator.pick(&["n1n1", "1x1x"]).to_owned(),
                        other => other.to_string(),
                    });
                    each.collect::<String>()
                });
                let stream = generator.pick(&[r#"app="a""#, r#"app="a",pod="p""#]);
                lines.push(Line::new(stream, START + 1 + lines.len() as i64 / 9, &text, &metadata));
            }
        }
        let store = Store::new(Layout::Compacted, &lines).await;
        for by in ["code", "a_code", "code_extracted,pod_extracted", "a", "__error__,pod"] {
            for parser in ["json", "logfmt", "json | logfmt"] {
                let end = if by.starts_with('_') { "" } else { "| drop __error__" };
                let [planned, plain] = ["", "| line_format `{{__line__}}`"].map(|first| {
                    format!(
                        "sum by ({by}) (count_over_time({{app=`a`}} {first} | {parser} {end} [1h]))"
                    )
                });
                let step = [("step", "30m")];
                let found = store.range(&planned, &step).await;
                assert!(found.as_ref().is_ok_and(|found| !items(found).is_empty()), "{found:?}");
                assert!(agree(&found, &store.range(&plain, &step).await), "seed {seed}: {planned}");
            }
        }
    }
}
