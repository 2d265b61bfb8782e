//! Buckets that released versions wrote, which every later version must read whole.
//!
//! Never remake a fixture, or edit its answers, to make this pass. A new format gets a new one.

mod make;
mod records;

use std::{fs, path::Path};

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    harness::{Cluster, HTTP, eventually, now_millis, treering},
    senders::{count_all_signals, deliver, write_all_signals},
};

pub const FORMAT_1: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1");
const FORMAT_2: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-2");
/// Where `treering dev` keeps the bucket's prefix.
const PREFIX: &str = "store/treering/dev";

/// answers.json: when each round of records was stamped, and what the writing version answered.
#[derive(Serialize, Deserialize)]
struct Expected {
    rounds_millis: Vec<i64>,
    answers: Vec<Answer>,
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

#[test]
fn a_bucket_of_format_1_is_read_whole_and_takes_more_writes() {
    read_whole_and_write_more(Path::new(FORMAT_1));
}

#[test]
fn a_bucket_of_format_2_is_read_whole_and_takes_more_writes() {
    read_whole_and_write_more(Path::new(FORMAT_2));
}

fn read_whole_and_write_more(fixture: &Path) {
    let dir = tempfile::tempdir().unwrap();
    let Expected { rounds_millis, answers } =
        serde_json::from_slice(&fs::read(fixture.join("answers.json")).unwrap()).unwrap();
    copy_objects(&fixture.join("bucket"), &dir.path().join(PREFIX));
    let cluster = Cluster::start_in(dir, 1, &[]);
    let url = cluster.url(0);
    let check = || {
        for Answer { tenant, path, reply } in &answers {
            assert_eq!(&ask(url, tenant, path), reply, "{tenant}: {path}");
        }
        assert!(treering(&["fsck", "--url", url]).contains("no problems"));
    };
    check();
    let databases = fs::read_dir(cluster.dir.path().join(PREFIX).join("db")).unwrap();
    for folder in databases.map(|entry| entry.unwrap().path()) {
        eventually("a spare", || folder.join("manifest-spare.obj").exists().then_some(()));
    }

    // Repeats are known as such only if keys and identities are still worked out alike.
    for (round, &millis) in rounds_millis.iter().enumerate() {
        records::send(url, round, millis);
    }
    // However long the bucket lay unused, its horizon catches up with today.
    let now = now_millis();
    write_all_signals(url, 0..5, now);
    assert_eq!(count_all_signals(url, now), [5; 3]);
    check();
}
