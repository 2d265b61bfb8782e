//! The `detected_level` that lines get, as loggers write them.

use super::*;

async fn level_of((path, body): (&str, Vec<u8>)) -> String {
    let cluster = Cluster::new(Timestamp::MIN).await;
    post(&cluster.gateway(Timestamp(START)), path, &body, None).await;
    cluster.read().await[0].2.get("detected_level").unwrap().to_owned()
}

fn pushed(line: &str) -> (&'static str, Vec<u8>) {
    loki(json!({"app": "a"}), json!([[START.to_string(), line]]))
}

fn exported(severity_text: &str, severity_number: u32) -> (&'static str, Vec<u8>) {
    let record = json!({
        "timeUnixNano": START.to_string(),
        "body": text("x"),
        "severityText": severity_text,
        "severityNumber": severity_number,
    });
    (OTLP, json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]}).to_string().into())
}

/// Each has the logger's name, a line in its format, and that line's level.
const LOGGED: &[(&str, &str, &str)] = &[
    ("zerolog", "12:00PM INF recovered after error attempt=2", "info"),
    ("zerolog", "12:00PM WRN slow", "warn"),
    ("zerolog", "12:00PM PNC gone", "fatal"),
    ("zerolog", "\x1b[90m12:00PM\x1b[0m \x1b[31mFTL\x1b[0m gone", "fatal"),
    ("Serilog", "[12:00:00 VRB] entering", "trace"),
    ("Serilog", "[12:00:00 DBG] entering", "debug"),
    ("Serilog", r#"{"@t":"2027-01-09T12:00:00Z","@mt":"no info","@l":"Warning"}"#, "warn"),
    ("logrus", "\x1b[31mERRO\x1b[0m[0003] lost", "error"),
    ("logrus", "DEBU[0003] no error", "debug"),
    ("log15", "EROR[01-09|12:00:00] lost", "error"),
    ("log15", "t=2027-01-09T12:00:00 lvl=dbug msg=error", "debug"),
    ("tint", "\x1b[2mlevel=\x1b[0m\x1b[1;33mWARN\x1b[0m msg=error", "warn"),
    ("slog", "time=2027-01-09T12:00:00Z level=ERROR+2 msg=info", "error"),
    ("zap", "2027-01-09T12:00:00Z\tDPANIC\tmain.go:7\tgone", "critical"),
    ("Go", "panic: runtime error: index out of range", "fatal"),
    ("klog", "E0109 12:00:00.123456       1 sync.go:7] lost", "error"),
    ("klog", "I0109 12:00:00.123456       1 sync.go:7] no error", "info"),
    ("klog", "2027-01-09T12:00:00Z stderr F W0109 12:00:00.123456 1 a.go:7] slow", "warn"),
    ("hclog", r#"{"@level":"warn","@message":"an error"}"#, "warn"),
    ("Telegraf", "2027-01-09T12:00:00Z E! [outputs.http] lost", "error"),
    ("Gitea", "2027/01/09 12:00:00 web.go:7:serve() [W] slow", "warn"),
    ("pino", r#"{"level":50,"time":1800000000000,"msg":"lost"}"#, "error"),
    ("pino", r#"{"level":30,"time":1800000000000,"msg":"recovered after error"}"#, "info"),
    ("bunyan", r#"{"name":"shop","level":60,"msg":"gone","v":0}"#, "fatal"),
    ("winston", r#"{"level":"\u001b[31merror\u001b[39m","message":"lost"}"#, "error"),
    ("winston", "\x1b[33mwarn\x1b[39m: slow", "warn"),
    ("Python", r#"{"levelname":"WARNING","message":"an error"}"#, "warn"),
    ("java.util.logging", "SEVERE: lost", "error"),
    ("Tomcat", "09-Jan-2027 12:00:00.123 FINE [main] no error", "debug"),
    (".NET", "fail: Shop.Cart[0] lost", "error"),
    (".NET", "dbug: Shop.Cart[0] no error", "debug"),
    (".NET", r#"{"EventId":0,"LogLevel":"Information","Message":"no error"}"#, "info"),
    ("Monolog", "[2027-01-09T12:00:00] app.ERROR: lost [] []", "error"),
    ("Monolog", r#"{"message":"an error","level":300,"level_name":"WARNING"}"#, "warn"),
    ("nginx", "2027/01/09 12:00:00 [emerg] 1#1: bind() failed", "fatal"),
    ("nginx", "2027/01/09 12:00:00 [notice] 1#1: no error", "info"),
    ("Apache", "[Sat Jan 09 12:00:00 2027] [core:error] [pid 7] lost", "error"),
    ("MySQL", "2027-01-09T12:00:00Z 0 [Note] no error", "info"),
    ("PostgreSQL", "2027-01-09 12:00:00 UTC [7] PANIC:  could not write", "fatal"),
    ("NetworkManager", "<warn>  [1800000000.1] slow", "warn"),
    ("prose", "a severe alert is fine, so do not panic: notice the inf", "unknown"),
    ("prose", "I read items[i] and [e] of row E0109 at le=+Inf", "unknown"),
    ("prose", "CONFIG REWRITE ended with an error", "error"),
    ("prose", "battery level=50 charging", "unknown"),
    ("prose", "student level=C1 enrolled", "unknown"),
    ("prose", "at logging.ERROR or java.lang.Error: ok", "unknown"),
    ("a game", r#"{"player":"ada","level":55}"#, "unknown"),
];

#[tokio::test]
async fn a_level_is_found_in_a_line_as_its_logger_writes_it() {
    let mut faults = Vec::new();
    for (logger, line, expected) in LOGGED {
        let found = level_of(pushed(line)).await;
        if found != *expected {
            faults.push(format!("{logger}: {line:?} is {found}, and not {expected}"));
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

#[tokio::test]
async fn a_severity_number_counts_where_the_text_is_no_known_level() {
    for (severity_text, severity_number, expected) in [
        ("SEVERE", 0, "error"),
        ("E", 0, "error"),
        ("ERROR2", 0, "error"),
        ("50", 0, "error"),
        ("Fehler", 17, "error"),
        ("http", 12, "info"),
        ("CRITICAL", 21, "critical"),
        ("audit", 0, "audit"),
        ("error_budget", 99, "error_budget"),
    ] {
        let found = level_of(exported(severity_text, severity_number)).await;
        assert_eq!(found, expected, "{severity_text}");
    }
    for (label, metadata, expected) in [
        ("SEVERE", json!({}), "error"),
        ("\x1b[33mwarn\x1b[39m", json!({"level": "info"}), "warn"),
        ("audit", json!({}), "audit"),
        ("audit", json!({"severity_number": "13"}), "warn"),
        ("audit", json!({"level": "7", "log.level": "FTL"}), "fatal"),
    ] {
        let push = loki(json!({"level": label}), json!([[START.to_string(), "x", metadata]]));
        assert_eq!(level_of(push).await, expected, "{label} {metadata}");
    }
}

/// These levels are part of the identity of lines that 0.4.0 may have stored.
#[tokio::test]
async fn lines_from_before_the_identity_switch_keep_the_levels_of_format_2() {
    let labelled = |name: &str| loki(json!({name: "SEVERE"}), json!([[START.to_string(), "x"]]));
    for ((path, body), expected) in [
        (exported("SEVERE", 17), "SEVERE"),
        (exported("WRN", 17), "warn"),
        (labelled("level"), "SEVERE"),
        (labelled("log_level"), "unknown"),
        (pushed("12:00PM INF recovered after error"), "error"),
        (pushed("level=FTL"), "unknown"),
        (pushed("\x1b[33mwarn\x1b[39m: slow"), "unknown"),
    ] {
        let cluster = Cluster::new(Timestamp::MAX).await;
        post(&cluster.gateway(Timestamp(START)), path, &body, None).await;
        assert_eq!(cluster.read().await[0].2.get("detected_level"), Some(expected));
    }
}

/// A copy with another level would pass a filter that skips the first copy's block.
#[tokio::test]
async fn lines_from_before_version_5_keep_the_levels_that_their_stored_copies_have() {
    for ((path, body), earlier, later) in [
        (exported("SEVERE", 17), "SEVERE", "error"),
        (exported("", 99), "unknown", "unknown"),
        (loki(json!({"level": "E"}), json!([[START.to_string(), "x"]])), "E", "error"),
        (loki(json!({"log_level": "warn"}), json!([[START.to_string(), "x"]])), "unknown", "warn"),
        (pushed("12:00PM INF recovered after error"), "error", "info"),
        (pushed("\x1b[33mwarn\x1b[39m: slow"), "unknown", "warn"),
        (pushed(r#"{"level":50,"msg":"lost"}"#), "unknown", "error"),
        (pushed(r#"{"@level":"warn","level":"severe"}"#), "error", "warn"),
        (pushed(r#"msg="set level=debug" level=panic"#), "fatal", "fatal"),
        (pushed("loglevel=debug level=FTL"), "unknown", "fatal"),
    ] {
        for (start, expected) in [(START + 1, earlier), (START, later)] {
            let cluster = Cluster::new(Timestamp::MIN).await;
            *cluster.version_5_from.lock() = Timestamp(start);
            post(&cluster.gateway(Timestamp(START)), path, &body, None).await;
            assert_eq!(cluster.read().await[0].2.get("detected_level"), Some(expected));
        }
    }
}

#[tokio::test]
async fn pinos_level_comes_before_those_of_what_it_logs_from_version_6() {
    for (line, earlier, later) in [
        (r#"{"level":50,"user":{"id":7,"level":"gold"}}"#, "unknown", "error"),
        (r#"{"err":{"severity":"ERROR"},"level":30}"#, "error", "info"),
        (r#"{"level":50,"severity":"minor"}"#, "unknown", "error"),
        (r#"{"level":40,"severity":3}"#, "unknown", "warn"),
        (r#"stdout F {"level":50,"alert":{"severity":"warning"}}"#, "warn", "error"),
        (r#"{"level":3,"log":{"level":"error"}}"#, "error", "error"),
        (r#"{"severity":30,"level":"error"}"#, "error", "error"),
    ] {
        let (path, body) = pushed(line);
        for (start, expected) in [(START + 1, earlier), (START, later)] {
            let cluster = Cluster::new(Timestamp::MIN).await;
            *cluster.version_6_from.lock() = Timestamp(start);
            post(&cluster.gateway(Timestamp(START)), path, &body, None).await;
            assert_eq!(cluster.read().await[0].2.get("detected_level"), Some(expected), "{line}");
        }
    }
}
