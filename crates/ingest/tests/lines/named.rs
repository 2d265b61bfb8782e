//! A line that counts once, and may have been a new one, is named in the reply.

use super::*;

/// An export of a file's first lines, for each of the times at which they were observed.
fn probes(observed: &[i64]) -> Vec<u8> {
    let records = itertools::iproduct!(observed, 0..5).map(|(observed, at)| {
        json!({
            "timeUnixNano": START + at * SECOND,
            "observedTimeUnixNano": START + at * SECOND + observed,
            "body": text("GET /healthz"),
            "attributes": [{"key": "log.file.record_number", "value": {"intValue": at}}],
        })
    });
    let scope = json!({"logRecords": Vec::from_iter(records)});
    json!({"resourceLogs": [{"scopeLogs": [scope]}]}).to_string().into()
}

/// Leaves the stored lines in memory, in a file, or in a file under a new owner.
async fn advance(cluster: &Cluster, stage: u32) {
    if stage > 0 {
        cluster.local.flush().await.unwrap();
    }
    if stage > 1 {
        cluster.local.reopen().await.unwrap();
    }
}

#[tokio::test]
async fn lines_of_whole_seconds_that_share_a_position_and_were_observed_apart_are_named() {
    for (switch, stage) in itertools::iproduct!([Timestamp::MIN, Timestamp::MAX], 0..3) {
        let cluster = Cluster::new(switch).await;
        let gateway = cluster.gateway(Timestamp(START));
        let reply = post(&gateway, OTLP, &probes(&[1, 2]), None).await;
        assert!(reply.contains("5 refused as a repeat"), "{reply}");
        advance(&cluster, stage).await;
        assert_eq!(post(&gateway, OTLP, &probes(&[1, 1]), None).await, "{}");
        let reply = post(&gateway, OTLP, &probes(&[3]), None).await;
        assert!(reply.contains("5 refused as a repeat") && reply.contains("host.name"), "{reply}");
        assert_eq!(cluster.lines().await.len(), 5);
    }
}

#[tokio::test]
async fn a_repeat_is_a_warning_and_no_rejection_in_otlp() {
    let gateway = Cluster::new(Timestamp::MIN).await.gateway(Timestamp(START));
    let log = [(7, 0, 0), (8, 1, 0)];
    post(&gateway, OTLP, &with_offsets(&log), None).await;
    let reply = post(&gateway, OTLP, &with_offsets(&log[1..]), None).await;
    assert!(
        reply.contains("as a repeat") && reply.contains(r#""rejectedLogRecords":"0""#),
        "{reply}"
    );
}
