//! Buckets that released versions wrote, which every later version must read whole.
//!
//! Never remake a fixture, or edit its answers, to make this pass. A new format gets a new one.

mod damaged;
mod exchanges;
mod format_3;
mod make;
mod records;

use std::{fs, path::Path, process::Command};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use treering_database::manifest::Manifest;

use crate::{
    harness::{
        Cluster, HTTP, TREERING, eventually, get_json, now_millis, only_value, promql, treering,
    },
    senders::{count_all_signals, deliver, loki_push, remote_write, series, write_all_signals},
};

pub const FORMAT_1: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1");
const FORMAT_2: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-2");
const FORMAT_3: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-3");
/// It has a `backup` beside its `bucket`, with the same answers.
const FORMAT_5: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-5");
/// Version 0.4.0 wrote it, and was killed under load.
const KILLED_0_4_0: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/killed-0.4.0");
/// Version 0.2.1 stored one push in it, with a label whose name is empty.
const EMPTY_NAME: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/empty-name");
/// In it 0.3.0 gave up the second trace index of a dormant and of a live database, and found 48 of 80 traces.
const LOST_INDEX: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/lost-index");
/// Version 0.4.0 flushed four spans in it, whose attribute `key` is bytes, null, NaN and text.
const ODD_VALUES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/odd-values");
/// Where `treering dev` keeps the bucket's prefix.
const PREFIX: &str = "store/treering/dev";
const BACKUP_PREFIX: &str = "store/treering/backup";
const FIRST_LOAD_ID: u64 = 100;

/// answers.json: when each round of records was stamped, and what the writing version answered.
#[derive(Serialize, Deserialize)]
struct Expected {
    rounds_millis: Vec<i64>,
    answers: Vec<Answer>,
    #[serde(default)]
    load: Load,
    /// The start of the archived epoch, since format 3.
    archived_millis: Option<i64>,
}

/// The probes that were being sent when the node was killed, with ids from `FIRST_LOAD_ID`.
#[derive(Default, Serialize, Deserialize)]
struct Load {
    millis: i64,
    sent: u64,
    acknowledged: u64,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    tenant: String,
    path: String,
    reply: Value,
}

fn ask(url: &str, tenant: &str, path: &str) -> Value {
    let request = HTTP.get(format!("{url}{path}")).header("X-Scope-OrgID", tenant);
    let (status, body) = deliver(request.header("Cache-Control", "no-store"));
    assert_eq!(status, 200, "{path}: {body}");
    let mut reply = serde_json::from_str(&body).unwrap();
    normalise(&mut reply);
    reply
}

/// Drops statistics, and sorts the lists whose order no API promises.
fn normalise(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            fields.retain(|name, _| name != "stats" && name != "metrics");
            fields.values_mut().for_each(normalise);
            fields.sort_keys();
        }
        Value::Array(items) => {
            items.iter_mut().for_each(normalise);
            if items.iter().all(Value::is_object) {
                items.sort_by_cached_key(Value::to_string);
            }
        }
        _ => {}
    }
}

pub fn copy_objects(from: &Path, to: &Path) {
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.file_type().unwrap().is_dir() {
            copy_objects(&entry.path(), &to.join(entry.file_name()));
        } else {
            fs::create_dir_all(to).unwrap();
            fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
        }
    }
}

impl Cluster {
    /// Starts another cluster on a copy of a prefix of this one's bucket.
    pub fn start_on_copy_of(&self, prefix: &str, nodes: u16, variables: &[(&str, &str)]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let from = self.dir.path().join("store/treering").join(prefix);
        copy_objects(&from, &dir.path().join("store/treering/dev"));
        Self::start_in(dir, nodes, variables)
    }

    /// Runs a command in which `@` stands for this cluster's bucket, and returns all that it prints.
    pub fn run_on_store(&self, words: &str) -> String {
        let mut command = Command::new(TREERING);
        command.args(words.replace('@', "s3://treering/").split(' ')).env_clear();
        command.env("AWS_ACCESS_KEY_ID", "backup").env("AWS_REGION", "us-east-1");
        command.env("AWS_SECRET_ACCESS_KEY", treering_devstore::SECRET_ACCESS_KEY);
        let done =
            command.env("AWS_ENDPOINT", &self.nodes[0].env["AWS_ENDPOINT"]).output().unwrap();
        String::from_utf8([done.stdout, done.stderr].concat()).unwrap()
    }
}

