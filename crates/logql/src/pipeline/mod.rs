//! A log pipeline, compiled and planned: cheap tests first, and no label that nobody reads.

mod extract;
mod ip;
mod json;
mod label_filter;
mod line_filter;
mod logfmt;
pub mod outline;
mod pattern;
mod prefilter;
mod reach;
mod step;

use itertools::Itertools;
use treering_core::{Error, Result};
use treering_logs::{Parsers, Prefilter};
use treering_template::{record, scanner, work};

use self::line_filter::LineTest;
pub use self::{
    extract::Wanted,
    json::keys_of,
    record::{ERROR, ERROR_DETAILS, Origin, Record, StreamLabels},
    step::Step,
};
use crate::{convert::Unit, syntax::Stage};

/// A task looks whether it should give way, and so can be cancelled, after this many lines.
const LINES_PER_TURN: usize = 8;
/// Stages that may make more comparisons than this for each byte can take seconds for a line.
const MAX_UNTIMED_WIDTH: usize = 1024;
/// Storage makes each of its searches for a whole block at once, and holds all their results.
const MAX_STORAGE_SEARCHES: usize = 256;

#[derive(Clone, Debug)]
pub struct Pipeline {
    /// The part that storage runs. The rest is right only for lines that passed it.
    prefilter: Prefilter,
    /// Tests of the stored line, which run before a record is even made.
    line_tests: Vec<LineTest>,
    steps: Vec<Step>,
    wanted: Wanted,
    /// The labels that are wanted for anything but `unwrap`.
    wanted_as_text: Wanted,
    /// Whether one line may take long.
    is_timed: bool,
    /// Whether any stage is a line filter that some line may fail.
    filters_line: bool,
}

/// See [`treering_logs::Unit::abridge`].
pub struct FieldsRead {
    pub names: Vec<String>,
    pub parsers: Parsers,
    /// The names of the unwrapped label, if it is read only as a number. They are then not in `names`.
    pub measured: Option<Vec<String>>,
}

impl Pipeline {
    /// `output` names the labels that the caller will read of each line that passes.
    pub fn new(stages: &[Stage], output: Wanted) -> Result<Self> {
        let mut prefilters = Vec::new();
        let mut line_tests = Vec::new();
        let mut steps = Vec::new();
        let mut line_is_stored = true;
        let mut room = MAX_STORAGE_SEARCHES;
        let mut give_to_storage = |test: Prefilter| {
            let left = room.checked_sub(prefilter::searches(&test));
            prefilters.extend(left.map(|_| test));
            left.map(|left| room = left).is_some()
        };
        let all: Vec<_> = stages.iter().map(Step::new).try_collect().map_err(Error::Invalid)?;
        let is_wide = all.iter().map(Step::width).sum::<usize>() > MAX_UNTIMED_WIDTH;
        let filters_line =
            all.iter().any(|step| matches!(step, Step::Line(test) if !test.is_trivial()));
        for step in all {
            match step {
                Step::Line(test) if test.is_trivial() => {}
                Step::Line(test) if line_is_stored => {
                    let (prefilter, exact) = test.prefilter();
                    match give_to_storage(prefilter) && exact {
                        true => {}
                        false if is_wide => steps.push(Step::Line(test)),
                        false => line_tests.push(test),
                    }
                }
                step => {
                    line_is_stored &= !step.changes_line();
                    steps.push(step);
                }
            }
        }
        give_to_storage(prefilter::for_labels(&steps));
        let others = steps.iter().filter(|step| !matches!(step, Step::Unwrap(..)));
        let wanted_as_text = wanted(others, output.clone());
        let wanted = wanted(steps.iter(), output);
        if wanted == Wanted::Only(Vec::new()) {
            steps.retain(|step| !step.only_extracts());
        }
        let is_timed = is_wide || steps.iter().any(|step| !step.templates().is_empty());
        Ok(Self {
            prefilter: prefilter::all_of(prefilters),
            line_tests,
            steps,
            wanted,
            wanted_as_text,
            is_timed,
            filters_line,
        })
    }

    /// Whether a task should give way after its line number `count`.
    #[inline]
    pub fn ends_turn(&self, count: usize) -> bool {
        self.is_timed || count.is_multiple_of(LINES_PER_TURN)
    }

    pub fn prefilter(&self) -> Prefilter {
        self.prefilter.clone()
    }

    #[inline]
    pub fn admits(&self, line: &str) -> bool {
        self.line_tests.iter().all(|test| test.passes(line))
    }

