//! Tests on an entry's text, answered from the cheapest thing that can: a block's filters, its
//! templates, or the text itself.

use std::ops::Range;

use regex::bytes::Regex;
use serde::{Deserialize, Serialize};
use treering_columns::{Case, Needle, Probe, SoughtNumber, Verdict, long_id_keys, numbers_in};
use treering_core::{LabelsRef, Result};

use crate::{
    entry::{END, line_of, put_label},
    index::BlockEntry,
    levels,
    origin::OBSERVED,
    rows::Rows,
};

const ESCAPE: &[u8] = br"\u00";

/// A test on entries. It is applied exactly: a scan returns the entries that pass, and no others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Prefilter {
    #[default]
    All,
    /// The line contains this text.
    Contains(String),
    /// The line contains this text, with its ASCII letters in either case.
    ContainsAnyCase(String),
    /// The line spells one of this text's ASCII characters as `\u00XX`.
    EscapeOf(String),
    /// The entry's metadata or its stream has this label, with this value.
    Label {
        name: String,
        value: String,
    },
    Not(Box<Prefilter>),
    And(Vec<Prefilter>),
    Or(Vec<Prefilter>),
    /// The line matches `pattern`, which has no anchors. If it does, then also within so many `bytes`
    /// before and after some place where it has `text`.
    Matches {
        pattern: String,
        text: String,
        bytes: [usize; 2],
    },
    /// The line has these six or more digits, with no ASCII letter or digit beside them.
    Number {
        digits: String,
        /// Whether a decimal point may come just before the digits.
        may_follow_point: bool,
    },
}

/// A prefilter as substring searches in entries' texts.
pub(crate) struct Test {
    root: Node,
    pub leaves: Vec<Leaf>,
}

pub(crate) struct Leaf {
    needle: Needle,
    /// For filters that keep case, and for those that fold it. Absent under a negation, where a
    /// filter's "no" rules nothing out, and for a label in which copies of an entry can differ.
    pub probes: [Option<Probe>; 2],
    /// The key of a long id that the needle has.
    pub long_id: Option<u32>,
    /// A number that every entry has which passes.
    pub number: Option<SoughtNumber>,
    /// The digits of a [`Prefilter::Number`], and whether they may follow a point.
    whole_number: Option<(String, bool)>,
    label: Option<(String, String)>,
    /// The characters of a [`Prefilter::EscapeOf`], as bits.
    escapes: Option<u128>,
    pattern: Option<(Regex, [usize; 2])>,
}

impl Leaf {
    pub fn may_be_in(&self, block: &BlockEntry) -> bool {
        self.escapes.is_none_or(|escapes| escapes & block.escapes != 0)
    }

    /// Like a filter's answer, for the entries whose `texts` lie end to end.
    pub fn admits_text(&self, texts: &[u8]) -> bool {
        self.probes.iter().all(Option::is_none) || self.needle.may_be_in(texts)
    }

    /// The slot and value that it tests, if the column of levels can answer it.
    pub fn level(&self) -> Option<(usize, &str)> {
        let (name, value) = self.label.as_ref().filter(|(_, value)| !value.is_empty())?;
        Some((levels::slot_of(name)?, value))
    }

    /// What can be said of each row without putting its text together.
    pub fn search(&self, block: &BlockEntry, rows: &Rows) -> Result<Vec<Verdict>> {
        if let Some(((slot, value), levels)) = self.level().zip(rows.levels.as_ref()) {
            let kinds =
                levels.values.iter().map(|values| (values[slot] == value.as_bytes()).into());
            let kinds: Vec<Verdict> = kinds.collect();
            return Ok(levels.kinds.iter().map(|&kind| kinds[kind as usize]).collect());
        } else if !self.may_be_in(block) {
            return Ok(vec![Verdict::No; rows.len()]);
        } else if let Some((regex, bytes)) = &self.pattern {
            return rows.text()?.search_near((&self.needle, *bytes), &rows.times.nanos, |text| {
                regex.is_match(text)
            });
        }
        let mut verdicts = rows.text()?.search(&self.needle, &rows.times.nanos)?;
        if self.escapes.is_some() || self.whole_number.is_some() {
            verdicts.iter_mut().for_each(|verdict| *verdict = Verdict::Maybe.min(*verdict));
        }
        Ok(verdicts)
    }

    #[inline]
    fn is_in(&self, text: &[u8]) -> bool {
        match self.escapes {
            None if let Some((regex, _)) = &self.pattern => regex.is_match(line_of(text)),
            None if let Some((digits, may_follow_point)) = &self.whole_number => {
                let line = line_of(text);
                let is_sought = |number: Range<usize>| {
                    (*may_follow_point || !line[..number.start].ends_with(b"."))
                        && line[number] == *digits.as_bytes()
                };
                self.needle.is_in(text) && numbers_in(line).into_iter().any(is_sought)
            }
            None => self.needle.is_in(text),
            Some(escapes) => escapes & escapes_in(line_of(text)) != 0,
        }
    }
}

