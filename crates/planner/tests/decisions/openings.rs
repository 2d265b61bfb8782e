//! Loading that can wait gives way to the opening of a database that writes wait for.

use treering_core::DatabaseId;
use treering_map::{ALL_OWN_UP_TO, Map, heartbeat::Heartbeat, message::Progress};

use super::{Bench, seconds};

const LARGE: DatabaseId = DatabaseId { epoch: 0, range: 0 };

fn keep_opening(_: &Map, beat: &mut Heartbeat) {
    for report in beat.leases.iter_mut().filter(|report| report.target.database == LARGE) {
        report.progress = Progress::Opening;
        report.is_loading = true;
    }
}

impl Bench {
    fn followed(&self) -> usize {
        let map = self.map();
        map.awake().filter(|database| map.followers(database.id).next().is_some()).count()
    }
}

#[test]
fn no_standby_or_taker_begins_to_load_while_a_current_database_is_opening() {
    let mut bench = Bench::adjusted(ALL_OWN_UP_TO, 3, keep_opening);
    bench.join(3..4);
    bench.run(seconds(20));
    assert_eq!((bench.followed(), bench.shares()), (0, vec![4, 4, 4, 0]));
    bench.adjust = Box::new(|_, _| {});
    bench.run(seconds(10));
    assert_eq!((bench.followed(), bench.shares()), (12, vec![3; 4]));
}

#[test]
fn one_that_is_stuck_leaves_the_others_without_standbys_for_only_a_minute() {
    let mut bench = Bench::adjusted(ALL_OWN_UP_TO, 3, keep_opening);
    bench.run(seconds(60));
    assert_eq!(bench.followed(), 11);
}