    /// Runs the stages on a line that [`Self::admits`] let in, and tells whether it passes.
    #[inline]
    pub fn run<'a>(&'a self, record: &mut Record<'a>) -> Result<bool> {
        for step in &self.steps {
            if self.is_timed {
                record.work.check_time()?;
            }
            if !step.apply(record, &self.wanted)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn wanted(&self) -> &Wanted {
        &self.wanted
    }

    /// Whether every line that passes the prefilter passes the rest.
    pub fn keeps_every_line(&self) -> bool {
        let drops =
            |step: &Step| matches!(step, Step::Line(_) | Step::Filter(_) | Step::Unwrap(..));
        !self.tests_line() && !self.steps.iter().any(drops)
    }

    /// All that it takes from a line, if storage can follow each of its parsers.
    pub fn fields_read(&self) -> Option<FieldsRead> {
        let mut parsers = Parsers::default();
        for step in &self.steps {
            match step {
                // Lines of one template have one outline.
                Step::Json | Step::Outline(_) => parsers.reads_keys = true,
                Step::Logfmt(parser) if !parser.strict && parser.fields.is_empty() => {
                    parsers.reads_keys = true
                }
                Step::Pattern(pattern) => parsers.positional.push(pattern.reach(&self.wanted)),
                Step::Regexp(regex) if !self.is_timed => {
                    parsers.positional.push(reach::of_expression(regex)?)
                }
                _ if step.uses_line() => return None,
                _ => {}
            }
        }
        // A capture may end within a number, so that number's digits say nothing of its value.
        let (wanted, measured) = if parsers.positional.is_empty() {
            (&self.wanted_as_text, self.unwrapped())
        } else {
            (&self.wanted, None)
        };
        let names = wanted.metadata(|_| false).filter(|_| !self.tests_line())?;
        Some(FieldsRead { names, parsers, measured })
    }

    /// The names from which the unwrapped label can come.
    fn unwrapped(&self) -> Option<Vec<String>> {
        self.steps.iter().find_map(|step| match step {
            Step::Unwrap(label, _) => Wanted::Only(vec![label.clone()]).metadata(|_| false),
            _ => None,
        })
    }

    pub fn unwraps(&self, unit: Unit) -> bool {
        self.steps
            .iter()
            .any(|step| matches!(step, Step::Unwrap(_, unwrapped) if *unwrapped == unit))
    }

    /// Whether any stage follows `unwrap`, and so may drop the lines on which that fails.
    pub fn tests_failures(&self) -> bool {
        !matches!(self.steps.last(), Some(Step::Unwrap(..)))
    }

    /// Whether a filter on `__error__` selects the lines with this kind of failure.
    pub fn asks_for_failure(&self, kind: &str) -> bool {
        self.steps
            .iter()
            .any(|step| matches!(step, Step::Filter(test) if test.asks_for_failure(kind)))
    }

    /// Whether anything, in storage or here, looks at a line's text.
    pub fn reads_line(&self) -> bool {
        self.filters_line || self.steps_use_line()
    }

    pub fn tests_line(&self) -> bool {
        !self.line_tests.is_empty()
    }

    /// Whether [`Self::run`] involves a line's text or time, and not its labels alone.
    pub fn steps_use_line(&self) -> bool {
        self.steps.iter().any(Step::uses_line)
    }
}

fn wanted<'a>(mut steps: impl Iterator<Item = &'a Step>, output: Wanted) -> Wanted {
    let Wanted::Only(output) = output else { return Wanted::All };
    let mut names: Vec<&str> = output.iter().map(String::as_str).collect();
    if steps.any(|step| step.labels_read(&mut names).is_none()) {
        return Wanted::All;
    }
    Wanted::Only(names.into_iter().unique().map(str::to_owned).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::syntax::parse_selector;

    #[test]
    fn storage_is_given_few_of_very_many_filters() {
        for filter in [" != `N`", " or `N`", " | logfmt | a=`N`"] {
            let filters = (0..3000).map(|n| filter.replace('N', &n.to_string())).join("");
            let query = parse_selector(&format!("{{}} |= `a`{filters}"), &Default::default());
            let pipeline = Pipeline::new(&query.unwrap().stages, Wanted::All).unwrap();
            let searches = format!("{:?}", pipeline.prefilter()).matches("Contains").count();
            assert!(searches <= 256, "{filter}: {searches}");
        }
    }
}
