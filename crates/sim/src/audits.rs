//! What an owner says when its audit misses a file.

use std::{io, sync::Arc};

use parking_lot::Mutex;
use tokio::time::sleep;
use treering_context::Config;

use super::{
    cluster::{Cluster, SEEDS, seconds},
    simulate, toy,
};

#[derive(Default)]
struct Logged(Mutex<Vec<u8>>);

impl io::Write for &Logged {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_file_that_a_new_owner_has_compacted_is_not_called_lost_but_a_lost_one_is() {
    toy::AUDITS.set(true);
    for seed in 0..SEEDS {
        simulate(async {
            let logged = Arc::new(Logged::default());
            let log = tracing_subscriber::fmt().with_writer(logged.clone()).finish();
            let _logging = tracing::subscriber::set_default(log);
            let tells_of_loss =
                || String::from_utf8_lossy(&logged.0.lock()).contains("a file of labels is lost");

            let config = Config { flush_interval: seconds(10), ..Config::new("") };
            let cluster = Cluster::start(seed, 2, config).await;
            let sleeper = cluster.other_than_coordinator();
            cluster.clients.avoided.lock().insert(sleeper.machine);
            let pause = async {
                sleep(seconds(25)).await;
                sleeper.pause();
                sleep(seconds(240)).await;
                sleeper.resume();
                sleep(seconds(20)).await;
            };
            cluster.under_load(seconds(1), 30, pause).await;
            assert!(!tells_of_loss(), "seed {seed}");

            for (path, _) in cluster.world.store.find("/segments/") {
                cluster.world.store.tamper(&path, None);
            }
            cluster.under_load(seconds(1), 30, sleep(seconds(20))).await;
            assert!(tells_of_loss(), "seed {seed}");
        });
    }
}