#[test]
fn a_bucket_of_format_1_is_read_whole_and_takes_more_writes() {
    read_whole_and_write_more(Path::new(FORMAT_1));
}

#[test]
fn a_bucket_of_format_2_is_read_whole_and_takes_more_writes() {
    read_whole_and_write_more(Path::new(FORMAT_2));
}

#[test]
fn a_bucket_that_0_4_0_left_when_it_was_killed_under_load_is_read_whole() {
    read_whole_and_write_more(Path::new(KILLED_0_4_0));
}

#[test]
fn a_bucket_of_format_3_is_read_whole_and_takes_more_writes() {
    read_whole_and_write_more(Path::new(FORMAT_3));
}

#[test]
fn a_bucket_of_format_5_is_read_whole_and_takes_more_writes() {
    read_whole_and_write_more(Path::new(FORMAT_5));
}

#[test]
fn a_backup_of_format_5_is_restored_whole_and_takes_more_writes() {
    let fixture = Path::new(FORMAT_5);
    let dir = tempfile::tempdir().unwrap();
    copy_objects(&fixture.join("backup"), &dir.path().join(BACKUP_PREFIX));
    let of_the_store = Cluster::start_in(dir, 1, &[]);
    println!("{}", of_the_store.run_on_store("restore @backup @restored"));
    check_and_write_more(&of_the_store.start_on_copy_of("restored", 1, &[]), fixture);
}

