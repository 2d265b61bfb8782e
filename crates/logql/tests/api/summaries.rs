//! Summaries and stages change what a query reads, and never what it answers.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::Value;
use treering_core::{Query, Stats, Timestamp};
use treering_engine::Phase;

use crate::support::{Layout, Line, SECOND, START, Store, items};

const MINUTE: i64 = 60 * SECOND;
const MINUTES: i64 = 60;

fn id(number: i64) -> String {
    let hex = format!("{:032x}", StdRng::seed_from_u64(number as u64).random::<u128>());
    match number % 4 {
        0 => [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-"),
        1 => hex.to_uppercase(),
        _ => hex,
    }
}

fn line(rng: &mut StdRng, pods: u32, minute: i64, number: i64) -> Line {
    let pod = rng.random_range(0..pods);
    let team = ["", r#"team="a""#, r#"level="warn""#][pod as usize % 3];
    let offset =
        *[0, 1, rng.random_range(0..MINUTE), rng.random_range(0..MINUTE)].choose(rng).unwrap();
    let metadata = ["", r#"detected_level="info""#, r#"detected_level="error" level="3" team="b""#];
    Line::new(
        &format!(r#"service_name="s{}" pod="p{pod}" {team}"#, pod % 7),
        START + minute * MINUTE + offset,
        &format!(r#"{{"msg":"done","took":{},"id":"{}"}}"#, rng.random_range(0..5000), id(number)),
        metadata.choose(rng).unwrap(),
    )
}

/// Two stores with equal lines: unflushed, and in runs of files over two epochs, with resends and late lines.
async fn stores(rng: &mut StdRng, pods: u32, per_minute: i64, disorder: f64) -> [Store; 2] {
    let [plain, stored] =
        [Store::new(Layout::Head, &[]).await, Store::new(Layout::Head, &[]).await];
    stored.local.scale(Timestamp(START + 40 * MINUTE), 3).await.unwrap();
    let mut sent: Vec<Vec<Line>> = Vec::new();
    for minute in 0..MINUTES {
        let numbers = minute * per_minute..(minute + 1) * per_minute;
        let mut requests = vec![Vec::from_iter(numbers.map(|n| line(rng, pods, minute, n)))];
        if rng.random_bool(disorder) {
            let earlier = rng.random_range(0..=minute);
            requests.push(vec![line(rng, pods, earlier, -minute)]);
            requests.extend(
                sent.iter()
                    .rev()
                    .take(12)
                    .collect::<Vec<_>>()
                    .choose(rng)
                    .map(|request| request.to_vec()),
            );
        }
        for request in requests {
            plain.write(&request).await;
            stored.write(&request).await;
            sent.push(request);
        }
        if minute < MINUTES - 2 {
            stored.local.flush().await.unwrap();
            stored.local.compact(Phase::Live).await.unwrap();
        }
    }
    [plain, stored]
}

async fn ask(store: &Store, path: &str, params: &[(&str, &str)]) -> (Value, Stats) {
    let query = Query::new(store.tenant.clone(), store.limits);
    let cold = Store { local: store.local.cold(), query: Some(query.clone()), ..store.clone() };
    let mut reply = cold.call(path, params).await.unwrap_or_else(|failure| failure.0.into());
    for layout in ["/data/stats", "/chunks"] {
        reply.pointer_mut(layout).map(Value::take);
    }
    (reply, query.stats())
}

#[tokio::test]
async fn random_queries_are_answered_as_they_are_from_unflushed_lines() {
    for seed in 0..6 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (pods, per_minute) = if seed % 3 == 0 { (1500, 1200) } else { (12, 30) };
        let [plain, mut stored] = stores(rng, pods, per_minute, 0.2).await;
        for _ in 0..if pods > 100 { 25 } else { 200 } {
            // The smaller limit makes a stage of each file or few.
            stored.limits.memory_bytes =
                *[1 << 30, if pods > 100 { 24 << 20 } else { 1 << 20 }].choose(rng).unwrap();
            let mut pick = |options: &[&str]| options.choose(rng).unwrap().to_string();
            let selector = pick(&[r#"{pod=~".+"}"#, r#"{service_name="s3"}"#, r#"{pod="p4"}"#]);
            let stage = pick(&[
                "",
                "",
                r#"| detected_level="error""#,
                r#"| team!="b""#,
                "| level > 2",
                r#"|= "12""#,
            ]);
            let by =
                pick(&["", "service_name", "detected_level, level", "team", "level_extracted"]);
            let function = pick(&["count_over_time", "bytes_rate"]);
            let width = pick(&["1m", "7m", "90s", "20m", "5h", "5h"]);
            let metric = format!("sum by ({by}) ({function}({selector} {stage} [{width}]))");
            let step = pick(&["60", "600", "100"]);
            let sought = id(rng.random_range(0..MINUTES * per_minute * 9 / 8));
            let filters = [
                format!(r#"|= "{sought}""#),
                format!(r#"|~ "(?i){}""#, sought.to_lowercase()),
                format!(r#"| json | id="{sought}""#),
                format!(r#"!= "{sought}""#),
            ];
            let search = format!(r#"{{pod=~".+"}} {}"#, filters.choose(rng).unwrap());
            let [start, end] = [-5..30, 30..70].map(|minutes| {
                let offset = *[0, 0, 1, 17 * SECOND].choose(rng).unwrap();
                (START + rng.random_range(minutes) * MINUTE + offset).to_string()
            });
            let calls = [
                ("query_range", &metric),
                ("query_range", &metric),
                ("query", &metric),
                ("query_range", &search),
                ("index/stats", &selector),
                ("label/pod/values", &selector),
            ];
            let (path, query) = calls.choose(rng).unwrap();
            let params = [
                ("query", &query[..]),
                ("start", &start),
                ("end", &end),
                ("time", &end),
                ("step", &step),
            ];
            let expected = ask(&plain, path, &params).await.0;
            let found = ask(&stored, path, &params).await.0;
            assert!(
                expected != 422 && expected == found,
                "seed {seed}: {path} {params:?}\n{expected}\n{found}"
            );
        }
    }
}

#[tokio::test]
async fn counts_and_searches_for_ids_read_no_block_of_a_compaction() {
    let [_, stored] = stores(&mut StdRng::seed_from_u64(1), 600, 4000, 0.0).await;
    let start = (START + 12 * MINUTE).to_string();
    let end = (START + 14 * MINUTE).to_string();
    let read = async |query: &str| {
        let params = [("query", query), ("start", &start), ("end", &end), ("step", "60")];
        let (reply, stats) = ask(&stored, "query_range", &params).await;
        (items(&reply["data"]["result"]).len(), stats.files_read)
    };
    assert_eq!(read(r#"sum by (detected_level) (bytes_over_time({pod=~".+"}[1m]))"#).await, (3, 0));
    for absent in [id(1_000_000), id(1_000_001)] {
        for filter in [r#"|= ""#, r#"|~ "(?i)"#, r#"| json | id=""#] {
            assert_eq!(
                read(&format!(r#"{{pod=~".+"}} {filter}{absent}""#)).await,
                (0, 0),
                "{filter}"
            );
        }
    }
}

#[tokio::test]
async fn numbers_are_unwrapped_from_columns_as_they_are_from_text() {
    let rng = &mut StdRng::seed_from_u64(1);
    let shapes = [
        r#"{"route":"/a","status":S,"took":N}"#,
        r#"{"route":"/b","took":"N","status":S}"#,
        r#"{"route":"/c","took":-N,"status":S}"#,
        r#"{"route":"/d","took":"Ne300","status":S}"#,
        r#"{"route":"/e","other":{"took":N},"took":"Inf"}"#,
        r#"{"route":"/f","mistook":N,"took":N}"#,
        r#"{"route":"/j","\ttook":N}"#,
        "route=/g took=Nms status=S",
        "route=/h status=S took=N",
        "route=/i status=S",
    ];
    let lines = (0..6000).map(|at| {
        let mut text =
            shapes.choose(rng).unwrap().replace('S', ["200", "503"].choose(rng).unwrap());
        while text.contains('N') {
            let small = rng.random_range(0..900);
            let numbers = [
                0.to_string(),
                format!("{small}"),
                format!("{small}.{small:03}"),
                format!("{}", rng.random::<u64>() / 2),
            ];
            text = text.replacen('N', numbers.choose(rng).unwrap(), 1);
        }
        let stream = [r#"app="a""#, r#"app="b" took="7""#].choose(rng).unwrap();
        let metadata = if at % 9 == 0 { format!(r#"took="{}""#, at % 4) } else { String::new() };
        Line::new(stream, START + at * SECOND / 2, &text, &metadata)
    });
    let lines = Vec::from_iter(lines);
    let [text, columns] =
        [Store::new(Layout::Head, &lines).await, Store::new(Layout::Compacted, &lines).await];
    let mut answered = 0;
    for _ in 0..150 {
        let mut pick = |options: &[&'static str]| *options.choose(rng).unwrap();
        let query = format!(
            r#"{}{{app=~".+"}} | {} {} | unwrap {} {} [20s]) by ({})"#,
            pick(&["max_over_time(", "last_over_time(", "quantile_over_time(0.5, "]),
            pick(&["json", "logfmt"]),
            pick(&["", "| status >= 500", r#"| route =~ "/[abch]""#, "| took > 5"]),
            pick(&["took", "took", "took_extracted", "duration(took)"]),
            pick(&["", r#"| __error__ = """#]),
            pick(&["route", "app, status"]),
        );
        let expected = text.range(&query, &[("step", "20")]).await.map_err(|error| error.0);
        assert!(
            columns.range(&query, &[("step", "20")]).await.map_err(|error| error.0) == expected,
            "{query}"
        );
        answered += usize::from(expected.is_ok_and(|result| !items(&result).is_empty()));
    }
    assert!(answered > 50, "{answered}");
}

#[tokio::test]
async fn patterns_and_parts_of_ids_are_found_in_columns_as_they_are_in_text() {
    let rng = &mut StdRng::seed_from_u64(1);
    let lines = (0..4000).map(|at| {
        let words = (0..3).map(|_| match rng.random_range(0..7) {
            0 => format!("took={}", rng.random::<u32>() >> rng.random_range(0..32)),
            1 => format!("{}.{:03}took", rng.random_range(0..200), rng.random_range(0..1000)),
            2 => format!("took {}", id(at % 900)),
            3 => format!("12:{:02}:07.{:09} took", at % 60, rng.random_range(0..1_000_000_000)),
            4 => format!("é tookook:x{}y", at % 7),
            5 => id(at % 900),
            _ => "a long stretch with nothing in it".into(),
        });
        let text = Vec::from_iter(words).join(" ");
        (text.clone(), Line::new(r#"app="a""#, START + at * SECOND / 2, &text, r#"took="12345""#))
    });
    let (texts, lines): (Vec<_>, Vec<_>) = lines.unzip();
    let store = Store::new(Layout::Compacted, &lines).await;
    let mut found = 0;
    let parts = [
        "",
        r"\d{3}",
        r"\d+",
        ".{1,9}",
        r"\s",
        r"=\d{5,}",
        " [a-f]{2}",
        "é.",
        "(1|y) ",
        r"\b",
        "[7-9].?",
    ];
    for round in 0..400 {
        let [a, b, c, d] =
            [(); 4].map(|()| *parts.choose(rng).filter(|_| rng.random()).unwrap_or(&""));
        let some =
            texts.choose(rng).unwrap().split(|character: char| !character.is_ascii_hexdigit());
        let some = some.max_by_key(|id| id.len()).unwrap();
        let pattern = match round % 4 {
            0 => some.get(rng.random_range(0..4)..rng.random_range(7..10)).unwrap_or("1234").into(),
            1 => format!("{a}{b}ook{c}{d}"),
            _ => format!("{a}{b}took{c}{d}"),
        };
        let regex = treering_core::re2::compile(&pattern).unwrap();
        let time = (START + 59 * MINUTE).to_string();
        let expected = texts.iter().filter(|text| regex.is_match(text)).count();
        let query = format!(r#"sum(count_over_time({{app="a"}} |~ `{pattern}` [1h]))"#);
        let reply = store.call("query", &[("query", &query), ("time", &time)]).await.unwrap();
        let count = reply["data"]["result"][0]["value"][1].as_str().unwrap_or("0");
        assert_eq!(count, expected.to_string(), "{pattern}");
        found += usize::from(expected > 0);
    }
    assert!(found > 200, "{found}");
}

#[tokio::test]
async fn quiet_streams_keep_their_totals_by_the_hour_although_finer_ones_have_no_room() {
    let rng = &mut StdRng::seed_from_u64(1);
    let hour = 60 * MINUTE;
    let lines = Vec::from_iter((0..120_000).map(|at| line(rng, 200, at / 100, at)));
    let [plain, stored] =
        [Store::new(Layout::Head, &lines).await, Store::new(Layout::Head, &lines).await];
    stored.local.flush().await.unwrap();
    stored.local.compact(Phase::Closed).await.unwrap();
    let [start, end] = [1, 21].map(|hours| ((START / hour + hours) * hour).to_string());
    let query = r#"sum by (detected_level) (bytes_over_time({pod=~".+"}[1h]))"#;
    let params = [("query", query), ("start", &start), ("end", &end), ("step", "3600")];
    for resent in [0, 500] {
        stored.write(&lines[7000..][..resent]).await;
        let (found, stats) = ask(&stored, "query_range", &params).await;
        assert!(found == ask(&plain, "query_range", &params).await.0);
        assert!(stats.records_scanned <= resent as u64, "{stats:?}");
    }
}

#[tokio::test]
async fn a_filter_that_no_line_passes_counts_none_of_a_compaction() {
    let [_, stored] = stores(&mut StdRng::seed_from_u64(1), 12, 30, 0.0).await;
    let found =
        stored.range("sum(count_over_time({pod=~`.+`} != `` [1m]))", &[("step", "60")]).await;
    assert_eq!(items(&found.unwrap()).len(), 0);
}

/// The parsers' texts are made of what the lines' variables may hold, so that they match within them and across them.
#[tokio::test]
async fn positional_parsers_find_in_columns_what_they_find_in_text() {
    let rng = &mut StdRng::seed_from_u64(1);
    let shapes = [
        r#"I - "GET /a/N HTTP/V" S N"#,
        "2027-01-0D 12:0D:1D ERROR took=Nms W",
        "E011D N.D W took=S\nat XF",
        "W X took S,N é",
        "N",
    ];
    let lines = (0..5000).map(|at| {
        let spell = |character| match character {
            'F' => String::from_iter((0..rng.random_range(0..40)).map(|_| "\nat f(a.go:1) 7")),
            'D' => rng.random_range(1..3).to_string(),
            'I' => format!("10.1.{}.1", rng.random_range(0..2)),
            'N' => ["1", "11", "50", "200"].choose(rng).unwrap().to_string(),
            'S' => ["200", "503"].choose(rng).unwrap().to_string(),
            'V' => ["1.1", "2.0", "11.1"].choose(rng).unwrap().to_string(),
            'W' => ["a1took2", "x1HTTP", "b2c"].choose(rng).unwrap().to_string(),
            'X' => id(rng.random_range(0..3)),
            fixed => fixed.to_string(),
        };
        let text = String::from_iter(shapes[at as usize % 5].chars().map(spell));
        Line::new(
            r#"app="a""#,
            START + at * SECOND / 2,
            &text,
            ["", r#"b="7""#, r#"b="8" e="1""#, r#"c="x""#][at as usize % 4],
        )
    });
    let lines = Vec::from_iter(lines);
    let [text, columns] =
        [Store::new(Layout::Head, &lines).await, Store::new(Layout::Compacted, &lines).await];
    let texts = [
        " ",
        " ",
        " ",
        "1",
        "0 ",
        "1.1",
        "HTTP/1.1\" ",
        "took",
        "took=",
        ":0",
        "-",
        "a",
        "2",
        "é",
        "11 ",
    ];
    let classes = [
        r"\d", r"\d+", r"\S+", "[A-Z]", "[a-z]+", ".{2}", r"\w*", r"\b", r"\B", ".*", "1|ER", "$",
        "(?i)e",
    ];
    let mut split = 0;
    for round in 0..600 {
        let mut pick = |options: &[&'static str]| *options.choose(rng).unwrap();
        let [first, second, third] = [(); 3].map(|()| pick(&texts));
        let parser = match round % 2 {
            0 => format!(
                "pattern `{}<{}>{first}<{}>{second}<{}>{}`",
                pick(&["", "", "", "10.1", "1", "E011", "a1"]),
                pick(&["_", "_", "a"]),
                pick(&["_", "b", "other"]),
                pick(&["c", "d"]),
                pick(&["", third]),
            ),
            _ => format!(
                "regexp `{}(?:{})(?P<a>{})(?:{})`",
                pick(&["", "^", first, second]),
                pick(&["", "", "", r"\B", r"\S+ ", r"\d"]),
                pick(&classes),
                [pick(&classes), third, ""][round / 2 % 3],
            ),
        };
        let query = match round % 5 {
            0 => format!(
                r#"max_over_time({{app="a"}} | {parser} | unwrap a | __error__="" [10m]) by (c)"#
            ),
            _ => format!(
                r#"sum by (a, b_extracted, b, c) (count_over_time({{app="a"}} | {parser} [10m]))"#
            ),
        };
        let expected = text.range(&query, &[("step", "600")]).await.unwrap();
        assert!(columns.range(&query, &[("step", "600")]).await.unwrap() == expected, "{query}");
        split += usize::from(items(&expected).len() > 2);
    }
    assert!(split > 250, "{split}");
}
