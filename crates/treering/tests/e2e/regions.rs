//! The loss of a region, with a MinIO server for each of two.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
};

use crate::{
    harness::{
        HTTP, Running, TREERING, await_ready, client, counter, eventually, free_ports, now_millis,
        output, write_file,
    },
    senders::{count_all_signals, deliver, write_all_signals},
};

/// Both regions use this name, so only their endpoints tell them apart.
const STORE: &str = "s3://telemetry/prod";

struct Region {
    minio: Running,
    variables: Vec<(&'static str, String)>,
    /// Has those variables.
    file: String,
}

impl Region {
    fn start(minio: &Path, dir: &Path, name: &str) -> Self {
        let folder = dir.join(name);
        fs::create_dir_all(folder.join("telemetry")).unwrap();
        let address = format!("127.0.0.1:{}", free_ports(1));
        let secret = format!("secret-of-{name}");
        let mut command = Command::new(minio);
        command.args(["server", "--quiet", "--address", &address]).arg(&folder).env("HOME", dir);
        command.envs([("MINIO_ROOT_USER", name), ("MINIO_ROOT_PASSWORD", &secret)]);
        command.envs([
            ("MINIO_SITE_REGION", name),
            ("MINIO_UPDATE", "off"),
            ("MINIO_BROWSER", "off"),
        ]);
        let minio = Running::start(command.stderr(Stdio::null()));
        await_ready(&format!("http://{address}/minio/health/cluster"));
        let variables = vec![
            ("AWS_ENDPOINT", format!("http://{address}")),
            ("AWS_REGION", name.into()),
            ("AWS_ACCESS_KEY_ID", name.into()),
            ("AWS_SECRET_ACCESS_KEY", secret),
        ];
        let lines = variables.iter().map(|(name, value)| format!("{name}={value}\n"));
        let file = write_file(dir, &format!("{name}.env"), &String::from_iter(lines));
        Self { minio, variables, file }
    }

    fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(TREERING);
        command.args(args).envs(self.variables.clone());
        command
    }

    fn serve(&self, store: &str) -> (Running, String) {
        let address = format!("127.0.0.1:{}", free_ports(1));
        let mut command = self.command(&["serve", "--store", store, "--listen", &address]);
        command.args(["--cores", "2", "--flush-interval", "2s"]).stderr(Stdio::null());
        let node = Running::start(&mut command);
        await_ready(&format!("http://{address}/ready"));
        (node, format!("http://{address}"))
    }
}

fn failure(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{command:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_copy_that_follows_outlives_its_region_and_can_be_moved_back() {
    let Some(minio) = client("minio") else { return };
    let dir = tempfile::tempdir().unwrap();
    let [mut west, east] = ["west", "east"].map(|name| Region::start(&minio, dir.path(), name));
    let (mut node, url) = west.serve(STORE);
    let group = HTTP.post(format!("{url}/config/v1/rules/ns")).body("{name: kept, rules: []}");
    assert_eq!(deliver(group).0, 202);

    let east_endpoint = &east.variables[0].1;
    let said =
        failure(&mut west.command(&["backup", STORE, STORE, "--to-endpoint", east_endpoint]));
    assert!(said.contains("the target: cannot use"), "{said}");
    assert!(failure(&mut west.command(&["backup", STORE, STORE])).contains("must be outside"));

    let metrics = format!("127.0.0.1:{}", free_ports(1));
    let west_file = west.file.clone();
    let follow = ["backup", STORE, STORE, "--from-env", &west_file, "--follow", "--every", "1s"];
    let mut follower = east.command(&follow);
    let mut follower = Running::start(follower.args(["--listen", &metrics]).stderr(Stdio::null()));
    let metrics = format!("http://{metrics}");
    await_ready(&format!("{metrics}/metrics"));
    let time = now_millis() - 1000;
    for ids in [0..50, 50..100] {
        write_all_signals(&url, ids, time);
        eventually("the flushes", || {
            (counter(&url, "treering_unflushed_bytes") == 0).then_some(())
        });
        let rounds = || counter(&metrics, "treering_backup_rounds_total");
        let before = rounds();
        eventually("a round that began after them", || (rounds() >= before + 2).then_some(()));
    }

    west.minio.0.kill().unwrap();
    node.0.kill().unwrap();
    eventually("a failed round", || {
        (counter(&metrics, "treering_backup_failures_total") > 0).then_some(())
    });
    assert!(follower.0.try_wait().unwrap().is_none());
    drop(follower);
    output(&mut east.command(&["fsck", "--store", STORE]));
    let (node, url) = east.serve(STORE);
    assert_eq!(count_all_signals(&url, now_millis()), [100; 3]);
    assert!(deliver(HTTP.get(format!("{url}/config/v1/rules"))).1.contains("kept"));
    write_all_signals(&url, 100..120, time);

    // A follower that is started again must not touch what is now the live cluster.
    drop(west);
    let west = Region::start(&minio, dir.path(), "west");
    assert!(failure(&mut east.command(&follow)).contains("on which no node has run"));

    drop(node);
    let home = "s3://telemetry/prod-2";
    output(&mut east.command(&["restore", STORE, home, "--to-env", &west.file]));
    let (_node, url) = west.serve(home);
    assert_eq!(count_all_signals(&url, now_millis()), [120; 3]);
}
