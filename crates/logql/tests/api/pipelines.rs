//! What log queries return: each stage's effect on a line, and limits in both directions.

use serde_json::{Value, json};

use crate::support::{Layout, Line, SECOND, START, Store, items};

/// Each template with the text that Go gives for [`templated_line`].
pub const TEMPLATES: &[(&str, &str)] = &[
    ("{{.app}}-{{.missing}}-{{.user_name | upper}}", "shop--ADA LOVELACE"),
    ("a {{- .app -}} b{{/* note */}}", "ashopb"),
    ("{{if eq .app `x` `shop`}}y{{else}}n{{end}}{{if .missing}}1{{else if .n}}2{{end}}", "y2"),
    ("{{with $n := .user_name}}{{. | title}}/{{len $n}}{{end}}", "Ada Lovelace/12"),
    ("{{range $i, $t := (fromJson __line__).tags}}{{if $i}},{{end}}{{$t}}{{end}}", "x,2,true"),
    ("{{range (fromJson __line__).tags}}{{.}}{{break}}{{end}}{{index . `app`}}", "xshop"),
    (
        r#"{{printf "%-6s|%5.1f|%03d|%q|%v" .app (float64 .n) (int .n) .app 1000000.0}}"#,
        r#"shop  | 42.0|042|"shop"|1e+06"#,
    ),
    (
        "{{add .n 1 2}} {{div .n 5}} {{mod .n 5}} {{addf 0.1 0.2}} {{divf .n 8}} {{round 2.345 2}}",
        "45 8 2 0.3 5.25 2.35",
    ),
    (
        "{{max 1 .n}} {{minf 1.5 2}} {{ceil 1.2}} {{.took | duration}} {{bytes `2KiB`}}",
        "42 1.5 2 1.5 2048",
    ),
    ("{{trunc 2 .app}}{{trunc -2 .app}} {{substr 1 3 .app}} {{repeat 2 .app}}", "shop ho shopshop"),
    ("[{{alignLeft 6 .app}}][{{alignRight 2 .app}}][{{indent 2 .app}}]", "[shop  ][op][  shop]"),
    (
        "{{replace `o` `0` .app}} {{Replace .user_name `a` `A` 1}} {{trimAll `sp` .app}}",
        "sh0p Ada lovelace ho",
    ),
    (
        "{{regexReplaceAll `(a)(.)` .user_name `${2}${1}`}} {{count `a` .user_name}}",
        "da alovelcae 3",
    ),
    (
        "{{b64enc .app}} {{b64dec `c2hvcA`}} {{urlencode `a b&c`}} {{urldecode `a+b%26`}}",
        "c2hvcA== shop a+b%26c a b&",
    ),
    (
        "{{.missing | default `none`}} {{and .app .n}} {{or .missing `b`}} {{not .app}}",
        "none 42 b false",
    ),
    (
        "{{contains `ho` .app}} {{hasPrefix `x` .app}} {{lt 1 2}} {{print 1 2 `a`}}",
        "true false true 1 2a",
    ),
    (
        "{{unixToTime `1699999200123` | date `2006-01-02T15:04:05.000Z07:00`}}",
        "2023-11-14T22:00:00.123Z",
    ),
    (
        "{{toDate `2006-01-02T15:04:05Z07:00` `2023-11-14T23:00:00.5+01:00` | unixEpochMillis}}",
        "1699999200500",
    ),
    ("{{toDate `2006-01-02T15:04:05Z07:00` `2023-11-14T22:00:00Z` | unixEpoch}}", "1699999200"),
    (
        "{{toDate `Jan _2 2006 3:04PM` `Nov  4 2023 1:05PM` | date `Mon, 02/01/06 15h`}}",
        "Sat, 04/11/23 13h",
    ),
    ("{{toDateInZone `2006-01-02` `America/New_York` `2023-11-14` | unixEpoch}}", "1699938000"),
    (
        "{{(unixToTime `1699999200`).UTC.Format `2006-1-2`}} {{gt __timestamp__.Unix 0}}",
        "2023-11-14 true",
    ),
    (
        r#"{{printf "%[1]s %[1]s|%[2]d %s|%[9]s|%[x]d" .app 5 `z`}}"#,
        "shop shop|5 z|%!s(BADINDEX)|%!d(BADINDEX)",
    ),
    (
        r#"{{printf "%*d|%-*d|%.*f|%*d|%[2]*[1]d|" 4 -5 3 1 2 1.0 -3 7}}"#,
        "  -5|1  |1.00|7  |4    |",
    ),
    (
        r#"{{printf "%x %X %o %b %#x %#o %#b %O" -5 -255 -8 -2 255 8 2 8}}"#,
        "-5 -FF -10 -10 0xff 010 0b10 0o10",
    ),
    (
        r#"{{printf "% d|%+d|%.3d|%06.3d|%06d|%#06x|%.0d|%U|%q" 5 5 -5 5 -5 255 0 233 97}}"#,
        " 5|+5|-005|   005|-00005|0x0000ff||U+00E9|'a'",
    ),
    (
        r#"{{printf "%.4g %.3g %.8g %g %.0g %G" 12345.678 100.0 12345678.0 12345678.0 25.1 1e-7}}"#,
        "1.235e+04 100 12345678 1.2345678e+07 3e+01 1E-07",
    ),
    (
        r#"{{$i := float64 `inf`}}{{printf "%+f %06f %E %08.2f" (float64 `nan`) $i $i -1.5}}"#,
        "+NaN   +Inf +Inf -0001.50",
    ),
    (
        r#"{{printf "%s" `a` 1 `b`}} {{printf "%*d %5d|%s|%s|%" `a` 1 `a` nil}}"#,
        "a%!(EXTRA int=1, string=b) %!(BADWIDTH)1 %!d(string=    a)|%!s(<nil>)|%!s(MISSING)|%!(NOVERB)",
    ),
    (
        r#"{{printf "%05s|% x|%#x|%#v|%+v|%q|%+q" `ab` `ab` `ab` `ab` 5 "a\x01é\u00a0" `é`}}"#,
        r#"000ab|61 62|0x6162|"ab"|5|"a\x01é\u00a0"|"\u00e9""#,
    ),
    (
        r#"{{printf "%x|%X|%.2x|%.0x|%#x|%+x|%010x|%x|%x|%.15x|%b|%b" 1.5 255.0 1.999 2.5 1.0 1.5 1.5 0.0 5e-324 0.1 1.5 0.0}}"#,
        "0x1.8p+00|0X1.FEP+07|0x1.00p+01|0x1p+01|0x1.0000p+00|+0x1.8p+00|00x1.8p+00|0x0p+00|0x1p-1074|0x1.999999999999a00p-04|6755399441055744p-52|0p-1074",
    ),
    (
        r#"{{printf "%#g|%#.3g|%#g|%#g|%#G|%#.0f|%#.0e|%#v" 1.5 100.0 0.0 0.00123 1e-9 3.0 3.0 1.0}}"#,
        "1.50000|100.|0.00000|0.00123000|1.00000E-09|3.|3.e+00|1",
    ),
    (
        r#"{{printf "%#U|%#U|%06U|%q|%q|%05c|%05q" 233 9 97 "\u200b" "\u0378" 97 97}}"#,
        r#"U+00E9 'é'|U+0009|U+0061|"\u200b"|"\u0378"|0000a|00'a'"#,
    ),
    (r#"{{printf "%s" (fromJson `["a",1]`)}}"#, "[a %!s(float64=1)]"),
    (
        "{{int `0x10`}} {{int `010`}} {{int `-0b11`}} {{int `1_000`}} {{int `1__0`}} {{int `1.5s`}}",
        "16 8 -3 1000 0 0",
    ),
    ("{{float64 `1_000`}} {{0x10}} {{010}} {{1_000}} {{int `1.2.3`}}", "1000 16 8 1000 0"),
    (
        "{{divf 1 7}} {{divf 2 3}} {{divf 1 3e17}} {{subf 100.1 100}} {{mulf 1.1 1.1}}",
        "0.1428571428571429 0.6666666666666667 0 0.1 1.21",
    ),
    (
        "{{$n := float64 `nan`}}{{minf $n 3.5}} {{gt $n 1.0}} {{ge $n 1.0}} {{le $n 1.0}}",
        "NaN true true false",
    ),
    ("{{title `ßa é-x a’b`}} {{upper `ß`}} {{lower `ΑΣ İ`}}", "ßa É-X A’b ß ασ i"),
    (r#"{{html `<a b="x">&`}} {{urlquery `a b` 1 2}}"#, "&lt;a b=&#34;x&#34;&gt;&amp; a+b1+2"),
    ("{{(fromJson `no`).status}} {{$x := fromJson `no`}}{{$x.a.b}}", "<no value> <no value>"),
];

pub fn templated_line(time: i64) -> Line {
    let text = r#"{"user":{"name":"ada lovelace"},"n":42,"took":"1.5s","tags":["x",2,true]}"#;
    Line::new(r#"app="shop""#, time, text, "")
}

pub fn template_query(template: &str) -> String {
    format!("{{app=`shop`}} | json | line_format {}", Value::from(template))
}

#[tokio::test]
async fn templates_give_what_they_give_in_go() {
    let store = Store::new(Layout::Head, &[templated_line(START)]).await;
    let mut faults = Vec::new();
    for (template, expected) in TEMPLATES {
        match store.range(&template_query(template), &[]).await {
            Ok(result) if result[0]["values"][0][1] == *expected => {}
            other => faults.push(format!("{template}: {other:?}")),
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

#[tokio::test]
async fn stages_change_lines_and_labels() {
    let bad_json = "Value looks like object, but can't find closing '}' symbol";
    for (text, stages, line, added) in [
        (
            r#"{"a":"x\n\ud83d\ude00","b c":{"1":1.50}}"#,
            "| json",
            None,
            json!({"a": "x\n😀", "b_c_1": "1.50"}),
        ),
        (
            r#"{"a":1,"#,
            "| json",
            None,
            json!({"a": "1", "__error__": "JSONParserErr", "__error_details__": bad_json}),
        ),
        (
            r#"{"a b":[{"c":[1, 2]}]}"#,
            r#"| json x="[\"a b\"][0].c", y="z""#,
            None,
            json!({"x": "[1, 2]", "y": ""}),
        ),
        (r#"{"a":NaN,"b":2}"#, "| json b", None, json!({"b": "2"})),
        (r#"a=1 b=x=y c="q\"r" d"#, "| logfmt", None, json!({"a": "1", "c": "q\"r"})),
        (r#"{"_entry":"in","k":"v"}"#, r#"| unpack |= "in""#, Some("in"), json!({"k": "v"})),
        ("\x1b[1;31mred\x1b[0m text", r#"| decolorize |= "red text""#, Some("red text"), json!({})),
        (
            "a=1 b=2",
            r#"| logfmt | label_format a="{{.b}}", b="{{.a}}""#,
            None,
            json!({"a": "2", "b": "1"}),
        ),
        ("a=1", "| logfmt | label_format b=a | a=`` # comment", None, json!({"b": "1"})),
        (
            "x",
            "| line_format `{{div 1 0}}` | drop __error_details__",
            None,
            json!({"__error__": "TemplateFormatErr"}),
        ),
    ] {
        let store = Store::new(Layout::Head, &[Line::new(r#"app="a""#, START, text, "")]).await;
        let mut stream = added;
        stream["app"] = "a".into();
        let expected =
            json!([{"stream": stream, "values": [[START.to_string(), line.unwrap_or(text)]]}]);
        assert_eq!(
            store.range(&format!("{{app=`a`}} {stages}"), &[]).await,
            Ok(expected),
            "{stages}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limit_keeps_the_first_lines_in_its_direction_over_all_streams() {
    let line = |n: i64| {
        Line::new(&format!(r#"app="a" pod="{}""#, n % 7), START + n * SECOND, &n.to_string(), "")
    };
    let lines: Vec<_> = (-5..3605).map(line).collect();
    for layout in Layout::ALL {
        let store = Store::new(layout, &lines).await;
        for (direction, interval, expected) in [
            ("FORWARD", "0", ["0", "1", "2"]),
            ("backward", "0", ["3599", "3598", "3597"]),
            ("forward", "10s", ["0", "10", "20"]),
            ("backward", "1500ms", ["3599", "3597", "3595"]),
        ] {
            let params = [("limit", "3"), ("direction", direction), ("interval", interval)];
            let result = store.range("{app=`a`} | drop pod", &params).await.unwrap();
            let texts: Vec<_> = items(&result[0]["values"]).iter().map(|entry| &entry[1]).collect();
            assert_eq!(texts, expected, "{layout:?}");
        }
    }
}

#[tokio::test]
async fn a_limit_over_days_reads_on_past_the_near_end() {
    let line =
        |hour: i64| Line::new(r#"app="a""#, START + hour * 3600 * SECOND, &hour.to_string(), "");
    let store = Store::new(Layout::Spread, &(0..24).map(line).collect::<Vec<_>>()).await;
    let end = (START + 24 * 3600 * SECOND).to_string();
    for (direction, expected) in [("forward", ["0", "1", "2"]), ("backward", ["23", "22", "21"])] {
        let result = store
            .range("{app=`a`}", &[("limit", "3"), ("direction", direction), ("end", &end)])
            .await
            .unwrap();
        let texts: Vec<_> = items(&result[0]["values"]).iter().map(|entry| &entry[1]).collect();
        assert_eq!(texts, expected);
    }
}

#[tokio::test]
async fn a_tenant_sees_only_its_own_lines() {
    let store = Store::new(Layout::Flushed, &[templated_line(START)]).await;
    let other = Store { tenant: treering_core::Tenant::new("other").unwrap(), ..store };
    assert_eq!(other.range("{app=`shop`}", &[]).await, Ok(json!([])));
    assert_eq!(other.call("labels", &[("start", "0")]).await.unwrap()["data"], json!([]));
}

#[tokio::test]
async fn no_value_is_lost_where_two_names_become_one() {
    let text = r#"{"a.b":"1","a":{"b":"2"},"a_b":"3","a_b":"again","名前":"4","住所":"5","k":"6"}"#;
    let line = Line::new(
        r#"app="s" k="s" k_extracted="t""#,
        START + 1,
        text,
        r#"app="m" app_extracted="own""#,
    );
    let suffixed = |name: &str, times| format!("{name}{}", "_extracted".repeat(times));
    let expected = [
        ("a_b", &["1", "2", "3"][..]),
        ("__", &["4", "5"]),
        ("app", &["s", "own", "m"]),
        ("k", &["s", "t", "6"]),
    ];
    let expected = expected.iter().flat_map(|(name, values)| {
        values.iter().enumerate().map(|(times, value)| (suffixed(name, times), json!(value)))
    });
    let expected: serde_json::Map<_, _> = expected.collect();
    for layout in Layout::ALL {
        let store = Store::new(layout, std::slice::from_ref(&line)).await;
        let found = store.range("{app=`s`} | json | json", &[]).await.unwrap();
        assert_eq!(found[0]["stream"].as_object().unwrap(), &expected);
        for (name, value) in &expected {
            let query = format!("sum by ({name}) (count_over_time({{app=`s`}} | json [1h]))");
            assert_eq!(
                store.range(&query, &[]).await.unwrap()[0]["metric"][name],
                *value,
                "{name}"
            );
        }
    }
}

/// The values of an instant query a minute after [`START`], by the value of `label`.
async fn values_by(store: &Store, label: &str, query: &str) -> Value {
    let time = (START + 60 * SECOND).to_string();
    let reply = store.call("query", &[("query", query), ("time", &time)]).await.unwrap();
    let pair = |series: &Value| {
        (
            series["metric"][label].as_str().unwrap_or_default().to_owned(),
            series["value"][1].clone(),
        )
    };
    items(&reply["data"]["result"]).iter().map(pair).collect()
}

#[tokio::test]
async fn a_label_called_name_tells_series_apart_as_any_other() {
    let line = |n: i64| {
        let text = format!(r#"{{"__name__":"m{}","size":2}}"#, n % 2);
        Line::new(r#"app="a""#, START + 1 + n, &text, "")
    };
    let count = "count_over_time({app=`a`} | json [1m])";
    for layout in Layout::ALL {
        let store = Store::new(layout, &(0..4).map(line).collect::<Vec<_>>()).await;
        for query in [
            count.into(),
            format!("sum by (__name__) ({count})"),
            format!("{count} * {count} / 2"),
            "max_over_time({app=`a`} | json | unwrap size [1m]) by (__name__)".into(),
            "quantile_over_time(1, {app=`a`} | json | unwrap size [1m]) without (app)".into(),
        ] {
            let found = values_by(&store, "__name__", &query).await;
            assert_eq!(found, json!({"m0": "2", "m1": "2"}), "{query}");
        }
        // Only here does Loki treat it as Prometheus does.
        let query = format!("sum without (app) ({count})");
        assert_eq!(values_by(&store, "__name__", &query).await, json!({"": "4"}));
    }
}

#[tokio::test]
async fn without_keeps_the_labels_that_promql_takes_for_a_metrics_type_and_unit() {
    let line = |n: i64| Line::new(r#"app="a""#, START + 1 + n, &format!("__unit__=u{n}"), "");
    let store = Store::new(Layout::ALL[0], &[line(0), line(1)]).await;
    let count = "count_over_time({app=`a`} | logfmt [1m])";
    for query in [format!("sum without (app) ({count})"), format!("max without (app) ({count})")] {
        let found = values_by(&store, "__unit__", &query).await;
        assert_eq!(found, json!({"u0": "1", "u1": "1"}), "{query}");
    }
}

#[tokio::test]
async fn a_quantile_beside_an_infinite_value_is_a_number() {
    let texts = ["took=3", "took=7", "took=+Inf"];
    let line = |(n, text): (i64, &str)| Line::new(r#"app="a""#, START + n, text, "");
    let store = Store::new(Layout::ALL[0], &Vec::from_iter((1..).zip(texts).map(line))).await;
    for (rank, expected) in [("0.5", "7"), ("1", "+Inf")] {
        let query = format!("quantile_over_time({rank}, {{app=`a`}} | logfmt | unwrap took [1m])");
        assert_eq!(values_by(&store, "app", &query).await, json!({"a": expected}));
    }
}

async fn counts_only_whole_lines(whole: &str, cut: &str, filter: &str) {
    let line = |n: i64| Line::new(r#"app="a""#, START + 1 + n, if n < 3 { whole } else { cut }, "");
    for layout in Layout::ALL {
        let store = Store::new(layout, &(0..5).map(line).collect::<Vec<_>>()).await;
        let logs = format!("{{app=`a`}} | json | {filter}");
        assert_eq!(items(&store.range(&logs, &[]).await.unwrap()[0]["values"]).len(), 3);
        let count = format!("sum(count_over_time({logs} [1m]))");
        assert_eq!(values_by(&store, "", &count).await, json!({"": "3"}), "{layout:?}");
    }
}

#[tokio::test]
async fn a_field_of_an_object_that_is_cut_short_is_not_counted() {
    counts_only_whole_lines(r#"{"a":{"b":1,"c":"x"}}"#, r#"{"a":{"b":1,"c":"x"#, "a_b=`1`").await;
}

#[tokio::test]
async fn a_field_called_error_hides_no_failure_from_a_count() {
    let whole = r#"{"__error__":"none","c":"x"}"#;
    counts_only_whole_lines(whole, &whole[..whole.len() - 2], "__error__=``").await;
}

#[tokio::test]
async fn a_missing_or_null_field_has_no_order() {
    let store =
        Store::new(Layout::Head, &[Line::new(r#"app="a""#, START, r#"{"a":null}"#, "")]).await;
    for function in ["lt", "le", "gt", "ge"] {
        for operands in ["$j.a 1.0", "1.0 $j.b", "$j.a $j.b", "true false"] {
            let template = format!("{{{{$j := fromJson __line__}}}}{{{{{function} {operands}}}}}");
            let found = store.range(&format!("{{app=`a`}} | line_format `{template}`"), &[]).await;
            assert_eq!(found.unwrap()[0]["stream"]["__error__"], "TemplateFormatErr", "{template}");
        }
    }
}

#[tokio::test]
async fn a_fault_in_an_object_that_nobody_reads_counts_as_it_lists() {
    let whole = r#"{"stats":{"loss":1},"b":2}"#;
    let faulty = r#"{"stats":{"loss":NaN},"b":2}"#;
    for filter in ["__error__=``", "b=`2`"] {
        counts_only_whole_lines(whole, faulty, filter).await;
    }
}

/// Checks how many of some lines a pipeline lists and counts, in each layout.
async fn lists_and_counts(texts: &[&str], stages: &str, expected: usize) {
    let line = |(text, n)| Line::new(r#"app="a" zone="outer""#, START + 1 + n, text, "");
    let lines = Vec::from_iter(texts.iter().copied().zip(0_i64..).map(line));
    for layout in Layout::ALL {
        let store = Store::new(layout, &lines).await;
        let logs = format!("{{app=`a`}} {stages}");
        let listed = store.range(&logs, &[]).await.unwrap();
        let listed: usize =
            items(&listed).iter().map(|stream| items(&stream["values"]).len()).sum();
        let counted = values_by(&store, "", &format!("sum(count_over_time({logs} [1m]))")).await;
        assert_eq!((listed, counted), (expected, json!({"": expected.to_string()})), "{stages}");
    }
}

#[tokio::test]
async fn an_ip_filter_counts_the_cut_lines_that_it_lists() {
    let texts = [r#"{"addr":"10.0.0.1"}"#, r#"{"addr":"192.0.2.1","b":"cu"#];
    lists_and_counts(&texts, "| json | addr = ip(`10.0.0.0/8`) | drop __error__", 2).await;
}

#[tokio::test]
async fn a_field_that_one_parser_missed_is_found_by_the_next() {
    let texts = ["status=500", "[main] status=500", r#"{"status":500}"#, "status=200"];
    for parsers in ["json status=`status` | logfmt", "logfmt status | json"] {
        lists_and_counts(&texts, &format!("| {parsers} | status=`500` | drop __error__"), 3).await;
    }
}

#[tokio::test]
async fn a_field_takes_the_name_of_a_stream_label_that_was_dropped() {
    for stage in ["drop zone", "keep app", "label_format was=zone"] {
        let stages = format!("| {stage} | logfmt | zone=`inner`");
        lists_and_counts(&["zone=inner", "zone=other", "a=b"], &stages, 1).await;
    }
}

#[tokio::test]
async fn a_condition_of_drop_or_keep_sees_each_lines_own_number() {
    let line = |n: i64| Line::new(r#"app="a""#, START + 1 + n, &format!("done took={}", n % 4), "");
    for layout in Layout::ALL {
        let store = Store::new(layout, &Vec::from_iter((0..400).map(line))).await;
        for stage in ["drop took=`1`", "keep took!=`1`"] {
            let sum =
                format!("sum(sum_over_time({{app=`a`}} | logfmt | {stage} | unwrap took [1m]))");
            assert_eq!(values_by(&store, "", &sum).await, json!({"": "500"}), "{stage} {layout:?}");
        }
    }
}

#[tokio::test]
async fn a_template_reads_each_document_that_the_json_parser_reads() {
    let deep = format!("{}1{}", r#"{"a":"#.repeat(100_000), "}".repeat(100_000));
    for (text, expected) in [
        // JavaScript writes the first of these when it cuts a string inside an emoji.
        (r#"{"text":"cut \ud83d","status":500}"#, "500 cut \u{fffd}"),
        (r#"{"text":"\ude00\ud83d\ude00\ud83d\u0041","status":500}"#, "500 \u{fffd}😀\u{fffd}A"),
        ("{\"text\":\"a\ttab\",\"status\":500}", "500 a\ttab"),
        (r#" {"status":1,"text":[[],{},null,-2.5e1],"status":2} "#, "2 [[] map[] <nil> -25]"),
        (r#"{"status":500,"text":"cut sho"#, "<no value> <no value>"),
        (r#"{"status":500,"text":[1 2]}"#, "<no value> <no value>"),
        (r#"{"status":500,"text":-inf}"#, "<no value> <no value>"),
        (r#"{"status":500,"text":"a"} and more"#, "<no value> <no value>"),
        (&deep, "<no value> <no value>"),
    ] {
        let store = Store::new(Layout::Head, &[Line::new(r#"app="a""#, START, text, "")]).await;
        let query =
            "{app=`a`} | line_format `{{$j := fromJson __line__}}{{$j.status}} {{$j.text}}`";
        let result = store.range(query, &[]).await.unwrap();
        assert_eq!(result[0]["values"][0][1], expected, "{text:.80}");
    }
}

#[tokio::test]
async fn lines_that_fail_a_comparison_are_counted_only_if_a_filter_asks_for_their_error() {
    let texts = ["took=2s size=1", "took=3s size=1", "took=never size=1", "took=slow size=big"];
    let lines = (1..).zip(texts).map(|(n, text)| Line::new(r#"app="a""#, START + n, text, ""));
    let lines = Vec::from_iter(lines);
    for layout in Layout::ALL {
        let store = Store::new(layout, &lines).await;
        let range = |rest: &str| format!("{{app=`a`}} | logfmt | took > 1s {rest} [1m]");
        let count = |rest| format!("sum by (__error__) (count_over_time({}))", range(rest));
        for (filter, expected) in [
            ("| __error__=``", json!({"": "2"})),
            ("| __error__!=``", json!({"LabelFilterErr": "2"})),
            ("| app=`b` or __error__=`LabelFilterErr`", json!({"LabelFilterErr": "2"})),
            ("| __error__=~`.*`", json!({"": "2", "LabelFilterErr": "2"})),
        ] {
            assert_eq!(values_by(&store, "__error__", &count(filter)).await, expected, "{filter}");
        }
        let total = format!("sum(count_over_time({}))", range("| __error__!=``"));
        assert_eq!(values_by(&store, "", &total).await, json!({"": "2"}));
        for query in [
            count(""),
            count("| __error__!=`JSONParserErr`"),
            count("| __error__=`` or app=`a`"),
            format!("sum(sum_over_time({}))", range("| unwrap size | __error__!=``")),
        ] {
            let (status, text) = store.range(&query, &[]).await.unwrap_err();
            assert!(status == 400 && text.contains("pipeline error"), "{query}: {text}");
        }
    }
}