/// A bit for each ASCII character that `text` spells as `\u00XX`.
pub(crate) fn escapes_in(text: &[u8]) -> u128 {
    let codes = memchr::memmem::find_iter(text, ESCAPE).filter_map(|at| {
        let digits = str::from_utf8(text[at + ESCAPE.len()..].get(..2)?).ok()?;
        u8::from_str_radix(digits, 16).ok().filter(u8::is_ascii)
    });
    codes.fold(0, |bits, code| bits | 1 << code)
}

enum Node {
    Leaf(usize),
    Not(Box<Node>),
    And(Vec<Node>),
    Or(Vec<Node>),
}

impl Node {
    fn new(prefilter: &Prefilter, negated: bool, leaves: &mut Vec<Leaf>) -> Self {
        let mut each =
            |all: &[Prefilter]| all.iter().map(|p| Self::new(p, negated, leaves)).collect();
        let (text, stop, label) = match prefilter {
            Prefilter::All => return Self::And(Vec::new()),
            Prefilter::And(all) => return Self::And(each(all)),
            Prefilter::Or(any) => return Self::Or(each(any)),
            Prefilter::Not(inner) => {
                return Self::Not(Box::new(Self::new(inner, !negated, leaves)));
            }
            Prefilter::Contains(text)
            | Prefilter::Matches { text, .. }
            | Prefilter::Number { digits: text, .. } => {
                (text.clone().into_bytes(), Some(END), None)
            }
            Prefilter::ContainsAnyCase(text) => {
                let needle = Needle::any_case(text.as_bytes(), Some(END));
                let probes = [None, (!negated).then(|| Probe::new(text.as_bytes(), Case::Any))];
                let long_id = long_id_keys(text.as_bytes()).pop();
                leaves.push(Leaf {
                    needle,
                    probes,
                    long_id,
                    number: SoughtNumber::inside(text.as_bytes()),
                    whole_number: None,
                    label: None,
                    escapes: None,
                    pattern: None,
                });
                return Self::Leaf(leaves.len() - 1);
            }
            Prefilter::EscapeOf(text) => {
                let bits = text.bytes().filter(u8::is_ascii).fold(0, |bits, code| bits | 1 << code);
                let needle = Needle::new(ESCAPE, Some(END));
                leaves.push(Leaf {
                    needle,
                    probes: [None, None],
                    long_id: None,
                    number: None,
                    whole_number: None,
                    label: None,
                    escapes: Some(bits),
                    pattern: None,
                });
                return Self::Leaf(leaves.len() - 1);
            }
            Prefilter::Label { name, value } => {
                let mut text = vec![END];
                put_label(name.as_bytes(), value.as_bytes(), &mut text);
                (text, None, Some((name.clone(), value.clone())))
            }
        };
        // Skipping the block with an entry's first copy would let a later copy pass for the entry. Of
        // the labels outside its identity, the level follows from that identity, and this one does not.
        let may_skip_blocks = label.as_ref().is_none_or(|(name, _)| name != OBSERVED);
        let probes = [Case::Kept, Case::Folded]
            .map(|case| (may_skip_blocks && !negated).then(|| Probe::new(&text, case)));
        let long_id = long_id_keys(&text).pop().filter(|_| may_skip_blocks);
        let whole_number = match prefilter {
            Prefilter::Number { digits, may_follow_point } => {
                Some((digits.clone(), *may_follow_point))
            }
            _ => None,
        };
        let number = match prefilter {
            Prefilter::Number { may_follow_point, .. } => {
                SoughtNumber::new(&text, *may_follow_point)
            }
            // Of a stream's label, the index has only the numbers in the value.
            Prefilter::Label { name, .. } => {
                SoughtNumber::inside(&text[1 + name.len()..]).filter(|_| may_skip_blocks)
            }
            _ => SoughtNumber::inside(&text),
        };
        leaves.push(Leaf {
            needle: Needle::new(&text, stop),
            probes,
            long_id,
            number,
            whole_number,
            label,
            escapes: None,
            pattern: match prefilter {
                Prefilter::Matches { pattern, bytes, .. } => {
                    Regex::new(pattern).ok().zip(Some(*bytes))
                }
                _ => None,
            },
        });
        Self::Leaf(leaves.len() - 1)
    }

    fn verdict(&self, leaf: &impl Fn(usize) -> Verdict) -> Verdict {
        let fold = |nodes: &[Self], decisive: Verdict| {
            let mut verdict = !decisive;
            for node in nodes {
                match node.verdict(leaf) {
                    Verdict::Maybe => verdict = Verdict::Maybe,
                    found if found == decisive => return decisive,
                    _ => {}
                }
            }
            verdict
        };
        match self {
            Self::Leaf(index) => leaf(*index),
            Self::Not(inner) => !inner.verdict(leaf),
            Self::And(all) => fold(all, Verdict::No),
            Self::Or(any) => fold(any, Verdict::Yes),
        }
    }
}

