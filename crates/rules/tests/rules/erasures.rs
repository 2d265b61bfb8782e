//! A recorded sample outlasts its input, and late records still revise all other samples.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use serde_json::json;
use treering_core::{
    Erasure, Matcher, Signal, Subject, Tenant, TimeRange, Timestamp,
    policy::{Deletion, Expiry},
};

use crate::{START_MS, cluster::Cluster, group, record, steps};

#[derive(Clone, Copy, Debug)]
enum Removal {
    Deletion,
    Retention,
    Loss,
}

/// A deletion of the samples that have a label, up to the present. Its readers are not known.
fn deletion(cluster: &Cluster, (name, value): (&str, &str)) -> Deletion {
    let now = Timestamp::from_millis(cluster.now_ms());
    let matchers = vec![Matcher::equal(name, value)];
    Deletion {
        compiled_bytes: 0,
        readers: None,
        id: String::new(),
        version: 0,
        requested: now,
        signal: Some(Signal::Metrics),
        query: String::new(),
        subjects: vec![Arc::new(Subject { matchers, ..Subject::default() })],
        time: TimeRange::new(Timestamp::MIN, now),
    }
}

/// Takes away the samples that have a label, up to the present. A loss takes all others too.
fn remove(cluster: &Cluster, removal: Removal, label: (&str, &str)) {
    let deletion = deletion(cluster, label);
    let subject = deletion.subjects[0].clone();
    let now = deletion.requested;
    let signal = Signal::Metrics;
    cluster.databases()[0].hide(Erasure { subject: subject.clone(), time: deletion.time });
    match removal {
        Removal::Deletion => cluster.change_terms(|terms| {
            terms.deletions.push(Deletion { version: terms.erased_by, ..deletion });
        }),
        Removal::Retention => cluster.change_terms(|terms| {
            terms.expiries.push(Expiry { signal, subject, period: Duration::ZERO, until: now });
        }),
        Removal::Loss => cluster.databases()[0]
            .give_up(TimeRange::new(Timestamp::MIN, Timestamp::from_millis(START_MS))),
    }
}

/// Deletes the samples that have a label, and stores which rules read them, as a node does.
pub async fn delete(cluster: &Cluster, label: (&str, &str)) {
    let readers = cluster.readers_of(&deletion(cluster, label)).await;
    remove(cluster, Removal::Deletion, label);
    cluster.change_terms(|terms| terms.deletions.last_mut().unwrap().readers = readers.ids);
}

/// Deletes only the millisecond at which [`send`] wrote for this second.
fn delete_raw_at(cluster: &Cluster, second: i64) {
    let start = Timestamp::from_millis(START_MS + 1000 * second);
    let time = TimeRange::new(start, start.plus_nanos(1_000_000));
    let deletion = deletion(cluster, ("__name__", "raw"));
    cluster.databases()[0].hide(Erasure { subject: deletion.subjects[0].clone(), time });
    cluster.change_terms(|terms| {
        terms.deletions.push(Deletion { version: terms.erased_by, time, ..deletion });
    });
}

async fn send(cluster: &Cluster, pod: &str, second: i64) {
    cluster.write(&[("__name__", "raw"), ("pod", pod)], &[(START_MS + 1000 * second, 1.0)]).await;
}

