//! Bad and oversized queries get a quick refusal that names the cause.

use async_trait::async_trait;
use bytes::Bytes;
use rand::prelude::*;
use treering_core::{Error, Matcher, Query, QueryLimits, Result, TimeRange};
use treering_engine::{Backend, Scope};

use crate::{
    generate::well_formed_lines,
    support::{Layout, Line, SECOND, START, Store, items},
};

#[tokio::test]
async fn a_bad_query_is_refused_with_its_place_and_cause() {
    let store = Store::new(Layout::Head, &[]).await;
    for (query, message) in [
        ("", "line 1, col 1: syntax error: unexpected $end"),
        ("{app=\"a\"}\n  | jsn \"x\"", "line 2, col 9: syntax error: unexpected \"x\""),
        (
            r#"{app=~".*"}"#,
            "line 1, col 1: queries require at least one regexp or equality matcher",
        ),
        (r#"{app="a"} |~ "\d""#, "line 1, col 14: invalid char escape"),
        (r#"{app="a"} |~ "(""#, "line 1, col 11: error parsing regexp"),
        (r#"{app="a} "#, "line 1, col 6: literal not terminated"),
        (r#"rate({app="a"})"#, "line 1, col 15: syntax error: unexpected ), expecting [range]"),
        (r#"rate({app="a"}[$__auto])"#, "line 1, col 16: syntax error: unexpected $"),
        (
            r#"sum({app="a"})"#,
            "line 1, col 5: syntax error: unexpected {, expecting a metric query",
        ),
    ] {
        let (status, text) = store.range(query, &[]).await.unwrap_err();
        assert!(
            status == 400 && text.starts_with(&format!("parse error at {message}")),
            "{query}: {text}"
        );
    }
    for (param, message) in [
        (("limit", "0"), "positive"),
        (("limit", "100001"), "max entries limit"),
        (("start", "yesterday"), "\"start\""),
        (("end", "1"), "must not be before"),
        (("direction", "up"), "direction"),
    ] {
        let (status, text) = store.range("{app=`a`}", &[param]).await.unwrap_err();
        assert!(status == 400 && text.contains(message), "{param:?}: {text}");
    }
}

#[tokio::test]
async fn depth_is_refused_past_the_limit_and_works_up_to_it() {
    let store = Store::new(Layout::Head, &[Line::new(r#"a="b""#, START, "x", "")]).await;
    let nested = |depth: usize| {
        let wrap =
            |open: &str, inner: &str| format!("{}{inner}{}", open.repeat(depth), ")".repeat(depth));
        [
            wrap("sum(", "rate({a=`b`}[1m])"),
            wrap("(", "{a=`b`}"),
            format!("{{a=`b`}} | {}", wrap("(a=`c` or ", "a=`b`")),
            format!("vector(1){}", "+vector(1)".repeat(depth)),
            format!("1{}", "^1".repeat(depth)),
            format!("{{a=`b`}} | {}", "a=`b` ".repeat(depth)),
            format!(
                "{{a=`b`}} | line_format `{{{{{}}}}}`",
                wrap("(", ".a").replace("((", "(").replace("))", ")")
            ),
            format!("{{a=`b`}} | line_format `{{{{.a{}}}}}`", "|trim".repeat(depth / 2)),
        ]
    };
    for query in nested(120) {
        store.range(&query, &[]).await.unwrap();
    }
    for query in nested(8000) {
        let (status, text) = store.range(&query, &[]).await.unwrap_err();
        assert!(status == 400 && text.contains("deep"), "{text}");
    }
}

#[tokio::test]
async fn work_past_a_limit_is_refused_by_name() {
    let mut store = Store::new(Layout::Flushed, &well_formed_lines()).await;
    store.limits = QueryLimits { memory_bytes: 64 << 10, ..store.limits };
    let all = "{namespace=`prod`}";
    for (query, message) in [
        (format!("{all} |= `{}`", "x".repeat(200_000)), "over the limit of 131072"),
        (format!("{all}{}", " |~ `a`".repeat(300)), "256 regular expressions"),
        (format!("{all}{}", " |~ `a{9}`".repeat(65)), "64 regular expressions with counted"),
        (format!("count_over_time({all} | logfmt [1m])"), "--query-memory"),
        (all.into(), "--query-memory"),
    ] {
        let (_, text) = store.range(&query, &[("limit", "1000")]).await.unwrap_err();
        assert!(text.contains(message), "{text}");
    }
    store.limits = QueryLimits::default();
    for (template, message) in [
        ("{{repeat 999999999 .pod}}", "64 MiB"),
        ("{{$a := .pod}}{{range 99}}{{$a = print $a $a}}{{end}}", "64 MiB"),
        ("{{range 99999}}{{range 99999}}{{end}}{{end}}", "steps"),
    ] {
        let (status, text) =
            store.range(&format!("{all} | line_format `{template}`"), &[]).await.unwrap_err();
        assert!(status == 422 && text.contains(message), "{text}");
    }
}

#[tokio::test]
async fn the_work_for_one_line_is_bounded_over_all_its_stages() {
    let store = Store::new(Layout::Head, &[Line::new(r#"app="a""#, START, "x", "")]).await;
    let format = |template: &str| format!(" | line_format `{template}`");
    let wide = r"[ab]*a[ab]{1000}c";
    let long = r#"repeat 4000000 "xy""#;
    let mut faults = Vec::new();
    for (stages, message) in [
        (format("{{range 40000}}{{end}}").repeat(3), "steps"),
        (format(r#"{{range 3000}}{{count (print "\\pL{30}" .) "a"}}{{end}}"#), "CPU"),
        (format(&format!(r#"{{{{count "{wide}" ({long})}}}}"#)), "too long a text"),
        (format(&format!("{{{{{long}}}}}")) + &format!(" |~ `{wide}`"), "too long a text"),
        (format!(" | label_format a=`{{{{{long}}}}}` | a=~`{wide}`"), "too long a text"),
    ] {
        match store.range(&format!("{{app=`a`}}{stages}"), &[]).await {
            Err((422, text)) if text.contains(message) => {}
            other => faults.push(format!("{stages}: {:?}", other.err())),
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

#[tokio::test]
async fn wide_patterns_on_a_stored_line_are_bounded_too() {
    let mut random = StdRng::seed_from_u64(1);
    let text: String = (0..60_000).map(|_| if random.random() { 'a' } else { 'b' }).collect();
    let store = Store::new(Layout::Head, &[Line::new(r#"app="a""#, START, &text, "")]).await;
    let patterns = Vec::from_iter((900..964).map(|n| format!("`[ab]*a[ab]{{{n}}}[cd]`")));
    for between in [" !~ ", " or "] {
        let query = format!("{{app=`a`}} !~ {}", patterns.join(between));
        let refusal = store.range(&query, &[]).await.err();
        assert!(refusal.is_some_and(|(status, text)| status == 422 && text.contains("CPU")));
    }
}

#[tokio::test]
async fn one_search_of_a_stored_line_is_bounded_but_a_list_of_words_is_not_refused() {
    let mut random = StdRng::seed_from_u64(1);
    let text: String = (0..250_000).map(|_| if random.random() { 'a' } else { 'b' }).collect();
    let line = Line::new(r#"app="a""#, START, &format!("long={text} word77"), "");
    let store = Store::new(Layout::Head, &[line]).await;
    let wide = format!("[ab]*a{}[cd]", "[ab]{1000}".repeat(10));
    let either = Vec::from_iter((400..464).map(|n| format!("long=~`[ab]*a[ab]{{{n}}}[cd]`")));
    for stages in [
        format!("!~ `{wide}`"),
        format!("| logfmt | long!~`{wide}`"),
        format!("| logfmt | {}", either.join(" or ")),
        format!("| regexp `(?P<found>{wide})`"),
        format!("| logfmt | drop long=~`{wide}`"),
    ] {
        let refusal = store.range(&format!("{{app=`a`}} {stages}"), &[]).await.err();
        assert_eq!(refusal.map(|error| error.0), Some(422), "{stages}");
    }
    let words = |first| Vec::from_iter((first..5000).map(|n| format!("word{n}"))).join("|");
    for (first, count) in [(77, 1), (78, 0)] {
        let found = store.range(&format!(r"{{app=`a`}} |~ `\b({})$`", words(first)), &[]).await;
        assert_eq!(items(&found.unwrap()).len(), count);
    }
}

/// Runs a stage with a wide pattern in place of its `PATTERN` on a long line.
async fn expect_search_to_stop(stage: &str) {
    let mut random = StdRng::seed_from_u64(1);
    let text: String = (0..250_000).map(|_| if random.random() { 'a' } else { 'b' }).collect();
    let store = Store::new(Layout::Head, &[Line::new(r#"app="a""#, START, &text, "")]).await;
    let pattern = format!("[ab]*a{}[cd]", "[ab]{1000}".repeat(4));
    let query = format!("{{app=`a`}} | {}", stage.replace("PATTERN", &pattern));
    let cpu_time = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    let began = cpu_time();
    let _ = store.range(&query, &[]).await;
    let used = std::time::Duration::try_from(cpu_time() - began).unwrap();
    assert!(used.as_millis() < 1500, "one line held a core for {used:?}");
}

#[tokio::test]
async fn a_search_just_under_its_limit_stops_after_a_second() {
    expect_search_to_stop("regexp `(?P<found>PATTERN)`").await;
    expect_search_to_stop("pattern `<all>` | drop all=~`PATTERN`").await;
    expect_search_to_stop("pattern `<all>` | keep all=~`PATTERN`").await;
}

#[tokio::test]
#[should_panic = "one line held a core"]
async fn known_issue_so_does_one_that_matches_at_once_and_may_match_further_on() {
    expect_search_to_stop("regexp `(?P<found>PATTERN|[ab])`").await;
}

#[tokio::test]
async fn thousands_of_line_filters_all_apply() {
    let line = |n: i64| Line::new(r#"app="a""#, START + n, &format!("id={n}."), "");
    let store = Store::new(Layout::Flushed, &(0..3002).map(line).collect::<Vec<_>>()).await;
    let each = |op| (1..=3000).map(|n| format!("{op} `={n}.`")).collect::<String>();
    for (filters, expected) in [(each(" !="), 2), (format!(" |= `none`{}", each(" or")), 3000)] {
        let found = store.range(&format!("{{app=`a`}}{filters}"), &[("limit", "5000")]).await;
        assert_eq!(items(&found.unwrap()[0]["values"]).len(), expected);
    }
}

#[tokio::test]
async fn text_that_multiplies_is_refused_before_it_is_built() {
    let text = format!(r#"{{"a":"{}"}}"#, "x".repeat(200_000));
    let store = Store::new(Layout::Head, &[Line::new(r#"app="a""#, START, &text, "")]).await;
    let copies: Vec<_> = (0..5000).map(|n| format!("a{n}=`a`")).collect();
    let replaced = format!(
        "label_replace(rate({{app=`a`}} | json [1m]), `b`, `{}`, `a`, `(.*)`)",
        "$1".repeat(50_000)
    );
    for query in [format!("{{app=`a`}} | json {}", copies.join(",")), replaced] {
        let (status, text) = store.range(&query, &[]).await.unwrap_err();
        assert!(status == 422 && text.contains("MiB"), "{text}");
    }
}

#[tokio::test]
async fn a_line_too_deep_or_wide_to_parse_is_marked() {
    let wide: String = (0..20_000).map(|n| format!(r#""k{n}":1,"#)).collect();
    for text in [r#"{"a":"#.repeat(40_000), format!("{{{wide}}}")] {
        let store = Store::new(Layout::Head, &[Line::new(r#"app="a""#, START, &text, "")]).await;
        let result = store.range("{app=`a`} | json", &[]).await.unwrap();
        assert_eq!(result[0]["stream"]["__error__"], "JSONParserErr");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limit_over_many_days_takes_the_nearest_lines_across_every_window() {
    // On the hour, so that some lie on the edges of windows.
    let hours: Vec<_> = (0..=720).filter(|hour| hour % 24 < 2 || hour % 24 == 23).collect();
    let line =
        |&hour: &i64| Line::new(r#"app="a""#, START + hour * 3600 * SECOND, &hour.to_string(), "");
    let store = Store::new(Layout::Compacted, &hours.iter().map(line).collect::<Vec<_>>()).await;
    let [start, end] = [START, START + 721 * 3600 * SECOND].map(|nanos| nanos.to_string());
    for limit in [1, 2, 5, 40, 1000] {
        for direction in ["forward", "backward"] {
            let most = limit.to_string();
            let params =
                [("start", &*start), ("end", &end), ("limit", &most), ("direction", direction)];
            let found = store.range("{app=`a`}", &params).await.unwrap();
            let found = items(&found[0]["values"]).iter().map(|entry| entry[1].as_str().unwrap());
            let mut expected: Vec<_> = hours.iter().map(i64::to_string).collect();
            if direction == "backward" {
                expected.reverse();
            }
            expected.truncate(limit);
            assert_eq!(found.collect::<Vec<_>>(), expected, "{limit} {direction}");
        }
    }
}

#[tokio::test]
async fn a_quantile_of_more_values_than_fit_in_memory_is_exact() {
    let value =
        |n: i64| (n * 7_919 % 150_001 - 20_000) as f64 / 64.0 * if n % 3 == 0 { 0.0 } else { 1.0 };
    let line = |n: i64| {
        let stream = format!(r#"app="a" half="{}""#, n % 2);
        Line::new(&stream, START + 1 + n * SECOND / 50, &format!("took={}", value(n)), "")
    };
    let mut store = Store::new(Layout::Flushed, &(0..180_000).map(line).collect::<Vec<_>>()).await;
    // Every value with its time would take more than this, and each is also sent and decoded.
    store.limits.memory_bytes = 5 << 19;
    for (rank, minutes) in [(0.99, 60), (0.3, 20), (0.0, 10)] {
        let query = format!(
            "quantile_over_time({rank}, {{app=`a`}} | logfmt | unwrap took [{minutes}m]) by (half)"
        );
        let found = store.range(&query, &[("step", "600")]).await.unwrap();
        for (half, series) in items(&found).iter().enumerate() {
            assert_eq!(items(&series["values"]).len(), 6);
            for (step, point) in (1..).zip(items(&series["values"])) {
                let numbers = (step * 30_000 - minutes * 3000).max(0)..step * 30_000;
                let mut values: Vec<_> = numbers.skip(half).step_by(2).map(value).collect();
                let expected = treering_eval::math::quantile(rank, &mut values);
                assert_eq!(point[1].as_str().unwrap().parse(), Ok(expected), "{query}, {step}");
            }
        }
        assert_eq!(items(&found).len(), 2);
    }
}

#[tokio::test]
async fn no_worker_builds_a_reply_of_labels_past_the_querys_memory() {
    struct Measured(Store);

    #[async_trait]
    impl Backend for Measured {
        async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
            let replies = self.0.local.scatter(query, scope, task).await?;
            assert!(replies.iter().all(|reply| reply.len() as u64 <= query.limits().memory_bytes));
            Ok(replies)
        }
    }

    let line = Line::new(&format!(r#"app="a" note="{}""#, "n".repeat(20_000)), START, "line", "");
    let lines = Vec::from_iter((1..=2000).map(|n| Line { time: START + n, ..line.clone() }));
    let backend = Measured(Store::new(Layout::Head, &lines).await);
    let read = async |limit| {
        let limits = QueryLimits { memory_bytes: 8 << 20, ..QueryLimits::default() };
        let query = Query::new(Default::default(), limits);
        let matchers = [Matcher::equal("app", "a")];
        treering_logql::lines(&backend, &query, matchers.into(), TimeRange::ALL, limit).await
    };
    assert_eq!(read(50).await.unwrap().len(), 50);
    assert!(matches!(read(2000).await, Err(Error::Limit(_))));
}

#[tokio::test]
async fn a_window_at_the_end_of_time_is_refused_and_one_near_it_is_answered() {
    let line = |secs| Line::new(r#"app="a""#, START + secs * SECOND + 5, "line", "");
    let store = Store::new(Layout::Head, &[line(0), line(30)]).await;
    let count = async |window: &str, time: &str| {
        let query = format!("count_over_time({{app=`a`}}{window})");
        let reply = store.call("query", &[("query", &query), ("time", time)]).await;
        reply.map(|reply| reply["data"]["result"][0]["value"][1].clone()).map_err(|error| error.0)
    };
    assert_eq!(count("[250y]", "9999-12-30T00:00:00Z").await, Err(400));
    assert_eq!(count("[250y] offset -250y", "2024-01-01T00:00:00Z").await, Err(400));
    assert_eq!(count("[250y]", "2262-01-01T00:00:00Z").await, Ok("2".into()));
}

#[tokio::test]
async fn slow_matchers_of_streams_stop_with_their_query() {
    let mut random = StdRng::seed_from_u64(1);
    let lines = [(); 4].map(|()| {
        let text: String = (0..30_000).map(|_| if random.random() { 'a' } else { 'b' }).collect();
        Line::new(&format!(r#"app="a", long="{text}""#), START, "line", "")
    });
    let matchers: String =
        (0..32).map(|n| format!(", long!~`.*a{}x{n}`", ".".repeat(18))).collect();
    for (layout, first) in [(Layout::Head, "app=`a`"), (Layout::Flushed, "app=~`.+`")] {
        let store = Store::new(layout, &lines).await;
        let query = format!("{{{first}{matchers}}}");
        let mut request = std::pin::pin!(store.range(&query, &[]));
        let mut polls = 0;
        // A query is stopped only where it yields. Each of these 128 tests takes milliseconds.
        let found = loop {
            match futures::poll!(&mut request) {
                std::task::Poll::Ready(found) => break found,
                std::task::Poll::Pending => tokio::task::yield_now().await,
            }
            polls += 1;
        };
        assert_eq!(items(&found.unwrap()).len(), 4);
        assert!(polls >= 32, "{polls} turns");
    }
}
