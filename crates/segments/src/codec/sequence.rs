//! Many sequences of integers: one series' times, or its scaled values.
//!
//! Each sequence takes the predictor that suits it. Its errors go to a stream that it shares with
//! sequences whose errors are of like size, so that one entropy table fits them all. All arithmetic
//! wraps, which keeps any input exact.

use bytes::Bytes;
use treering_core::Result;

use super::{
    cursor::{Cursor, zigzag},
    damaged,
    streams::{MAX_NUMBERS, StreamReader, StreamWriter},
};

const COUNT: usize = 0;
const MODEL: usize = 1;
const FIRST: usize = 2;
const UNIT: usize = 3;
const CENTRE: usize = 4;
const PHASE: usize = 5;
const ERRORS: usize = 6;
const CLASSES: usize = 24;
/// The class of a sequence that is predicted without error.
const EXACT: usize = CLASSES;
/// Predictors are compared on this many numbers.
const TRIAL_NUMBERS: usize = 96;

/// Always the centre: noise about a level.
const LEVEL: u8 = 0;
/// The last number plus the centre: a steady counter, or a random walk.
const WALK: u8 = 1;
/// A moving average: noise about a level that drifts.
const SMOOTH: u8 = 2;
/// The last number plus a moving average of steps: a counter whose rate drifts.
const TREND: u8 = 3;
/// The last number plus the last step: a smooth curve.
const CURVE: u8 = 4;
/// The next tick of a clock, whatever the jitter of the last: scrape times.
const GRID: u8 = 5;
const PREDICTORS: usize = 6;

/// Calls a function that is generic over the predictor.
macro_rules! with_predictor {
    ($kind:expr, $function:ident($($argument:expr),*)) => {
        match $kind {
            LEVEL => $function::<LEVEL>($($argument),*),
            WALK => $function::<WALK>($($argument),*),
            SMOOTH => $function::<SMOOTH>($($argument),*),
            TREND => $function::<TREND>($($argument),*),
            CURVE => $function::<CURVE>($($argument),*),
            _ => $function::<GRID>($($argument),*),
        }
    };
}

#[derive(Clone, Copy, Default)]
struct Model {
    kind: u8,
    centre: i64,
    phase: i64,
}

struct State<const KIND: u8> {
    /// The last number, or the last tick.
    base: i64,
    /// The centre, the last step, or eight times a moving average.
    slope: i64,
}

impl<const KIND: u8> State<KIND> {
    #[inline(always)]
    fn new(model: Model, first: i64) -> Self {
        let scale = if matches!(KIND, SMOOTH | TREND) { 8 } else { 1 };
        Self { base: first.wrapping_add(model.phase), slope: model.centre.wrapping_mul(scale) }
    }

    #[inline(always)]
    fn predict(&self) -> i64 {
        let average = self.slope.wrapping_add(4) >> 3;
        match KIND {
            LEVEL => self.slope,
            SMOOTH => average,
            TREND => self.base.wrapping_add(average),
            _ => self.base.wrapping_add(self.slope),
        }
    }

    #[inline(always)]
    fn advance(&mut self, number: i64, error: i64) {
        if matches!(KIND, SMOOTH | TREND | CURVE) {
            self.slope = self.slope.wrapping_add(error);
        }
        let on_tick = KIND == GRID && error.unsigned_abs() <= self.slope.unsigned_abs() / 4;
        self.base = if on_tick { number.wrapping_sub(error) } else { number };
    }
}

#[inline]
fn errors<const KIND: u8>(model: Model, numbers: &[i64]) -> impl Iterator<Item = i64> {
    let mut state = State::<KIND>::new(model, numbers[0]);
    numbers[1..].iter().map(move |&number| {
        let error = number.wrapping_sub(state.predict());
        state.advance(number, error);
        error
    })
}

/// Roughly the bits that the errors will take.
fn cost<const KIND: u8>(model: Model, numbers: &[i64]) -> usize {
    errors::<KIND>(model, numbers).map(|error| (zigzag(error) << 1 | 1).ilog2() as usize).sum()
}

fn append_errors<const KIND: u8>(model: Model, numbers: &[i64], out: &mut Vec<i64>) {
    out.extend(errors::<KIND>(model, numbers));
}