impl Test {
    pub fn new(prefilter: &Prefilter) -> Self {
        let mut leaves = Vec::new();
        Self { root: Node::new(prefilter, false, &mut leaves), leaves }
    }

    /// Whether filters that admit only these leaves rule out the entries of every stream.
    pub fn rules_out_all(&self, admitted: &[bool]) -> bool {
        let may_hold = |leaf: usize| admitted[leaf] || self.leaves[leaf].label.is_some();
        self.root.verdict(&|leaf| Verdict::from(may_hold(leaf)).min(Verdict::Maybe)) == Verdict::No
    }

    /// Whether no entry passes in files with these escapes, whose texts and streams have only these ids.
    pub fn rules_out_files(&self, escapes: u128, has_id: impl Fn(u32) -> bool) -> bool {
        self.rules_out(escapes, |leaf| leaf.long_id.is_none_or(&has_id))
    }

    /// Whether no entry passes in a block with these escapes, whose texts and streams have only these numbers.
    pub fn rules_out_block(
        &self,
        escapes: u128,
        has_number: impl Fn(SoughtNumber) -> bool,
    ) -> bool {
        self.rules_out(escapes, |leaf| leaf.number.is_none_or(&has_number))
    }

    fn rules_out(&self, escapes: u128, is_indexed: impl Fn(&Leaf) -> bool) -> bool {
        let may_hold = |leaf: &Leaf| {
            is_indexed(leaf) && leaf.escapes.is_none_or(|sought| sought & escapes != 0)
        };
        self.root.verdict(&|leaf| Verdict::from(may_hold(&self.leaves[leaf])).min(Verdict::Maybe))
            == Verdict::No
    }

    pub fn tests_only_labels(&self) -> bool {
        // A filter such as `!= ""` has no leaf, and passes no line.
        self.leaves.iter().all(|leaf| leaf.label.is_some())
            && self.root.verdict(&|_| Verdict::Maybe) != Verdict::No
    }

    pub fn for_stream(&self, labels: &LabelsRef<'_>) -> StreamTest<'_> {
        let has = |leaf: &Leaf| {
            leaf.label.as_ref().is_some_and(|(name, value)| labels.get(name) == Some(value))
        };
        let settled = (0..self.leaves.len()).filter(|&index| has(&self.leaves[index])).collect();
        StreamTest { test: self, settled }
    }
}

/// A test on the entries of one stream.
pub(crate) struct StreamTest<'a> {
    test: &'a Test,
    /// The leaves that the stream's own labels satisfy.
    settled: Vec<usize>,
}

impl StreamTest<'_> {
    /// Combines what is known of each leaf's needle.
    #[inline]
    pub fn verdict(&self, needle: impl Fn(usize) -> Verdict) -> Verdict {
        let leaf = |index| if self.settled.contains(&index) { Verdict::Yes } else { needle(index) };
        self.test.root.verdict(&leaf)
    }

    /// The verdicts on some rows, given each leaf's on all.
    pub fn verdicts(&self, leaves: &[Vec<Verdict>], rows: Range<usize>) -> Vec<Verdict> {
        self.verdicts_of(&self.test.root, leaves, rows)
    }

    fn verdicts_of(
        &self,
        node: &Node,
        leaves: &[Vec<Verdict>],
        rows: Range<usize>,
    ) -> Vec<Verdict> {
        let (nodes, neutral) = match node {
            Node::Leaf(leaf) if self.settled.contains(leaf) => {
                return vec![Verdict::Yes; rows.len()];
            }
            Node::Leaf(leaf) => return leaves[*leaf][rows].to_vec(),
            Node::Not(inner) => {
                return self
                    .verdicts_of(inner, leaves, rows)
                    .into_iter()
                    .map(|verdict| !verdict)
                    .collect();
            }
            Node::And(all) => (all, Verdict::Yes),
            Node::Or(any) => (any, Verdict::No),
        };
        let mut all = vec![neutral; rows.len()];
        for node in nodes {
            for (all, verdict) in all.iter_mut().zip(self.verdicts_of(node, leaves, rows.clone())) {
                *all = if neutral == Verdict::Yes { verdict.min(*all) } else { verdict.max(*all) };
            }
        }
        all
    }

    #[inline]
    pub fn verdict_from_filters(&self, admitted: &[bool]) -> Verdict {
        self.verdict(|leaf| Verdict::from(admitted[leaf]).min(Verdict::Maybe))
    }

    #[inline]
    pub fn passes(&self, text: &[u8]) -> bool {
        self.verdict(|index| self.test.leaves[index].is_in(text).into()) == Verdict::Yes
    }
}