#[test]
fn a_line_with_an_empty_label_name_that_format_1_stored_counts_once_when_resent() {
    let dir = tempfile::tempdir().unwrap();
    copy_objects(Path::new(EMPTY_NAME), &dir.path().join(PREFIX));
    let cluster = Cluster::start_in(dir, 1, &[]);
    let url = cluster.url(0);
    let count = |service: &str| {
        let query = format!(r#"sum(count_over_time({{service_name="{service}"}}[1m]))"#);
        let reply =
            get_json(url, "/loki/api/v1/query", &[("query", &query), ("time", "1799340001")]);
        only_value(&reply["data"]["result"])
    };
    assert_eq!(["named", "unnamed"].map(count), [1.0; 2]);
    let streams = [("named", "a"), ("unnamed", "")].map(|(service, name)| {
        let values = json!([["1799340000000000001", "paid"]]);
        json!({"stream": {"service_name": service, name: "x"}, "values": values})
    });
    let (status, reply) = deliver(loki_push(url, json!(streams)));
    assert!(
        status == 400 && reply.contains("1 malformed") && reply.contains("empty name"),
        "{reply}"
    );
    assert_eq!(["named", "unnamed"].map(count), [1.0; 2]);
}

/// 0.2.1 knew no `prometheus_replica`, so a resend of its samples must go to the series that it made of them.
#[test]
#[should_panic = "the samples are in other series"]
fn known_issue_samples_from_before_an_upgrade_from_format_1_keep_their_labels() {
    let dir = tempfile::tempdir().unwrap();
    copy_objects(Path::new(EMPTY_NAME), &dir.path().join(PREFIX));
    let cluster = Cluster::start_in(dir, 1, &[]);
    let millis = 1_799_340_000_000;
    let pair = ["a", "b"]
        .map(|name| series(&[("__name__", "up"), ("prometheus_replica", name)], &[(millis, 1.0)]));
    assert_eq!(deliver(remote_write(cluster.url(0), pair.into())).0, 204);
    let count = only_value(&promql(cluster.url(0), "count(up)", millis));
    assert_eq!(count, 2.0, "the samples are in other series than 0.2.1 gave them");
}

#[test]
fn traces_are_found_although_0_3_0_gave_up_their_index() {
    let dir = tempfile::tempdir().unwrap();
    copy_objects(Path::new(LOST_INDEX), &dir.path().join(PREFIX));
    find_80_traces(dir);
}

/// An index that expired, or was merged wrongly, left no mark in the manifest.
#[test]
fn traces_are_found_although_nothing_shows_that_0_3_0_dropped_their_index() {
    let dir = tempfile::tempdir().unwrap();
    copy_objects(Path::new(LOST_INDEX), &dir.path().join(PREFIX));
    let databases = fs::read_dir(dir.path().join(PREFIX).join("db")).unwrap();
    for folder in databases.map(|entry| entry.unwrap().path()) {
        for name in ["manifest.obj", "manifest-spare.obj"] {
            let path = folder.join(name);
            let mut manifest = Manifest::decode(&fs::read(&path).unwrap(), &name.into()).unwrap();
            manifest.tables.iter_mut().for_each(|table| table.changes = Default::default());
            fs::write(path, manifest.encode()).unwrap();
        }
    }
    find_80_traces(dir);
}

fn find_80_traces(mut dir: tempfile::TempDir) {
    // The second start finds what the first has stored.
    for _ in 0..2 {
        let mut cluster = Cluster::start_in(dir, 1, &[]);
        let url = cluster.url(0);
        for id in 1..=80 {
            let trace = get_json(url, &format!("/api/v2/traces/{id:032x}"), &[]);
            assert!(trace["trace"]["resourceSpans"][0].is_object(), "trace {id}: {trace}");
        }
        assert!(treering(&["fsck", "--url", url]).contains("80 spans\nno problems"));
        dir = std::mem::replace(&mut cluster.dir, tempfile::tempdir().unwrap());
        drop(cluster);
        fs::remove_file(dir.path().join("cluster.json")).unwrap();
    }
}

#[test]
fn bytes_null_and_nan_are_found_although_the_release_before_did_not_index_them() {
    let dir = tempfile::tempdir().unwrap();
    copy_objects(Path::new(ODD_VALUES), &dir.path().join(PREFIX));
    let cluster = Cluster::start_in(dir, 1, &[]);
    for (id, shown) in (1..).zip(["YWJj", "", "NaN", "other"]) {
        let query = format!(r#"{{ span.key = "{shown}" }}"#);
        let found = get_json(cluster.url(0), "/api/search", &[("q", &query)]);
        let ids = found["traces"].as_array().into_iter().flatten().map(|trace| &trace["traceID"]);
        assert_eq!(Vec::from_iter(ids), [&format!("{id:032x}")], "{query}");
    }
}

fn read_whole_and_write_more(fixture: &Path) {
    let dir = tempfile::tempdir().unwrap();
    copy_objects(&fixture.join("bucket"), &dir.path().join(PREFIX));
    check_and_write_more(&Cluster::start_in(dir, 1, &[]), fixture);
}

fn check_and_write_more(cluster: &Cluster, fixture: &Path) {
    let Expected { rounds_millis, answers, load, archived_millis } =
        serde_json::from_slice(&fs::read(fixture.join("answers.json")).unwrap()).unwrap();
    let url = cluster.url(0);
    let check = || {
        for Answer { tenant, path, reply } in &answers {
            assert_eq!(&ask(url, tenant, path), reply, "{tenant}: {path}");
        }
        assert!(treering(&["fsck", "--url", url]).contains("no problems"));
    };
    check();
    let databases = fs::read_dir(cluster.dir.path().join(PREFIX).join("db")).unwrap();
    let folders = databases.map(|entry| entry.unwrap().path());
    for folder in folders.filter(|folder| !folder.join("upgraded.obj").exists()) {
        eventually("a spare", || folder.join("manifest-spare.obj").exists().then_some(()));
    }

    // Repeats are known as such only if keys and identities are still worked out alike.
    for (round, &millis) in rounds_millis.iter().enumerate() {
        records::send(url, round, millis);
    }
    if let Some(millis) = archived_millis {
        format_3::resend_and_check_policy(url, millis);
    }
    if load.sent > 0 {
        let found = count_all_signals(url, load.millis);
        assert!(
            found.iter().all(|count| (load.acknowledged..=load.sent).contains(count)),
            "{found:?}"
        );
        write_all_signals(url, FIRST_LOAD_ID..FIRST_LOAD_ID + load.sent, load.millis);
        assert_eq!(count_all_signals(url, load.millis), [load.sent; 3]);
    }
    // However long the bucket lay unused, its horizon catches up with today.
    let now = now_millis();
    let before = count_all_signals(url, now);
    write_all_signals(url, 0..5, now);
    assert_eq!(count_all_signals(url, now), before.map(|count| count + 5));
    check();
}