/// Turns errors into numbers.
fn rebuild<const KIND: u8>(head: &Head, numbers: &mut [i64]) {
    let mut state = State::<KIND>::new(head.model, 0);
    for slot in numbers {
        let number = state.predict().wrapping_add(*slot);
        state.advance(number, *slot);
        *slot = head.first.wrapping_add(number.wrapping_mul(head.unit));
    }
}

/// The median of up to nine evenly spread members of a list of `count`.
fn rough_median(count: usize, member: impl Fn(usize) -> i64) -> i64 {
    let mut picks = [0; 9];
    let picks = &mut picks[..count.min(9)];
    let stride = count / picks.len();
    picks.iter_mut().enumerate().for_each(|(index, pick)| *pick = member(index * stride));
    picks.sort_unstable();
    picks[picks.len() / 2]
}

/// The greatest common divisor, or 0 if all are 0.
pub fn common_unit(numbers: &[i64]) -> i64 {
    let mut unit = 0;
    for number in numbers {
        let mut other = number.unsigned_abs();
        while unit != 0 && other % unit != 0 {
            (unit, other) = (other % unit, unit);
        }
        if unit == 0 {
            unit = other;
        }
        if unit == 1 {
            break;
        }
    }
    i64::try_from(unit).unwrap_or(1)
}

/// Picks a predictor for at least two numbers, the first of them 0, and the class of its errors.
fn choose(numbers: &[i64], are_times: bool) -> (Model, usize) {
    let steps = numbers.len() - 1;
    let step = rough_median(steps, |index| numbers[index + 1].wrapping_sub(numbers[index]));
    let trial = &numbers[numbers.len().saturating_sub(TRIAL_NUMBERS)..];
    let model = |kind, centre| Model { kind, centre, phase: 0 };
    let best = |models: &[Model]| {
        let costs = models.iter().map(|&m| (m, with_predictor!(m.kind, cost(m, trial))));
        costs.min_by_key(|(_, bits)| *bits).expect("there are candidates")
    };
    let (model, bits) = if are_times {
        // The whole span fixes the interval better than any one jittered step.
        let span = numbers[steps] as f64;
        let interval = (span / (span / step as f64 + 0.5).trunc() + 0.5) as i64;
        let offset =
            |index: usize| numbers[index].wrapping_sub(interval.wrapping_mul(index as i64));
        let phase = rough_median(numbers.len().min(9), offset);
        let grid = Model { kind: GRID, centre: interval, phase };
        let trial = &numbers[..numbers.len().min(TRIAL_NUMBERS)];
        let walk = model(WALK, step);
        let costs = [(walk, cost::<WALK>(walk, trial)), (grid, cost::<GRID>(grid, trial))];
        costs[usize::from(costs[1].1 < costs[0].1)]
    } else if step > 0 && trial.is_sorted() {
        // The mean is the better centre unless a reset or a jump has pulled it away.
        let mean = numbers[steps].saturating_add(steps as i64 / 2) / steps as i64;
        best(&[model(WALK, step), model(WALK, mean), model(TREND, step), model(CURVE, step)])
    } else {
        let level = rough_median(numbers.len(), |index| numbers[index]);
        best(&[model(WALK, 0), model(WALK, step), model(LEVEL, level), model(SMOOTH, level)])
    };
    let class = match bits * 4 / (trial.len() - 1) {
        0 => 0,
        1..=2 => 1,
        quarters @ 3..=41 => 2 + (quarters - 3) / 4,
        quarters => (12 + (quarters - 42) / 8).min(CLASSES - 1),
    };
    (model, class)
}

pub struct SequenceWriter {
    streams: StreamWriter,
    are_times: bool,
    last_first: i64,
    scratch: Vec<i64>,
}

impl SequenceWriter {
    pub fn new(are_times: bool) -> Self {
        let streams = StreamWriter::new(ERRORS + CLASSES);
        Self { streams, are_times, last_first: 0, scratch: Vec::new() }
    }