async fn recording_for_a_minute() -> Cluster {
    let cluster = Cluster::start(1).await;
    send(&cluster, "a", -1).await;
    let rules = json!([record("total", "sum(raw)"), record("silent", "absent(raw)")]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(61).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn samples_stay_as_they_are_once_their_input_is_gone() {
    for removal in [Removal::Deletion, Removal::Retention, Removal::Loss] {
        for is_running in [true, false] {
            let mut cluster = recording_for_a_minute().await;
            let before = cluster.samples("total").await;
            remove(&cluster, removal, ("__name__", "raw"));
            cluster.wait(if is_running { 30 } else { 0 }).await;
            cluster.restart("a", 0).await;
            cluster.wait(120).await;
            let total = cluster.samples("total").await;
            let silent = cluster.samples("silent").await;
            assert!(before.len() >= 30 && total.starts_with(&before), "{removal:?}: {total:?}");
            assert_eq!(steps(&[total, silent].concat()), [2000], "{removal:?}");
            assert_eq!(cluster.now("total").await, 0, "{removal:?}: the series has no end");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn so_do_those_that_took_labels_from_target_info() {
    let cluster = Cluster::start(1).await;
    for (name, team) in [("raw", ""), ("target_info", "x")] {
        let labels = [("__name__", name), ("instance", "i"), ("job", "j"), ("team", team)];
        cluster.write(&labels[..3 + team.len()], &[(START_MS - 1000, 1.0)]).await;
    }
    let rules = json!([record("total", "sum by (team) (info(raw))")]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(31).await;
    let before = cluster.samples("total{team='x'}").await;
    remove(&cluster, Removal::Deletion, ("__name__", "target_info"));
    cluster.wait(60).await;
    assert!(before.len() >= 15 && cluster.samples("total{team='x'}").await.starts_with(&before));
}

#[tokio::test(start_paused = true)]
async fn late_records_revise_the_times_after_a_removal_even_across_a_restart() {
    for removal in [Removal::Deletion, Removal::Retention, Removal::Loss] {
        let mut cluster = recording_for_a_minute().await;
        remove(&cluster, removal, ("__name__", "raw"));
        cluster.wait(40).await;
        send(&cluster, "b", 70).await;
        cluster.restart("a", 0).await;
        cluster.wait(120).await;
        let mut total = cluster.samples("total").await;
        let later = total.split_off(total.partition_point(|sample| sample.0 < START_MS + 70_000));
        assert!(total.len() >= 30 && later[0].0 < START_MS + 72_000, "{removal:?}: {later:?}");
        assert_eq!(steps(&later), [2000], "{removal:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_removal_of_other_series_keeps_back_no_revision() {
    let other = ("__name__", "other");
    // Only an evaluation shows that the rule has read nothing of that pod.
    let cases = [
        (Removal::Deletion, other, 0),
        (Removal::Retention, other, 0),
        (Removal::Deletion, ("pod", "z"), 30),
    ];
    for (removal, label, secs) in cases {
        let cluster = recording_for_a_minute().await;
        remove(&cluster, removal, label);
        cluster.wait(secs).await;
        send(&cluster, "b", -1).await;
        cluster.wait(120).await;
        let total = cluster.samples("total").await;
        assert!(
            total.len() > 80 && total.iter().all(|sample| sample.1 == 2.0),
            "{label:?}: {total:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn nor_after_a_restart() {
    let mut cluster = recording_for_a_minute().await;
    remove(&cluster, Removal::Deletion, ("pod", "z"));
    cluster.wait(30).await;
    cluster.restart("a", 0).await;
    send(&cluster, "b", -1).await;
    cluster.wait(150).await;
    let total = cluster.samples("total").await;
    assert!(total.len() > 80 && total.iter().all(|sample| sample.1 == 2.0), "{total:?}");
}

/// The first recorded sum of a selector, if a pod is deleted just before another's late record comes.
/// The deleted pod adds 1, the late one 10, and one that stays 100.
async fn sums_around_a_deletion<const N: usize>(selectors: [&str; N]) -> [f64; N] {
    let cluster = Cluster::start(1).await;
    let pod = |app, pod| [("__name__", "raw"), ("app", app), ("pod", pod)];
    cluster.write(&pod("other", "z"), &[(START_MS - 1000, 1.0)]).await;
    cluster.write(&pod("read", "a"), &[(START_MS - 1000, 100.0)]).await;
    let rules = (0..N).map(|at| record(&format!("r{at}"), &format!("sum({})", selectors[at])));
    cluster.store("ns", &group("g", "2s", rules.collect()).to_string()).await;
    cluster.wait(61).await;
    let readers = cluster.readers_of(&deletion(&cluster, ("pod", "z"))).await;
    remove(&cluster, Removal::Deletion, ("pod", "z"));
    cluster.change_terms(|terms| terms.deletions[0].readers = readers.ids);
    cluster.write(&pod("read", "b"), &[(START_MS - 1000, 10.0)]).await;
    cluster.wait(150).await;
    let mut sums = [0.0; N];
    for (at, sum) in sums.iter_mut().enumerate() {
        *sum = cluster.samples(&format!("r{at}")).await[0].1;
    }
    sums
}

#[tokio::test(start_paused = true)]
async fn a_deletion_just_before_a_late_record_keeps_only_the_samples_that_it_may_have_changed() {
    let selectors = [
        "raw{app='read'}",
        "raw{app=~'read|x'}",
        "raw{app=~'read|other'}",
        "raw{app!='x'}",
        "raw{zone=''}",
    ];
    assert_eq!(sums_around_a_deletion(selectors).await, [110.0, 110.0, 101.0, 101.0, 101.0]);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_keeps_back_no_revision_of_a_rule_that_excludes_its_series_in_any_way() {
    let selectors = [
        "raw{app=~'r.*'}",
        "raw{app!='other'}",
        "raw{app!~'o.+'}",
        "{__name__=~'ra.', app='read'}",
    ];
    assert_eq!(sums_around_a_deletion(selectors).await, [110.0; 4]);
}

#[tokio::test(start_paused = true)]
async fn a_large_deletion_names_its_readers_and_all_possible_ones_if_it_cannot_look() {
    let mut cluster = Cluster::start(1).await;
    cluster.write_pods(12_000).await;
    let store = async |cluster: &Cluster, name, rules| {
        cluster.store("ns", &group(name, "1m", rules).to_string()).await;
    };
    store(&cluster, "g", json!([record("former", "count(up{pod='7'})")])).await;
    let rules = [
        record("reader", "count(up{pod=~'11.+'})"),
        record("lacking", "count(up{zone='a'})"),
        record("apart", "count(up{pod=~'x.+'})"),
        record("other", "count(down)"),
    ];
    store(&cluster, "g", json!(rules)).await;
    cluster.tenant = Tenant::new("sre").unwrap();
    let mut across = group("g", "1m", json!([record("secret", "sum(up)")]));
    across["source_tenants"] = json!([Tenant::default()]);
    cluster.store("ns", &across.to_string()).await;
    cluster.tenant = Tenant::default();

    let deletion = deletion(&cluster, ("__name__", "up"));
    let readers = cluster.readers_of(&deletion).await;
    assert_eq!(Vec::from_iter(readers.names), ["ns/g/former", "ns/g/reader"]);
    assert_eq!(readers.ids.unwrap().len(), 3, "another tenant's rule counts, and is not named");
    cluster.faults.reads.store(true, Relaxed);
    let names = cluster.readers_of(&deletion).await.names;
    assert_eq!(Vec::from_iter(names), ["ns/g/apart", "ns/g/former", "ns/g/lacking", "ns/g/reader"]);
}

#[test]
fn a_deletion_that_an_earlier_release_stored_may_have_had_any_reader() {
    let stored = json!({
        "id": "1", "version": 1, "requested": 9, "signal": Signal::Metrics, "query": "{pod='z'}",
        "subjects": [], "time": TimeRange::ALL,
        "metrics": [7], "found": {"is_nothing": false, "values": [[1, [2]]]},
    });
    assert_eq!(serde_json::from_value::<Deletion>(stored).unwrap().readers, None);
}

#[tokio::test(start_paused = true)]
async fn a_longer_retention_changes_no_sample_whose_input_went_with_its_epoch() {
    let mut cluster = recording_for_a_minute().await;
    let before = cluster.samples("total").await;
    cluster.faults.floor_ms.store(START_MS, Relaxed);
    let time = TimeRange::new(Timestamp::MIN, Timestamp::from_millis(START_MS));
    cluster.databases()[0].hide(Erasure { subject: Arc::default(), time });
    cluster.wait(10).await;
    cluster.faults.floor_ms.store(0, Relaxed);
    cluster.restart("a", 0).await;
    cluster.wait(150).await;
    assert!(cluster.samples("total").await.starts_with(&before));
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_freeze_the_times_since_an_earlier_removal() {
    let cluster = recording_for_a_minute().await;
    cluster.faults.floor_ms.store(START_MS - 86_400_000, Relaxed);
    remove(&cluster, Removal::Deletion, ("__name__", "raw"));
    cluster.wait(40).await;
    cluster.faults.floor_ms.fetch_sub(1, Relaxed);
    send(&cluster, "b", 70).await;
    cluster.wait(120).await;
    let total = cluster.samples("total").await;
    assert!(
        total.iter().any(|sample| (70_000..72_000).contains(&(sample.0 - START_MS))),
        "{total:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn earlier_times_keep_their_groups_earlier_limit() {
    let cluster = Cluster::start(1).await;
    for pod in ["a", "b"] {
        send(&cluster, pod, -1).await;
    }
    let mut rules = group("g", "2s", json!([record("copy", "raw")]));
    for limit in [0, 1, 5] {
        rules["limit"] = json!(limit);
        cluster.store("ns", &rules.to_string()).await;
        cluster.wait(30).await;
    }
    send(&cluster, "c", -1).await;
    cluster.wait(90).await;
    for pod in ["a", "c"] {
        let copy = cluster.samples(&format!("copy{{pod='{pod}'}}")).await;
        assert_eq!(steps(&copy), [2000, 32_000, 2000], "{pod}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_goes_by_a_recorded_samples_time_whatever_its_revisions() {
    let mut cluster = recording_for_a_minute().await;
    send(&cluster, "b", -1).await;
    cluster.wait(60).await;
    cluster.stop("a");
    let mut left = cluster.samples("total").await;
    for ends in [[left[1].0; 2], [left[3].0 + 1, left[4].0 - 1]] {
        let [first, last] = ends.map(Timestamp::from_millis);
        let time = TimeRange::inclusive(first, last);
        cluster.databases()[0].hide(Erasure { subject: Arc::default(), time });
    }
    left.remove(1);
    assert_eq!(cluster.samples("total").await, left);
}

#[tokio::test(start_paused = true)]
async fn samples_that_were_lost_themselves_are_recorded_again() {
    let cluster = recording_for_a_minute().await;
    cluster.faults.lost_samples.store(true, Relaxed);
    cluster.wait(60).await;
    cluster.faults.lost_samples.store(false, Relaxed);
    cluster.databases()[0].give_up(TimeRange::EMPTY);
    cluster.wait(400).await;
    assert_eq!(cluster.samples("total").await.len(), 149);
}

#[tokio::test(start_paused = true)]
async fn times_that_are_backfilled_after_a_loss_are_revised_although_their_evaluator_has_died() {
    let mut cluster = recording_for_a_minute().await;
    cluster.stop("a");
    remove(&cluster, Removal::Loss, ("pod", "z"));
    send(&cluster, "a", 61).await;
    cluster.wait(60).await;
    cluster.start_node("a");
    while cluster.samples("total").await.len() < 50 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    cluster.stop("a");
    send(&cluster, "b", 70).await;
    cluster.start_node("a");
    cluster.wait(150).await;
    let total = cluster.samples("total").await;
    assert!(total[36..].iter().all(|sample| sample.1 == 2.0), "{total:?}");
}

#[tokio::test(start_paused = true)]
async fn so_are_those_of_a_new_evaluators_first_pass() {
    let mut cluster = recording_for_a_minute().await;
    cluster.stop("a");
    remove(&cluster, Removal::Loss, ("pod", "z"));
    send(&cluster, "a", 61).await;
    cluster.wait(60).await;
    let known = cluster.samples("total").await.len();
    cluster.start_node("a");
    while cluster.samples("total").await.len() == known {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    send(&cluster, "b", 70).await;
    cluster.wait(150).await;
    let total = cluster.samples("total").await;
    assert!(total[36..].iter().all(|sample| sample.1 == 2.0), "{total:?}");
}

#[tokio::test(start_paused = true)]
async fn a_later_deletion_freezes_no_time_that_was_recorded_after_the_one_that_a_rule_read() {
    let mut cluster = Cluster::start(1).await;
    send(&cluster, "a", -1).await;
    send(&cluster, "z", -1).await;
    cluster.store("ns", &group("g", "2s", json!([record("total", "sum(raw)")])).to_string()).await;
    cluster.wait_until(20).await;
    delete(&cluster, ("pod", "z")).await;
    cluster.wait_until(60).await;
    cluster.restart("a", 0).await;
    delete(&cluster, ("pod", "unread")).await;
    send(&cluster, "b", 40).await;
    send(&cluster, "c", 40).await;
    cluster.wait(120).await;
    let total = cluster.samples("total").await;
    let at =
        |second: i64| total.iter().find(|sample| sample.0 >= START_MS + 1000 * second).unwrap().1;
    assert_eq!([at(10), at(30), at(50)], [2.0, 1.0, 3.0]);
}

#[tokio::test(start_paused = true)]
async fn a_former_rules_samples_outlast_a_deletion_that_begins_just_before_them() {
    for input in ["sum(raw)", "sum(raw offset -1s)", "sum(raw) + 0 * sum(raw @ end())"] {
        let cluster = Cluster::start(1).await;
        send(&cluster, "a", -1).await;
        let store = async |expr| {
            let rules = json!([record("total", expr)]);
            cluster.store("ns", &group("g", "2s", rules).to_string()).await;
        };
        store(input).await;
        cluster.wait(61).await;
        store("vector(5)").await;
        cluster.wait(120).await;
        let before = cluster.samples("total").await;

        delete_raw_at(&cluster, -1);
        cluster.wait(360).await;

        let total = cluster.samples("total").await;
        assert!(before.iter().filter(|sample| sample.1 == 1.0).count() >= 30, "{before:?}");
        assert!(total.starts_with(&before), "{input}: {:?}", &total[..5]);
    }
}

#[tokio::test(start_paused = true)]
async fn samples_outlast_the_input_that_a_subquery_read_at_its_steps() {
    let inputs = [
        "max_over_time(sum(raw)[2m:1m])",
        "max_over_time(sum(raw offset 7s)[50s:] offset 3s)",
        "max_over_time(max_over_time(sum(raw)[1m:1m])[10s:10s])",
    ];
    for input in inputs {
        let cluster = Cluster::start(1).await;
        send(&cluster, "a", 50).await;
        cluster.store("ns", &group("g", "2s", json!([record("total", input)])).to_string()).await;
        cluster.wait(110).await;
        let before = cluster.samples("total").await;

        delete_raw_at(&cluster, 50);
        cluster.wait(120).await;

        let total = cluster.samples("total").await;
        assert!(before.len() >= 20 && total.starts_with(&before), "{input}: {total:?}");
    }
}

async fn record_two_hours_with_a_late_sender(cluster: &Cluster) {
    send(cluster, "a", -1).await;
    let rules = json!([record("total", "sum(sum_over_time(raw[2h]))")]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(30).await;
    send(cluster, "b", -1).await;
    cluster.wait(60).await;
}

#[tokio::test(start_paused = true)]
async fn a_window_that_reaches_past_the_retention_is_revised_while_nothing_has_expired() {
    for is_of_tenant in [false, true] {
        let cluster = Cluster::start(1).await;
        let period = Duration::from_secs(3600);
        if is_of_tenant {
            let subject = Arc::default();
            let expiry = Expiry { signal: Signal::Metrics, subject, period, until: Timestamp::MAX };
            cluster.change_terms(|terms| terms.expiries.push(expiry));
        } else {
            cluster.faults.floor_ms.store(START_MS - period.as_millis() as i64, Relaxed);
        }
        record_two_hours_with_a_late_sender(&cluster).await;
        let total = cluster.samples("total").await;
        assert!(total.len() > 40 && total.iter().all(|sample| sample.1 == 2.0), "{total:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_spares_a_rule_although_its_first_look_ups_fail_and_many_others_read_it() {
    let cluster = Cluster::start(1).await;
    cluster.write_pods(3).await;
    let readers = (0..250).map(|n| record(&format!("reader{n}"), &format!("count(up) + {n}")));
    let rules = Vec::from_iter(readers.chain([record("apart", "count(up{pod=~'x.+'})")]));
    cluster.store("ns", &group("g", "1h", rules.into()).to_string()).await;
    cluster.faults.refused_samples.store(true, Relaxed);
    let recover = async {
        cluster.wait(8).await;
        cluster.faults.refused_samples.store(false, Relaxed);
    };
    let deletion = deletion(&cluster, ("__name__", "up"));
    let (readers, ()) = tokio::join!(cluster.readers_of(&deletion), recover);
    assert!(!readers.names.contains("ns/g/apart"));
    assert_eq!(readers.ids.unwrap().len(), 250);
}

/// The backup has the checkpoints, no recorded sample of pod b, and no input of pod c.
#[tokio::test(start_paused = true)]
async fn samples_that_a_backup_lacks_are_recorded_again_and_those_that_it_has_stay() {
    let mut cluster = Cluster::start(1).await;
    send(&cluster, "a", -1).await;
    send(&cluster, "c", -1).await;
    let rules = json!([record("copy", "raw"), record("of_b", "raw{pod='b'}")]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(60).await;
    cluster.stop("a");
    let of_c = cluster.samples("copy{pod='c'}").await;
    send(&cluster, "b", -1).await;
    let matchers = vec![Matcher::equal("__name__", "raw"), Matcher::equal("pod", "c")];
    let subject = Arc::new(Subject { matchers, ..Subject::default() });
    cluster.databases()[0].hide(Erasure { subject, time: TimeRange::ALL });
    cluster.databases()[0].note_restore();
    cluster.start_node("a");
    cluster.wait(200).await;
    assert_eq!(cluster.samples("copy{pod='c'}").await, of_c);
    let of_a = cluster.samples("copy{pod='a'}").await;
    assert_eq!(cluster.samples("copy{pod='b'}").await, of_a);
    assert_eq!(cluster.samples("of_b").await, of_a);
}

#[tokio::test(start_paused = true)]
#[should_panic = "the rule is frozen"]
async fn known_issue_a_window_past_the_retention_is_revised_while_only_other_series_expire() {
    let cluster = Cluster::start(1).await;
    cluster.write(&[("__name__", "other")], &[(START_MS - 4_000_000, 1.0)]).await;
    cluster.faults.floor_ms.store(START_MS - 3_600_000, Relaxed);
    record_two_hours_with_a_late_sender(&cluster).await;
    assert_eq!(cluster.samples("total").await[0].1, 2.0, "the rule is frozen");
}
