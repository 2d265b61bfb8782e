//! Every delta that is acknowledged counts once, however its replicas' exports are cut, joined and resent.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, SliceRandom};

use super::*;

const METRICS: [&str; 3] = ["orders", "waits", "sizes"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Point {
    sender: usize,
    metric: usize,
    start: i64,
    end: i64,
    route: u8,
    /// A sum's value, or the count in a histogram's higher bucket. Histograms differ in nothing else.
    amount: u8,
}

struct Sender {
    service: usize,
    resource: Value,
    is_refused: bool,
}

impl Point {
    fn json(&self) -> Value {
        let route = json!({"route": self.route});
        let counts = [9 - self.amount, self.amount];
        let mut point = match self.metric {
            0 => json!({"asInt": self.amount}),
            1 => json!({"count": 9, "sum": 20, "explicitBounds": [2], "bucketCounts": counts}),
            _ => json!({"count": 9, "sum": 20, "positive": {"offset": 1, "bucketCounts": counts}}),
        };
        point["attributes"] = attributes(&route);
        point["startTimeUnixNano"] = self.start.into();
        point["timeUnixNano"] = self.end.into();
        point
    }
}

/// Makes replicas of some services, and the points of each of their exports.
fn world(random: &mut StdRng, has_single_senders: bool) -> (Vec<Sender>, Vec<Point>) {
    let mut senders = Vec::new();
    let mut points = Vec::new();
    for service in 0..4 {
        let naming = random.random_range(0..5);
        let clock = random.random_range(0..4);
        let is_named = naming < 3;
        let is_aligned = clock < 2;
        let is_single = has_single_senders && !is_named;
        for replica in 0..if is_single { 1 } else { random.random_range(1..6) } {
            let mut resource = match naming {
                0 => json!({"service.instance.id": format!("{replica}")}),
                1 if replica % 2 == 0 => json!({"k8s.pod.name": "pod", "k8s.pod.uid": replica}),
                1 => json!({"k8s.pod.name": format!("pod-{replica}")}),
                2 => json!({"host.name": "web", "process.pid": replica}),
                3 => json!({"host.name": "web"}),
                _ => json!({}),
            };
            resource["service.name"] = format!("{service}").into();
            let sender = senders.len();
            let is_refused = is_aligned && !is_named && !is_single;
            senders.push(Sender { service, resource, is_refused });
            // The fine clocks of replicas share their milliseconds, and so may all of one's exports.
            let first = START.0 + if is_aligned { 0 } else { 1000 + replica };
            let step = if clock == 3 { 10_000 } else { 60 * SECOND };
            for (interval, metric, route) in (0..18).map(|n| (n / 6, n % 3, n as u8 % 2)) {
                let end = first + (interval as i64 + 1) * step;
                let start = if clock == 1 { 0 } else { end - step };
                // A collector that drops an attribute leaves several points for one stream.
                for _ in 0..*[0, 1, 1, 1, 2, 3].choose(random).unwrap() {
                    let amount = random.random_range(1..4);
                    points.push(Point { sender, metric, start, end, route, amount });
                }
            }
        }
    }
    points.sort();
    (senders, points)
}

/// Which pods' labels change while their requests are resent.
#[derive(Clone, Copy, PartialEq)]
enum Changing {
    PodsWithUid,
    /// Without a uid, other labels may be those of a namesake in another cluster.
    AllPods,
}

/// The roles with which each point has been sent.
type Roles = BTreeMap<Point, BTreeSet<u8>>;

/// Arranges groups of equal points as one request. A metric's message may take several groups, but
/// not one group twice, and a resource may take several messages.
fn request(
    random: &mut StdRng,
    senders: &[Sender],
    groups: &[&[Point]],
    changing: Changing,
    roles: &mut Roles,
) -> Vec<Value> {
    let mut exports = BTreeMap::<_, BTreeMap<_, Vec<Point>>>::new();
    for (number, group) in groups.iter().enumerate() {
        let copy = groups[..number].iter().filter(|other| other[0] == group[0]).count();
        let export = exports.entry((group[0].sender, random.random_range(0..2))).or_default();
        export
            .entry((group[0].metric, copy, random.random_range(0..2)))
            .or_default()
            .extend(*group);
    }
    let mut resources = Vec::new();
    for ((sender, _), messages) in exports {
        let points = Vec::from_iter(messages.values().flatten().copied());
        let message = |((metric, ..), mut points): ((usize, _, _), Vec<Point>)| {
            points.shuffle(random);
            let points = Vec::from_iter(points.iter().map(Point::json));
            let field = ["sum", "histogram", "exponentialHistogram"][metric];
            json!({"name": METRICS[metric], field: {"aggregationTemporality": 1, "dataPoints": points}})
        };
        let metrics = messages.into_iter().map(message).collect();
        let mut described = senders[sender].resource.clone();
        // A collector adds a pod's uid, and its labels as they are when the request passes.
        let is_pod = described.get("k8s.pod.name").is_some();
        if described.get("k8s.pod.uid").is_some() {
            described["k8s.pod.label.role"] = random.random_range(0..2).into();
        } else if is_pod && changing == Changing::AllPods {
            let role = random.random_range(0..2);
            described["k8s.pod.label.role"] = role.into();
            for point in points {
                roles.entry(point).or_default().insert(role);
            }
        }
        resources.push(resource(&described, metrics));
    }
    resources.shuffle(random);
    resources
}

/// Returns how many resends were refused because their pod had other labels.
async fn check(seed: u64, rules: Value, changing: Changing) -> usize {
    let random = &mut StdRng::seed_from_u64(seed);
    let gateway = Gateway::new(Timestamp::MIN, 0.2, seed).await;
    let has_single_senders = seed.is_multiple_of(4);
    if has_single_senders {
        gateway.declare_single_senders();
    }
    gateway.relabel(rules);
    let (senders, points) = world(random, has_single_senders);
    let all = Vec::from_iter(points.chunk_by(|a, b| a == b));
    let mut waiting = all.clone();
    let mut roles = Roles::new();
    let mut conflicts = 0;
    while !waiting.is_empty() {
        waiting.shuffle(random);
        let mut requests = Vec::new();
        for _ in 0..3 {
            let mut groups =
                waiting.split_off(waiting.len().saturating_sub(random.random_range(0..30)));
            for _ in 0..random.random_range(0..15) {
                let group = *all.choose(random).unwrap();
                let is_there = groups.iter().any(|other| other[0] == group[0]);
                // Equal events in one request all count.
                if !is_there || group[0].start != 0 {
                    groups.push(&group[..random.random_range(1..=group.len())]);
                }
            }
            requests.push((request(random, &senders, &groups, changing, &mut roles), groups));
        }
        let replies = requests.iter().map(|(resources, _)| gateway.export(resources));
        for (reply, (_, groups)) in
            futures::future::join_all(replies).await.into_iter().zip(requests)
        {
            let Some((rejected, cause)) = reply else {
                let is_owed = |group: &&[Point]| all.contains(group);
                waiting.extend(groups.into_iter().filter(is_owed));
                waiting.sort();
                waiting.dedup();
                continue;
            };
            let refused =
                groups.concat().into_iter().filter(|point| senders[point.sender].is_refused);
            let refused = refused.count();
            let has_changed = |point: &Point| roles.get(point).is_some_and(|all| all.len() > 1);
            let changed = groups.concat().into_iter().filter(has_changed).count();
            assert!((refused..=refused + changed).contains(&rejected), "seed {seed}: {cause}");
            assert_eq!(
                rejected > refused,
                cause.contains("it counts once"),
                "seed {seed}: {cause}"
            );
            conflicts += rejected - refused;
            assert_eq!(rejected > 0, cause.contains("service.instance.id"), "seed {seed}: {cause}");
        }
    }

    let mut expected = BTreeMap::<_, f64>::new();
    let mut found = BTreeMap::<_, f64>::new();
    for point in points.iter().filter(|point| !senders[point.sender].is_refused) {
        let amount = f64::from(point.amount);
        let series: &[_] = match point.metric {
            1 => {
                &[("_bucket2", 9.0 - amount), ("_bucket+Inf", 9.0), ("_count", 9.0), ("_sum", 20.0)]
            }
            _ => &[("", amount)],
        };
        for (suffix, value) in series {
            let name = METRICS[point.metric];
            let service = senders[point.sender].service;
            *expected.entry(format!("{name}{suffix} {service} {}", point.route)).or_default() +=
                value;
        }
    }
    for (labels, samples) in gateway.stored().await {
        let [name, bound, job, route] =
            ["__name__", "le", "job", "route"].map(|name| labels.get(name).unwrap_or_default());
        if name != "target_info" {
            *found.entry(format!("{name}{bound} {job} {route}")).or_default() +=
                samples.values().sum::<f64>();
        }
    }
    assert_eq!(found, expected, "seed {seed}");
    conflicts
}

#[tokio::test]
async fn every_delta_counts_once_or_is_refused_for_want_of_a_sender() {
    for seed in 0..60 {
        check(seed, json!([]), Changing::PodsWithUid).await;
    }
}

#[tokio::test]
async fn a_delta_counts_once_if_it_is_resent_with_other_labels_of_a_pod_that_has_no_uid() {
    let mut conflicts = 0;
    for seed in 0..60 {
        conflicts += check(seed, json!([]), Changing::AllPods).await;
    }
    assert!(conflicts > 0);
}

#[tokio::test]
async fn every_delta_counts_once_where_relabelling_merges_some_or_all_series_of_its_senders() {
    for seed in 0..30 {
        let names = [".+", "orders|waits_bucket", "sizes|waits_count"][seed as usize % 3];
        let clear = |label| json!({"source_labels": ["__name__"], "regex": names, "target_label": label, "replacement": ""});
        check(seed, json!(["instance", "otel_resource_id"].map(clear)), Changing::PodsWithUid)
            .await;
    }
}

#[tokio::test]
async fn refusals_are_listed_by_service_and_push_out_no_others() {
    let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
    let export = |service: usize, end: i64| {
        let point = json!({"startTimeUnixNano": START.0, "timeUnixNano": end, "asInt": 1});
        let sum = json!({"aggregationTemporality": 1, "dataPoints": [point]});
        resource(
            &json!({"service.name": format!("{service}")}),
            vec![json!({"name": "n", "sum": sum})],
        )
    };
    gateway.export(&[export(0, 0)]).await.unwrap();
    for services in [0..60, 0..60, 30..200] {
        let exports = Vec::from_iter(services.map(|service| export(service, START.0 + SECOND)));
        assert_eq!(gateway.export(&exports).await.unwrap().0, exports.len());
        let refusals =
            gateway.ledger.usage(Default::default()).remove(&Tenant::default()).unwrap().refusals;
        let (by_service, others): (Vec<_>, Vec<_>) =
            refusals.iter().partition(|refusal| refusal.service.is_some());
        assert_eq!([by_service.len(), others.len()], [exports.len().min(100), 1]);
        let names_its_service = |refusal: &&_| {
            let Value::Object(fields) = json!(refusal) else { unreachable!() };
            fields["example"].as_str().unwrap().contains(&fields["service"].to_string())
        };
        assert!(by_service.iter().all(names_its_service));
    }
}
