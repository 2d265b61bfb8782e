//! Tests on an entry's text, answered from the cheapest thing that can: a block's filters, its
//! templates, or the text itself.

use serde::{Deserialize, Serialize};
use treering_columns::{Needle, Probe, Verdict};
use treering_core::LabelsRef;

use crate::entry::{END, put_label};

/// A test on entries. It is applied exactly: a scan returns the entries that pass, and no others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Prefilter {
    #[default]
    All,
    /// The line contains this text.
    Contains(String),
    /// The line contains this text, with its ASCII letters in either case.
    ContainsAnyCase(String),
    /// The entry's metadata or its stream has this label, with this value.
    Label {
        name: String,
        value: String,
    },
    Not(Box<Prefilter>),
    And(Vec<Prefilter>),
    Or(Vec<Prefilter>),
}

/// A prefilter as substring searches in entries' texts.
pub(crate) struct Test {
    root: Node,
    pub leaves: Vec<Leaf>,
}

pub(crate) struct Leaf {
    pub needle: Needle,
    /// Absent if case is ignored, and under a negation, where a filter's "no" rules nothing out.
    pub probe: Option<Probe>,
    label: Option<(String, String)>,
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
            Prefilter::Contains(text) => (text.clone().into_bytes(), Some(END), None),
            Prefilter::ContainsAnyCase(text) => {
                let needle = Needle::any_case(text.as_bytes(), Some(END));
                leaves.push(Leaf { needle, probe: None, label: None });
                return Self::Leaf(leaves.len() - 1);
            }
            Prefilter::Label { name, value } => {
                let mut text = vec![END];
                put_label(name.as_bytes(), value.as_bytes(), &mut text);
                (text, None, Some((name.clone(), value.clone())))
            }
        };
        let probe = (!negated).then(|| Probe::new(&text));
        leaves.push(Leaf { needle: Needle::new(&text, stop), probe, label });
        Self::Leaf(leaves.len() - 1)
    }

    fn verdict(&self, leaf: &impl Fn(usize) -> Verdict) -> Verdict {
        let fold = |nodes: &[Self], decisive: Verdict| {
            let mut verdict = !decisive;
            for node in nodes {
                match node.verdict(leaf) {
                    Verdict::Maybe => verdict = Verdict::Maybe,
                    own if own == decisive => return decisive,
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

    #[inline]
    pub fn verdict_from_filters(&self, admitted: &[bool]) -> Verdict {
        self.verdict(|leaf| Verdict::from(admitted[leaf]).min(Verdict::Maybe))
    }

    #[inline]
    pub fn passes(&self, text: &[u8]) -> bool {
        self.verdict(|index| self.test.leaves[index].needle.is_in(text).into()) == Verdict::Yes
    }
}
