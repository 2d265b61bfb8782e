//! What the parser accepts and refuses, and that no text can crash it.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::{QueryLimits, testing::corpus};
use treering_traceql::syntax::{self, ParseError, Refusal, Root, Stage};

fn parse(text: &str) -> Result<Root, ParseError> {
    syntax::parse(text, &QueryLimits::default())
}

fn shown(text: &str) -> String {
    match &parse(text).unwrap().pipeline[0] {
        Stage::Filter(expr) => expr.to_string(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn tempos_examples_are_accepted_and_refused_alike() {
    let Some(folder) = corpus("traceql-examples") else { return };
    let text = std::fs::read_to_string(folder.join("test_examples.yaml")).unwrap();
    let examples: serde_norway::Value = serde_norway::from_str(&text).unwrap();
    for (list, expected) in [
        ("valid", None),
        ("parse_fails", Some(Refusal::Syntax)),
        ("validate_fails", Some(Refusal::Invalid)),
        ("unsupported", Some(Refusal::Unsupported)),
    ] {
        let queries = examples[list].as_sequence().unwrap();
        for query in queries.iter().map(|query| query.as_str().unwrap()) {
            let error = parse(query).err();
            assert_eq!(error.as_ref().map(|error| error.refusal), expected, "{query}: {error:?}");
        }
        println!("{list}: {} of {0}", queries.len());
    }
}

#[test]
fn errors_give_the_position_and_the_cause() {
    for (query, expected) in [
        ("{ .a < }", "parse error at line 1, col 8: syntax error: unexpected }, expecting a value"),
        ("{ .é = 1\n  && url = 2 }", "line 2, col 6: syntax error: unknown identifier url"),
        ("{ name = 1 }", "col 8: binary operations must operate on the same type: name = 1"),
        ("{ .a = \"b }", "col 8: unterminated quoted string"),
        ("{ .a =~ \"\\d\" }", "col 9: unknown escape sequence"),
        ("{ .a =~ `(` }", "col 6: invalid regex"),
        ("{ duration > 5x }", "col 14: 5x is neither a number nor a duration"),
        ("{} | quantile_over_time(duration, 99)", "col 35: quantile must be between 0 and 1"),
        ("{ parent.a = 1 }", "col 3: parent not yet supported"),
        ("", "col 1: syntax error: unexpected $end"),
    ] {
        let message = parse(query).unwrap_err().to_string();
        assert!(message.contains(expected), "{query}: {message}");
    }
}

#[test]
fn operators_bind_and_names_end_as_in_tempo() {
    for (query, expected) in [
        ("{ .a || .b && .c }", "(.a || .b) && .c"),
        ("{ .a + 2 * 3 ^ 4 ^ 5 > -.b }", "(.a + (2 * (3 ^ (4 ^ 5)))) > (-.b)"),
        ("{ !.a = true }", "(!.a) = true"),
        ("{span.a-b/c:d>=1h30m0.5s}", "span.a-b/c:d >= 1h30m0.5s"),
        (r#"{ resource."a b".c = .5 } // comment"#, r#"resource."a b.c" = 0.5"#),
        ("{ nil != event.a /* comment */ && .b<1e-3 }", "(event.a != nil) && (.b < 0.001)"),
    ] {
        assert_eq!(shown(query), expected);
    }
}

#[test]
fn half_typed_queries_keep_their_complete_conditions() {
    let complete = |query: &str| syntax::parse_incomplete(query, &QueryLimits::default()).unwrap();
    let pipeline = |query: &str| {
        let mut stages = parse(query).unwrap().pipeline;
        stages.retain(|stage| *stage != syntax::Stage::Filter(syntax::Expr::TRUE));
        stages
    };
    for (query, expected) in [
        ("{ .a = 1 && .b = }", ".a = 1"),
        (
            "{ .b = && name = \"x\" && (.c = 1 || .c = 2) && span.",
            "(name = `x`) && ((.c = 1) || (.c = 2))",
        ),
        ("{ .a = 1 || .b }", "true"),
        ("{ status = error && .b = \"unfinis", "status = error"),
        ("{ name = 1 && kind = server } | rate(", "kind = server"),
    ] {
        assert_eq!(complete(query), pipeline(&format!("{{ {expected} }}")), "{query}");
    }
    for (query, expected) in [
        ("{ .a = 1 } || { .a = 2 }", "{ .a = 1 } || { .a = 2 }"),
        (
            "({ .a = 1 && span. } || { .a = 2 && .b = \"x }) >> { .c = 3 && .d",
            "({ .a = 1 } || { .a = 2 }) >> { .c = 3 }",
        ),
        ("({ .a = 1 } || ", "{ .a = 1 } || {}"),
        ("{ .a = 1 } | by(span.) | { .b = 2 } | count() >", "{ .a = 1 } | { .b = 2 }"),
        ("{ .a = 1 } | count() > 1 with (most_recent=true)", "{ .a = 1 } | count() > 1"),
        ("{ .a = 1 } | compare({ .b = 2 })", "{ .a = 1 }"),
        ("{ .a = 1 } & { .a = 2 }", "{}"),
        ("", "{}"),
    ] {
        assert_eq!(complete(query), pipeline(expected), "{query}");
    }
    let costly = format!("{{ true {} }}", "&& .a =~ `x{2}` ".repeat(65));
    let many = format!("{{ true {} }}", "&& .a =~ `x.y` ".repeat(1025));
    for (query, refusal) in [
        ("{ parent.a = 1 }", Refusal::Unsupported),
        (&costly, Refusal::Limit),
        (&many, Refusal::Limit),
    ] {
        let error = syntax::parse_incomplete(query, &QueryLimits::default()).unwrap_err();
        assert_eq!(error.refusal, refusal);
    }
}

#[test]
fn long_lists_pass_but_depth_and_length_are_limited() {
    assert!(parse(&format!("{{ {}.a = 0 }}", ".a = 1 || ".repeat(10_000))).is_ok());
    assert!(parse(&format!("{}{{}}", "{} || ".repeat(10_000))).is_ok());
    let chains =
        (0..100).fold(".a".to_owned(), |inner, _| format!("({inner}{})", " + 1".repeat(100)));
    for query in [
        format!("{{ {}", "(".repeat(100_000)),
        format!("{{ {}.a }}", "!".repeat(100_000)),
        format!("{{ .a{} = 1 }}", " + 1".repeat(20_000)),
        format!("{{ .a{} = 1 }}", " ^ 1".repeat(20_000)),
        format!("{{ {chains} = 1 }}"),
        format!("{{}}{}", " > {} < {}".repeat(10_000)),
        "(".repeat(100_000),
        " ".repeat(200_000),
        format!("{{ true {} }}", "|| .a =~ `x{2}` ".repeat(65)),
    ] {
        assert_eq!(parse(&query).unwrap_err().refusal, Refusal::Limit, "{}", &query[..40]);
    }
}

#[test]
fn random_text_is_parsed_or_refused_without_a_panic() {
    let pieces: Vec<_> = "{ { } } ( ) | | , . .a span. span: event:name parent. \" ` \\ é ≠ // /* */ nil \
        = != =~ !~ > < >> &>> !<< ~ && || ! - + * / % ^ 0 1 1.5 1e 9223372036854775808 1h 1µs true ok \
        name duration count() avg by select coalesce() rate() compare topk with quantile_over_time \n"
        .split(' ')
        .collect();
    let seeds = [
        "{ .a = 1 && name =~ `x` } >> ( { ! .b } | by ( .c ) | avg ( duration ) > 1s ) | select ( .d )",
        "{ } | quantile_over_time ( duration , .5 ) by ( name ) > 1 | topk ( 3 ) with ( a = true )",
        "{ nil != .a } | compare ( { status = error } , 5 , 1 , 2 )",
    ];
    let mut rng = StdRng::seed_from_u64(1);
    let limits = QueryLimits::default();
    let mut accepted = 0;
    for _ in 0..100_000 {
        let mut words: Vec<_> = seeds.choose(&mut rng).unwrap().split(' ').collect();
        for _ in 0..rng.random_range(1..6) {
            let at = rng.random_range(0..=words.len());
            let piece = *pieces.choose(&mut rng).unwrap();
            let end =
                if rng.random_ratio(1, 8) { words.len() } else { at + rng.random_range(0..2) };
            words.splice(at..end.min(words.len()), [piece]);
        }
        let text = words.join(if rng.random() { " " } else { "" });
        match parse(&text) {
            Ok(_) => accepted += 1,
            Err(error) => assert!(error.column <= text.chars().count() + 1, "{text}"),
        }
        if let Err(error) = syntax::parse_incomplete(&text, &limits) {
            assert_eq!(error.refusal, Refusal::Unsupported, "{text}");
        }
    }
    assert!(accepted > 200, "only {accepted} mutations reached the end of the parser");
}
