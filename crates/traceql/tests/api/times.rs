//! Each time parameter is accepted or refused as Tempo or Jaeger does.

use crate::language::shop;

#[tokio::test]
async fn times_and_durations_are_read_as_the_originals_read_them() {
    let server = shop().await;
    let v3_range =
        "query.startTimeMin=2023-11-14T00:00:00Z&query.startTimeMax=2023-11-15T00:00:00Z";
    let cases: [(&[&str], &[&str], &[&str]); 8] = [
        (
            &["/api/search?q={}&"],
            &[
                "start=1700000000&end=4294967295",
                "start=0&end=0",
                "end=1800000000",
                "minDuration=1.5us",
            ],
            &[
                "start=1700000000000&end=1800000000000",
                "start=1700000000000000000&end=1800000000000000000",
                "start=1700000000.5&end=1800000000",
                "start=2023-11-14T00:00:00Z&end=1800000000",
                "start=-1&end=1800000000",
                "start=1700000000",
                "start=1700000000&end=1700000000",
                "minDuration=1d",
                "maxDuration=5",
            ],
        ),
        (
            &[
                "/api/search/tags?",
                "/api/v2/search/tags?",
                "/api/v2/search/tags?scope=intrinsic&",
                "/api/search/tag/zone/values?",
                "/api/v2/search/tag/span.zone/values?",
            ],
            &["start=1700000000&end=2147483647", "start=1700000000"],
            &["start=1700000000000&end=1800000000000", "end=2147483648", "start=1.5"],
        ),
        (
            &["/api/traces/a?", "/api/v2/traces/a?"],
            &["start=1&end=2", "start=5", "start=1700000000000&end=1800000000000"],
            &["start=2&end=1", "start=2023-11-14T00:00:00Z", "end=1.5"],
        ),
        (
            &["/api/metrics/query_range?q={}|rate()&"],
            &[
                "start=1700000000&end=1700000060000000000&step=1.5s",
                "start=1700000000.5&end=2023-11-14T23:00:00Z&step=30",
                "since=1d",
            ],
            &["since=1.5h", "since=60", "step=1d", "step=-1", "start=2023-11-14", "end=17e8"],
        ),
        (
            &["/jaeger/api/traces?service=web&", "/jaeger/api/traces/a?"],
            &["start=1700000000000000&end=1800000000000000"],
            &["start=1700000000.5", "end=2023-11-14T00:00:00Z"],
        ),
        (
            &["/jaeger/api/dependencies?"],
            &["endTs=1800000000000&lookback=1"],
            &["lookback=0", "lookback=-1", "lookback=1h", "lookback=9999999999999999", "endTs=1.5"],
        ),
        (
            &["/jaeger/api/v3/traces/a?"],
            &["start_time=2023-11-14T00:00:00.5Z"],
            &["startTime=1700000000", "end_time=2023-11-14T00:00Z"],
        ),
        (
            &[&format!("/jaeger/api/v3/traces?{v3_range}&")],
            &["query.durationMax=1.5h"],
            &["query.durationMax=1d"],
        ),
    ];
    for (paths, accepted, refused) in cases {
        for path in paths {
            for (status, each) in [(200, accepted), (400, refused)] {
                for parameters in each {
                    let target = format!("{path}{parameters}");
                    let escaped = target.replace("{}", "%7B%7D").replace('|', "%7C");
                    let (given, body) = server.request(&escaped, "application/json").await;
                    assert_eq!(given, status, "{target}: {body:?}");
                }
            }
        }
    }
}
