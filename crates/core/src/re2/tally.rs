//! The limits on all the patterns of one request, which bound the time and memory to compile them.

use super::{MAX_COSTLY_PATTERNS, MAX_WIDE_CLASSES, Translator, is_costly};

const MAX_PATTERNS: usize = 1024;

#[derive(Debug)]
pub struct Tally {
    max_patterns: usize,
    patterns: usize,
    costly_patterns: usize,
    wide_classes: usize,
}

impl Default for Tally {
    fn default() -> Self {
        Self::up_to(MAX_PATTERNS)
    }
}

impl Tally {
    pub fn up_to(max_patterns: usize) -> Self {
        Self { max_patterns, patterns: 0, costly_patterns: 0, wide_classes: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.patterns == 0
    }

    /// Counts a pattern, and says which limit it passes.
    pub fn add(&mut self, pattern: &str) -> Result<(), String> {
        self.patterns += 1;
        self.costly_patterns += usize::from(is_costly(pattern));
        // A faulty pattern is refused when it is compiled.
        self.wide_classes += Translator::run(pattern).map_or(0, |done| done.wide_classes);
        let costly = "regular expressions with counted repeats or Unicode classes";
        let limits = [
            (self.costly_patterns, MAX_COSTLY_PATTERNS, costly),
            (self.patterns, self.max_patterns, "regular expressions"),
            (self.wide_classes, MAX_WIDE_CLASSES, "Unicode classes in its regular expressions"),
        ];
        match limits.into_iter().find(|(count, most, _)| count > most) {
            Some((_, most, what)) => Err(format!("the query has more than {most} {what}")),
            None => Ok(()),
        }
    }
}
