//! Replicas that a selector names have only the labels that they sent.

use std::sync::Arc;

use axum::{body::Body, http::Request};
use tower::ServiceExt;
use treering_metrics::REPLICA_LIST_LABEL;

use super::*;

fn up(cluster: &str, replica: &str, list: &str) -> (Labels, Vec<(i64, Sample)>) {
    let labels = [
        ("__name__", "up"),
        (REPLICA_LIST_LABEL, list),
        ("cluster", cluster),
        ("prometheus_replica", replica),
    ];
    let labels = labels.into_iter().filter(|label| !label.1.is_empty());
    (Labels::from_pairs(labels), vec![(0, Sample::Float(1.0))])
}

/// A pair, and a server without a twin.
fn servers() -> Data {
    let pair = ["a", "b"].map(|name| up("east", name, "prometheus_replica"));
    pair.into_iter().chain([up("west", "", "")]).collect()
}

async fn reply(local: &Local, path: &str, form: String) -> String {
    let request = Request::post(format!("/api/v1/{path}?time=0&start=0&end=1&step=1"))
        .header("content-type", "application/x-www-form-urlencoded")
        .extension(Query::default());
    let router = treering_promql::router(Arc::new(local.clone()));
    let reply = router.oneshot(request.body(Body::from(form)).unwrap()).await.unwrap();
    let body = axum::body::to_bytes(reply.into_body(), usize::MAX).await.unwrap();
    String::from_utf8(body.into()).unwrap()
}

#[tokio::test]
async fn joins_and_sums_go_by_the_labels_that_were_sent() {
    for layout in LAYOUTS {
        let local = store(&servers(), layout).await;
        for (text, expected) in [
            ("up{prometheus_replica='a'} + ignoring(prometheus_replica) up", 2.0),
            ("count(EACH + ignoring(prometheus_replica) group_left up)", 3.0),
            ("count(up unless ignoring(prometheus_replica) up{prometheus_replica='a'})", 1.0),
            ("sum(sum without (prometheus_replica) (EACH) * up)", 3.0),
            ("count(EACH / ignoring(cluster) group_left sum by (prometheus_replica) (EACH))", 3.0),
            ("count(EACH + EACH)", 3.0),
            // One side has series with a list and without.
            (
                "count((up{prometheus_replica='a'} or sum by (cluster, prometheus_replica) (EACH)) / EACH)",
                3.0,
            ),
        ] {
            let text = text.replace("EACH", "up{prometheus_replica=~'.*'}");
            assert_eq!(ask(&local, &text, Timing::instant(0)).await, [(0, expected)], "{text}");
        }
    }
}

#[tokio::test]
async fn a_reply_has_the_list_of_replica_labels_only_on_request() {
    let local = store(&servers(), Layout::Head).await;
    for (path, name) in
        [("query", "query"), ("query_range", "query"), ("series", "match[]"), ("labels", "match[]")]
    {
        for label in ["prometheus_replica", REPLICA_LIST_LABEL] {
            let text = reply(&local, path, format!("{name}=up{{{label}!=''}}")).await;
            assert!(text.contains("prometheus_replica"), "{text}");
            assert_eq!(text.contains(REPLICA_LIST_LABEL), label == REPLICA_LIST_LABEL, "{text}");
        }
    }
}

#[tokio::test]
async fn or_where_nothing_else_tells_two_series_apart() {
    let local = store(&[servers(), vec![up("east", "a", "")]].concat(), Layout::Head).await;
    let text = reply(&local, "query", "query=up{prometheus_replica!=''}".into()).await;
    let counts = ["metric", REPLICA_LIST_LABEL].map(|word| text.matches(word).count());
    assert_eq!(counts, [3, 1], "{text}");
    for (text, expected) in [
        (
            "up{prometheus_replica='a'} + ignoring(prometheus_replica) up{prometheus_replica='b'}",
            2.0,
        ),
        ("max(sum without (prometheus_replica) (up{prometheus_replica='a'}))", 1.0),
    ] {
        assert_eq!(ask(&local, text, Timing::instant(0)).await, [(0, expected)], "{text}");
    }
}

#[tokio::test]
async fn named_replicas_share_a_group_with_a_server_that_has_no_twin() {
    for layout in LAYOUTS {
        let local = store(&servers(), layout).await;
        for (text, expected) in [
            ("sum WITHOUT (EACH)", 3.0),
            ("sum WITHOUT (count_over_time(EACH[1m]))", 3.0),
            ("count(quantile WITHOUT (0.5, EACH))", 1.0),
            ("count_values WITHOUT ('value', EACH)", 3.0),
            ("count(topk WITHOUT (1, EACH))", 1.0),
            ("count(sum without (cluster) (EACH or sum by (prometheus_replica) (EACH)))", 3.0),
        ] {
            let text = text.replace("WITHOUT", "without (prometheus_replica, cluster)");
            let text = text.replace("EACH", "up{prometheus_replica=~'.*'}");
            assert_eq!(ask(&local, &text, Timing::instant(0)).await, [(0, expected)], "{text}");
        }
    }
}

#[tokio::test]
async fn a_rule_gets_the_list_so_that_it_records_a_pair() {
    let local = store(&servers(), Layout::Head).await;
    let text = "up{prometheus_replica!=''} + ignoring(prometheus_replica) group_left up";
    let answer = evaluate(&local, &Query::default(), text, Timing::instant(0)).await.unwrap();
    assert_eq!(format!("{:?}", answer.data).matches(REPLICA_LIST_LABEL).count(), 2);
}
