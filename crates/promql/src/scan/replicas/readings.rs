//! A counter's readings, and how much it has been seen to grow.

#[derive(Clone, Copy)]
pub struct Reading {
    pub time: i64,
    pub count: f64,
}

/// The times after the first, up to and including the second.
pub type Times = (i64, i64);

/// What PromQL takes for the increase over some readings.
pub fn growth(readings: &[Reading]) -> f64 {
    let step = |[before, now]: &[Reading; 2]| {
        if now.count < before.count { now.count } else { now.count - before.count }
    };
    readings.array_windows().map(step).sum()
}

pub fn falls(readings: &[Reading]) -> usize {
    readings.array_windows().filter(|[before, now]| now.count < before.count).count()
}

pub fn is_without_restart(readings: &[Reading]) -> bool {
    falls(readings) == 0
}

/// The readings from the last at or before one time to the first at or after another, if there are both.
pub fn around(readings: &[Reading], from_ms: i64, to_ms: i64) -> Option<&[Reading]> {
    let first = readings.partition_point(|reading| reading.time <= from_ms).checked_sub(1)?;
    readings.get(first..=readings.partition_point(|reading| reading.time < to_ms))
}

pub fn between(readings: &[Reading], (start, end): Times) -> &[Reading] {
    let until = &readings[..readings.partition_point(|reading| reading.time <= end)];
    &until[until.partition_point(|reading| reading.time <= start)..]
}

/// The most that any replica has seen a counter do from one of its own readings to the next.
#[derive(Clone, Copy)]
pub struct Pace {
    rise_per_ms: f64,
    /// What it counts as its target starts, beyond what that rise explains.
    count_at_start: f64,
}

impl Pace {
    pub fn of<'a>(replicas: impl IntoIterator<Item = &'a [Reading], IntoIter: Clone>) -> Self {
        let steps = replicas.into_iter().flat_map(<[_]>::array_windows);
        let rise = |[before, now]: &[Reading; 2]| {
            (now.count - before.count) / (now.time - before.time) as f64
        };
        let rise_per_ms = steps.clone().map(rise).fold(0.0, f64::max);
        let restarts = steps.filter(|[before, now]| now.count < before.count);
        let at_start = |[before, now]: &[Reading; 2]| {
            now.count - rise_per_ms * (now.time - before.time) as f64
        };
        Self { rise_per_ms, count_at_start: restarts.map(at_start).fold(0.0, f64::max) }
    }

    /// Whether the counter can have grown so much in some time, even if it restarted and then went twice as fast.
    pub fn allows(self, growth: f64, elapsed_ms: i64) -> bool {
        growth <= self.count_at_start + 2.0 * self.rise_per_ms * elapsed_ms as f64
    }
}
