//! Two equal points that were not sent alike never pass for a resend.

use super::*;

const END: i64 = START.0 + 60 * SECOND;

fn metric(kind: &str, name: &str, of_point: &Value, [start, end]: [i64; 2]) -> Value {
    let points = json!([{"startTimeUnixNano": start, "timeUnixNano": end, "attributes": attributes(of_point), "asInt": 5}]);
    match kind {
        "gauge" => json!({"name": name, "gauge": {"dataPoints": points}}),
        _ => json!({"name": name, "sum": {"aggregationTemporality": 1, "dataPoints": points}}),
    }
}

fn export(role: &str, kind: &str, name: &str, attributes: Value) -> impl Fn(i64) -> Value {
    let source = json!({"service.instance.id": "0", "k8s.pod.label.role": role});
    move |end| resource(&source, vec![metric(kind, name, &attributes, [end - SECOND, end])])
}

async fn total(gateway: &Gateway) -> f64 {
    let stored = gateway.stored().await;
    let named = stored.iter().filter(|series| series.0.get("__name__") == Some("m_n"));
    named.flat_map(|series| series.1.values()).sum()
}

/// Tries both orders, with the first point in the same request, in memory, in a file, replayed, and
/// under an id that has ended.
async fn the_second_is_refused(one: impl Fn(i64) -> Value, other: impl Fn(i64) -> Value) {
    let [one, other]: [&dyn Fn(i64) -> Value; 2] = [&one, &other];
    for (first, second) in [(one, other), (other, one)] {
        let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
        assert_eq!(gateway.export(&[first(END), second(END)]).await.unwrap().0, 1);
        for stage in 0..4 {
            let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
            let local = &gateway.local;
            assert_eq!(gateway.export(&[first(END)]).await.unwrap().0, 0);
            match stage {
                1 => local.flush().await.unwrap(),
                2 => local.reopen().await.unwrap(),
                3 => end_all_series(&gateway).await,
                _ => {}
            }
            for _ in 0..2 {
                let (rejected, cause) = gateway.export(&[second(END)]).await.unwrap();
                assert_eq!(rejected, 1, "stage {stage}");
                assert!(cause.contains("service.instance.id"), "{cause}");
                let others = [first(END), second(END + SECOND), second(END - SECOND)];
                assert_eq!(gateway.export(&others).await.unwrap().0, 0, "stage {stage}");
                assert_eq!(gateway.export(&[first(END - SECOND)]).await.unwrap().0, 1);
                assert_eq!(total(&gateway).await, 15.0, "stage {stage}");
                local.flush().await.unwrap();
                local.reopen().await.unwrap();
            }
        }
    }
}

async fn end_all_series(gateway: &Gateway) {
    for hour in 2..6 {
        let at = [0, END + hour * 3600 * SECOND];
        let others = (0..50).map(|n| metric("gauge", &format!("x{n}"), &json!({}), at));
        gateway.export(&[resource(&json!({}), others.collect())]).await.unwrap();
        gateway.local.flush().await.unwrap();
    }
    gateway.local.compact(treering_engine::Phase::Closed).await.unwrap();
}

#[tokio::test]
async fn equal_points_of_two_pods_with_one_instance_id_are_no_resend() {
    for kind in ["gauge", "delta"] {
        let pod = |role| export(role, kind, "m.n", json!({}));
        the_second_is_refused(pod("a"), pod("b")).await;
    }
}

#[tokio::test]
async fn equal_points_of_pods_that_have_one_name_in_two_clusters_are_no_resend() {
    for (kind, key) in [("gauge", "k8s.node.label.zone"), ("delta", "host.ip")] {
        let pod = |value: &str| {
            let source = json!({"k8s.pod.name": "web-0", key: value});
            move |end| resource(&source, vec![metric(kind, "m.n", &json!({}), [end - SECOND, end])])
        };
        the_second_is_refused(pod("a"), pod("b")).await;
    }
}

#[tokio::test]
async fn equal_deltas_of_two_processes_of_one_pod_count_once_unless_their_resources_differ() {
    let pod = json!({"k8s.pod.name": "web-0"});
    let with = |key: &str| [1, 2].map(|n| json!({"k8s.pod.name": "web-0", key: n}));
    for (processes, expected) in [
        ([pod.clone(), pod], 5.0),
        (with("service.instance.id"), 10.0),
        (with("process.pid"), 10.0),
    ] {
        let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
        for process in &processes {
            let delta = metric("delta", "m.n", &json!({}), [END - SECOND, END]);
            assert_eq!(gateway.export(&[resource(process, vec![delta])]).await.unwrap().0, 0);
        }
        assert_eq!(total(&gateway).await, expected, "{processes:?}");
    }
}

#[tokio::test]
async fn equal_points_of_two_spellings_in_separate_exports_are_no_resend() {
    let gauge = |name, attributes| export("a", "gauge", name, attributes);
    the_second_is_refused(gauge("m.n", json!({})), gauge("m_n", json!({}))).await;
    for [one, other] in [
        [json!({"a.b": "1"}), json!({"a_b": "1"})],
        [json!({"a": "1"}), json!({"a": 1})],
        [json!({"a": ""}), json!({})],
        [json!({"a.b": "x;y", "a_b": "z"}), json!({"a.b": "x", "a_b": "y;z"})],
    ] {
        the_second_is_refused(gauge("m.n", one), gauge("m.n", other)).await;
    }
}

#[tokio::test]
async fn a_delta_that_equals_a_gauge_of_its_name_is_no_resend() {
    let of = |kind| export("a", kind, "m.n", json!({}));
    the_second_is_refused(of("gauge"), of("delta")).await;
}

#[tokio::test]
async fn deltas_with_no_sender_are_refused_however_they_are_aligned() {
    let third = SECOND / 3;
    for (times, is_aligned) in [
        ([END, END + SECOND / 2], true),
        ([START.0 + 137_000_000, END + 137_000_000], true),
        ([0, END + 1_000_000], true),
        ([START.0, END - 1], true),
        ([START.0 + 1, END], true),
        ([(END / third - 1) * third, END / third * third], true),
        ([START.0 + 137_001_000, END + 137_000_000], false),
    ] {
        let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
        let replica = resource(&json!({}), vec![metric("delta", "m.n", &json!({}), times)]);
        let (rejected, cause) = gateway.export(&[replica]).await.unwrap();
        assert_eq!([rejected == 1, cause.contains("no_sender")], [is_aligned; 2], "{times:?}");
    }
}

#[tokio::test]
async fn equal_deltas_with_other_exemplars_both_count_unless_0_5_0_may_have_stored_one() {
    for (finer_from, expected) in [(Timestamp::MIN, 15.0), (Timestamp::MAX, 5.0)] {
        let local = Local::new(Arc::new(MetricsEngine::default())).await.unwrap();
        let gateway = Gateway::over(local, [Timestamp::MIN, finer_from], 0.0, 0);
        for ages in [&[][..], &[1, 2], &[3], &[2, 1], &[3], &[]] {
            let mut delta = metric("delta", "m.n", &json!({}), [END - SECOND, END]);
            let exemplar = |age| json!({"timeUnixNano": END - age, "asInt": 1});
            delta["sum"]["dataPoints"][0]["exemplars"] = ages.iter().map(exemplar).collect();
            let export = [resource(&json!({"k8s.pod.name": "web-0"}), vec![delta])];
            assert_eq!(gateway.export(&export).await.unwrap().0, 0);
        }
        assert_eq!(total(&gateway).await, expected);
    }
}