    pub fn push(&mut self, numbers: &[i64]) {
        let streams = &mut self.streams;
        let scaled = &mut self.scratch;
        let first = numbers[0];
        if self.are_times {
            streams.push(COUNT, numbers.len() as i64);
            streams.push(FIRST, first.wrapping_sub(self.last_first));
            self.last_first = first;
        } else {
            streams.push(FIRST, first);
        }
        scaled.clear();
        scaled.extend(numbers.iter().map(|number| number.wrapping_sub(first)));
        let unit = common_unit(scaled);
        streams.push(UNIT, unit);
        match unit {
            0 => return,
            1 => {}
            _ => scaled.iter_mut().for_each(|number| *number /= unit),
        }
        let (model, mut class) = choose(scaled, self.are_times);
        let stream = &mut streams.0[ERRORS + class];
        let start = stream.len();
        with_predictor!(model.kind, append_errors(model, scaled, stream));
        if stream[start..].iter().all(|&error| error == 0) {
            stream.truncate(start);
            class = EXACT;
        }
        streams.push(MODEL, (class * PREDICTORS) as i64 + i64::from(model.kind));
        streams.push(CENTRE, model.centre);
        if model.kind == GRID {
            streams.push(PHASE, model.phase);
        }
    }

    pub fn finish(&self, out: &mut Vec<u8>) {
        self.streams.finish(out);
    }
}

#[derive(Clone, Copy, Default)]
struct Head {
    count: usize,
    first: i64,
    /// 0 if the sequence is constant.
    unit: i64,
    model: Model,
    class: usize,
    /// Where its errors begin in their stream.
    start: usize,
}

pub struct SequenceReader {
    streams: StreamReader,
    heads: Vec<Head>,
}

impl SequenceReader {
    /// Sequences of times carry their own lengths. Those of values are given theirs.
    pub fn new(block: &Bytes, cursor: &mut Cursor<'_>, counts: Option<Vec<i64>>) -> Result<Self> {
        let streams = StreamReader::new(block, cursor, ERRORS + CLASSES)?;
        let are_times = counts.is_none();
        let counts = counts.map_or_else(|| streams.all(COUNT), Ok)?;
        let firsts = streams.exactly(FIRST, counts.len())?;
        let units = streams.exactly(UNIT, counts.len())?;
        let mut models = streams.all(MODEL)?.into_iter().zip(streams.all(CENTRE)?);
        let mut phases = streams.all(PHASE)?.into_iter();
        let bad = || damaged("a bad sequence header");

        let mut heads = Vec::with_capacity(counts.len());
        let mut starts = [0; CLASSES + 1];
        let mut total = 0usize;
        let mut last_first = 0i64;
        for ((count, first), unit) in counts.into_iter().zip(firsts).zip(units) {
            total = total.saturating_add(count as usize);
            if count < 1 || total > MAX_NUMBERS {
                return Err(bad());
            }
            let first = if are_times { last_first.wrapping_add(first) } else { first };
            last_first = first;
            let mut head = Head { count: count as usize, first, unit, ..Head::default() };
            if unit != 0 {
                let (code, centre) = models.next().ok_or_else(bad)?;
                let kind = (code as usize % PREDICTORS) as u8;
                let phase = if kind == GRID { phases.next().ok_or_else(bad)? } else { 0 };
                head.model = Model { kind, centre, phase };
                head.class = code as usize / PREDICTORS;
                let start = starts.get_mut(head.class).ok_or_else(bad)?;
                head.start = *start;
                *start += head.count - 1;
            }
            heads.push(head);
        }
        Ok(Self { streams, heads })
    }

    pub fn count(&self, sequence: usize) -> Option<usize> {
        self.heads.get(sequence).map(|head| head.count)
    }

    pub fn is_zero(&self, sequence: usize) -> bool {
        matches!(self.heads[sequence], Head { first: 0, unit: 0, .. })
    }

    pub fn weight_bytes(&self) -> usize {
        self.streams.weight_bytes() + size_of_val(&self.heads[..])
    }

    /// Replaces `out` by a sequence's first numbers, of which it must have `count`, and at least 1.
    pub fn read(&self, sequence: usize, count: usize, out: &mut Vec<i64>) -> Result<()> {
        let head = &self.heads[sequence];
        out.clear();
        if head.unit == 0 {
            out.resize(count, head.first);
            return Ok(());
        }
        out.push(head.first);
        match head.class {
            EXACT => out.resize(count, 0),
            class => self.streams.append(ERRORS + class, head.start, count - 1, out)?,
        }
        with_predictor!(head.model.kind, rebuild(head, &mut out[1..]));
        Ok(())
    }
}
