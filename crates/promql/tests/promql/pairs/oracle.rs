//! What a pair with right clocks may answer, worked out from the model of its world alone.

use super::*;

/// One scrape that succeeded.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Made {
    pub replica: usize,
    pub date_ms: i64,
    /// When it truly read the target, which a slow scrape does after its date.
    pub read_ms: i64,
}

/// Checks that a window's listing is one replica's scrapes, with only its holes filled, and those as far as any can.
pub fn check_splice(world: &World, window: &Range<i64>, listed: &[Made], place: &str) {
    let step_ms = world.interval_ms + 10;
    let dates = world.replicas.iter().map(|replica| world.dates(replica, window)).collect_vec();
    let most = dates.iter().map(Vec::len).max().unwrap();
    // Where most scrapes fail, a hole looks like a slower scrape.
    let shows_the_interval = |made: &Vec<i64>| {
        let steps = made.array_windows().filter(|[before, now]| now - before <= step_ms).count();
        made.len() > 1 && 4 * steps >= 3 * (made.len() - 1)
    };
    let is_measurable = dates.iter().any(shows_the_interval);
    let is_base = |(replica, made): (usize, &Vec<i64>)| {
        let edges = || [window.start].into_iter().chain(made.iter().copied()).chain([window.end]);
        let holes = edges().tuple_windows().filter(|(from, to)| to - from > step_ms).collect_vec();
        let is_whole = holes.iter().all(|(from, to)| to - from <= step_ms * 5 / 4);
        let (of_base, fillers): (Vec<&Made>, Vec<_>) =
            listed.iter().partition(|scrape| scrape.replica == replica);
        (is_whole || made.len() == most || !is_measurable)
            && of_base.iter().map(|scrape| &scrape.date_ms).eq(made)
            && fillers.iter().all(|filler| {
                dates[filler.replica].contains(&filler.date_ms)
                    && holes.iter().any(|(from, to)| (from + 1..=*to).contains(&filler.date_ms))
            })
    };
    assert!(dates.iter().enumerate().any(is_base), "{listed:?} is no splice: {place}");
    let is_shown =
        |date_ms: &&i64| listed.iter().any(|it| (it.date_ms - *date_ms).abs() <= step_ms * 5 / 4);
    let lacking = dates.iter().flatten().find(|date_ms| !is_shown(date_ms));
    assert!(lacking.is_none() || !is_measurable, "nothing is near {lacking:?}: {place}");
}

/// Whether a slow scrape read the target after one that is dated later.
fn are_swapped(early: &Made, late: &Made) -> bool {
    early.date_ms < late.date_ms && late.read_ms < early.read_ms
}

/// Whether a scrape and another of a splice read the target in the opposite order of their dates.
pub fn is_out_of_order(splice: &[Made], scrape: &Made) -> bool {
    splice.iter().any(|other| are_swapped(scrape, other) || are_swapped(other, scrape))
}

/// What a counter's function may read of a splice: all of it, less any scrapes that are older than one before them.
pub fn readings_of_a_counter(splice: &[Made]) -> impl Iterator<Item = Vec<Made>> {
    let older = splice.iter().filter(|late| splice.iter().any(|early| are_swapped(early, late)));
    let without = |left_out: Vec<&Made>| {
        splice.iter().filter(|scrape| !left_out.contains(scrape)).copied().collect()
    };
    older.powerset().map(without)
}
