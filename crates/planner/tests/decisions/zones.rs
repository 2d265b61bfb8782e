//! Each zone's quarter of the keys, and its writers.

use super::*;

const ZONES: [&str; 3] = ["eu-west-1a", "eu-west-1b", "eu-west-1c"];

fn in_zone(heartbeat: &mut Heartbeat, local_share: Option<f32>) {
    heartbeat.member.zone = Some(ZONES[heartbeat.from.0 as usize % 3].into());
    heartbeat.local_share = local_share;
}

impl Bench {
    /// How many ranges of the three zones' quarters are owned elsewhere.
    fn away(&self) -> usize {
        let map = self.map();
        let is_away = |database: &treering_map::Placement| {
            let quarter = database.bounds.keys.first.0 >> 62;
            quarter != 0 && database.holding.owner().unwrap().0 % 3 + 1 != quarter
        };
        map.databases_of(map.epochs.len() - 1).filter(is_away).count()
    }

    fn start(&mut self, ids: impl Iterator<Item = u64>) {
        self.running.extend(ids.map(|id| (MemberId(id), Settings::default())));
    }
}

#[test]
fn quarters_are_founded_in_their_zones_and_stay_there_as_writers_join() {
    let mut bench = Bench::adjusted(ALL_OWN_UP_TO, 12, |_, beat| in_zone(beat, None));
    assert_eq!((bench.away(), bench.shares()), (0, vec![4; 12]));
    bench.adjust = Box::new(|_, beat| in_zone(beat, (beat.from.0 < 12).then_some(1.0)));
    bench.start(12..48);
    bench.run(seconds(30));
    assert_eq!((bench.away(), bench.shares()), (0, vec![1; 48]));
}

#[test]
fn a_zone_that_is_short_of_writers_gets_help_and_takes_its_quarter_back() {
    let mut bench = Bench::adjusted(ALL_OWN_UP_TO, 12, |_, beat| in_zone(beat, Some(1.0)));
    bench.running.retain(|id, _| id.0 % 3 != 1 || id.0 == 1);
    bench.run(seconds(60));
    assert!(bench.shares().iter().all(|&share| share <= 7), "{:?}", bench.shares());
    bench.start([13, 16, 19].into_iter());
    bench.run(seconds(60));
    assert_eq!(bench.away(), 0);
    assert!(bench.shares().iter().all(|share| (3..=5).contains(share)), "{:?}", bench.shares());
}

#[test]
fn no_range_is_moved_back_for_senders_that_name_no_zone() {
    for (local_share, is_brought_back) in [(0.25, false), (0.9, true)] {
        let mut bench = Bench::adjusted(ALL_OWN_UP_TO, 12, |_, beat| in_zone(beat, None));
        bench.adjust = Box::new(move |_, beat| in_zone(beat, Some(local_share)));
        bench.running.remove(&MemberId(4));
        bench.run(seconds(60));
        assert_eq!(bench.away() == 0, is_brought_back);
    }
}
