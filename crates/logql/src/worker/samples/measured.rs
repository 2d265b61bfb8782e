//! Unwraps the rows of an abridged block, which has one line for each kind and one number for each row.
//!
//! Nothing but `unwrap` reads that number, so rows of a kind pass or fail together, in one group. The
//! pipeline runs on a kind's rows until it has shown that their value is the number itself.

use foldhash::HashMap;
use treering_core::Result;
use treering_logs::{Block, Run};

use super::{Plan, Scratch, Settled, Streams};
use crate::{convert::Unit, pipeline::Record, worker::counter::Counter};

#[derive(Clone, Copy, Default, PartialEq)]
enum Outcome {
    #[default]
    Unknown,
    Dropped,
    Constant(f64),
    /// One row's value was its number, which was this. That may be chance, where another field is read.
    Once(f64),
    Number,
}

#[derive(Default)]
struct Known {
    /// The [`Settled::Open`] number of the streams for which the rest holds.
    likeness: usize,
    outcome: Outcome,
    group: String,
    /// The group's position among the partial results.
    position: Option<usize>,
}

/// What is known of each kind of line. A service's blocks have mostly the same kinds.
#[derive(Default)]
pub(super) struct Outcomes {
    known: Vec<Known>,
    /// Places in `known`: by text, and by the kinds of the present block.
    places: HashMap<Vec<u8>, u32>,
    of_kind: Vec<Option<u32>>,
    text: Vec<u8>,
    text_bytes: usize,
}

impl Outcomes {
    const MAX_TEXT_BYTES: usize = 1 << 20;

    pub fn begin(&mut self, block: &Block) {
        if self.text_bytes > Self::MAX_TEXT_BYTES {
            *self = Self::default();
        }
        self.of_kind = vec![None; if block.is_abridged() { block.kind_count() } else { 0 }];
    }

    #[inline]
    fn of(&mut self, block: &Block, row: usize) -> &mut Known {
        let kind = block.kinds()[row] as usize;
        let place = *self.of_kind[kind].get_or_insert_with(|| {
            self.text.clear();
            block.measures().put_likeness(block.line(row), kind, &mut self.text);
            self.text.extend_from_slice(block.metadata(row).packed().as_bytes());
            self.places.get(&self.text).copied().unwrap_or_else(|| {
                self.text_bytes += self.text.len();
                self.places.insert(self.text.clone(), self.known.len() as u32);
                self.known.push(Known::default());
                self.known.len() as u32 - 1
            })
        });
        &mut self.known[place as usize]
    }
}

impl Plan {
    pub(super) async fn measure_run(
        &self,
        (streams, block, run): (&Streams, &Block, &Run),
        counter: &Counter,
        scratch: &mut Scratch,
    ) -> Result<()> {
        let Settled::Open(likeness) = streams.settled[run.stream] else { return Ok(()) };
        let reads_numbers = self.pipeline.unwraps(Unit::Number);
        let mut stream = Vec::new();
        let measures = block.measures();
        let mut slot = 0;
        for row in run.rows.clone() {
            let time = block.times()[row];
            let kind = block.kinds()[row] as usize;
            slot = counter.slot_of(time, slot);
            let Some(pane) = counter.slot(slot).0 else { continue };
            let known = scratch.outcomes.of(block, row);
            let number = measures.get(kind, row);
            if std::mem::replace(&mut known.likeness, likeness) != likeness {
                known.outcome = Outcome::Unknown;
            }
            let mut has_run = false;
            let value = match (known.outcome, number) {
                (Outcome::Dropped, _) => None,
                (Outcome::Constant(value), _) | (Outcome::Number, Some(value)) => Some(value),
                _ => {
                    if stream.is_empty() {
                        stream.extend(streams.labels[run.stream].iter());
                    }
                    scratch.arena.reset();
                    let value = {
                        let line = measures.put_in(block.line(row), kind, row);
                        let mut record = Record::new(&scratch.arena, &stream, time, &line);
                        record.add_metadata(block.metadata(row));
                        self.sample(record, &mut known.group)?
                    };
                    known.outcome = match (value, known.outcome) {
                        (Some(value), _) if !measures.vary_in(kind) => Outcome::Constant(value),
                        // Only some of its numbers may fail to be read, which a filter then drops.
                        (None, _) if !measures.vary_in(kind) || !self.pipeline.tests_failures() => {
                            Outcome::Dropped
                        }
                        (Some(amount), before)
                            if reads_numbers && value == number && amount > 0.0 =>
                        {
                            match before {
                                Outcome::Once(other) if other != amount => Outcome::Number,
                                _ => Outcome::Once(amount),
                            }
                        }
                        (_, before) => before,
                    };
                    has_run = true;
                    known.position = None;
                    value
                }
            };
            if let Some(value) = value {
                self.add_value(
                    (&known.group, &mut known.position),
                    (pane, time, value),
                    &mut scratch.partials,
                );
                scratch.fit(&self.query)?;
            }
            if has_run {
                scratch.take_turn(&self.pipeline).await;
            }
        }
        Ok(())
    }
}
