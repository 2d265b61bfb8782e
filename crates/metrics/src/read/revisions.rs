//! Makes one series of what senders and recording rules have stored under the same labels.
//!
//! Each rule shows the newest revision of each of its times: see [`crate::recorded`]. Where several
//! have a sample at one millisecond, a sender's is shown, or else a value rather than a stale marker.

use itertools::Itertools;

use crate::{
    STALE_NAN,
    histogram::Flat,
    is_stale,
    recorded::{ENDED_NAN, Recorder, WITHDRAWN_NAN},
    samples::Pieces,
};

/// The weight of a sample here, in that of a decoded float.
pub const SAMPLE_WEIGHT: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    Sent,
    Recorded,
    Ended,
}

#[derive(Clone, Copy)]
enum Value {
    Float(f64),
    /// A position in [`Revised::histograms`].
    Histogram(usize),
}

/// What a rule's newest revision shows.
#[inline]
fn shown(value: f64) -> Option<f64> {
    let bits = value.to_bits();
    (bits != WITHDRAWN_NAN.to_bits()).then_some(if bits == ENDED_NAN.to_bits() {
        STALE_NAN
    } else {
        value
    })
}

/// Does in place what [`Revised`] does, for the usual series: one recorder's floats.
pub fn keep_newest(recorder: Recorder, floats: &mut Pieces<f64>) {
    floats.sort();
    let Pieces { times, values, .. } = floats;
    let mut kept = 0;
    let mut time_ms = times.first().map_or(0, |&first| recorder.time_at(first));
    for at in 0..times.len() {
        let next_ms = time_ms + recorder.interval_ms;
        let following = times.get(at + 1).copied().unwrap_or(next_ms);
        if following >= next_ms {
            if let Some(value) = shown(values[at]) {
                times[kept] = time_ms;
                values[kept] = value;
                kept += 1;
            }
            time_ms = if following == next_ms { next_ms } else { recorder.time_at(following) };
        }
    }
    times.truncate(kept);
    values.truncate(kept);
}

#[derive(Default)]
pub struct Revised {
    samples: Vec<(i64, Precedence, Value)>,
    histograms: Vec<Flat>,
}

impl Revised {
    /// Takes the samples of one recorder, or of senders. Between recorders, the first wins a tie.
    pub fn add(
        &mut self,
        recorder: Option<Recorder>,
        floats: &mut Pieces<f64>,
        histograms: &mut Pieces<Flat>,
    ) {
        floats.sort();
        histograms.sort();
        let of_floats =
            floats.times.iter().zip(floats.values.iter().map(|&value| Value::Float(value)));
        let of_histograms =
            histograms.times.iter().zip((self.histograms.len()..).map(Value::Histogram));
        let mut all = of_floats.merge_by(of_histograms, |a, b| a.0 <= b.0).peekable();
        self.histograms.append(&mut histograms.values);
        let Some(recorder) = recorder else {
            return self.samples.extend(all.map(|(&ms, value)| (ms, Precedence::Sent, value)));
        };
        while let Some((&stored_ms, mut value)) = all.next() {
            let time_ms = recorder.time_at(stored_ms);
            while let Some(newer) = all.next_if(|sample| sample.0 - time_ms < recorder.interval_ms)
            {
                value = newer.1;
            }
            self.samples.push(match value {
                Value::Float(stored) => match shown(stored) {
                    Some(float) if is_stale(float) => {
                        (time_ms, Precedence::Ended, Value::Float(float))
                    }
                    Some(_) => (time_ms, Precedence::Recorded, value),
                    None => continue,
                },
                Value::Histogram(_) => (time_ms, Precedence::Recorded, value),
            });
        }
    }

    /// Gives the series, in rising time, and is then ready for the next.
    pub fn finish(&mut self, floats: &mut Pieces<f64>, histograms: &mut Pieces<Flat>) {
        floats.clear();
        histograms.clear();
        self.samples.sort_by_key(|&(time_ms, precedence, _)| (time_ms, precedence));
        self.samples.dedup_by_key(|sample| sample.0);
        for (time_ms, _, value) in self.samples.drain(..) {
            match value {
                Value::Float(value) => {
                    floats.times.push(time_ms);
                    floats.values.push(value);
                }
                Value::Histogram(at) => {
                    histograms.times.push(time_ms);
                    histograms.values.push(self.histograms[at].clone());
                }
            }
        }
        self.histograms.clear();
    }
}
