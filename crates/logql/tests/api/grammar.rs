//! Lines, labels' names and queries that a seed makes up, where [`crate::generate`] picks from lists.
//!
//! A few shapes give all lines of a seed, so that storage finds templates in them, and the shapes share
//! their beginnings. A query is made from a piece of some line, so that it nearly matches many others.

use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::{Labels, re2};

use crate::support::{Line, SECOND, START};

const WORDS: &[&str] = &["exit", "status", "a", "ms", "Fed", "ok", "user", "é", "K", "\u{17f}k"];
const MARKS: &[&str] = &[
    " ", " ", " ", " ", ".", ":", "-", "_", "=", ",", "/", " (", "\n", "\"", "\\", "\t",
    "\u{fffd}", "",
];
/// Each `#` is a digit, `x` a digit of hex, and `w` a letter. Only the last of a kind varies.
const VARIABLES: &[&str] = &[
    "##",
    "0#",
    "#.#",
    "10023#",
    "0.10023#",
    "170000000#",
    "12:00:0#",
    "12:00:01.00#",
    "2027-01-1#",
    "10.0.0.#",
    "u#",
    "#w",
    "w7w",
    "4bf92f3x",
    "4bf92f3577b34da6a3ce929d0e0e473x",
    "550e8400-e29b-41d4-a716-44665544000x",
];
const NAMES: &[&str] = &[
    "a",
    "b",
    "user",
    "exit_status",
    "field_100231",
    "f100231",
    "_100231_",
    "id_4bf92f3577b34da6a3ce929d0e0e4730_x",
    "level",
    "a_extracted",
];
/// Ways to write a character's code, of which only the first two are escapes of JSON.
const ESCAPES: &[&str] = &[r"\u00#", r"\u00#", r"\u+0#", r"\u-0#", r"\U00#", r"\x#", r"\u#"];

#[derive(Clone, Copy)]
enum Part {
    Fixed(&'static str),
    Variable(&'static str),
}

type Shape = Vec<Part>;

#[derive(Clone, Copy)]
enum Format {
    Text,
    Json,
    Logfmt,
}

pub struct Grammar {
    pub rng: StdRng,
    variables: Vec<&'static str>,
    /// Each has the names and shapes of its fields, which a line of text only joins.
    kinds: Vec<(Format, Vec<(&'static str, Shape)>)>,
    streams: Vec<Labels>,
}

impl Grammar {
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        // With only a few kinds, a seed tries many combinations of them.
        let count = rng.random_range(0..4);
        let variables = VARIABLES.choose_multiple(&mut rng, count).chain([&"#"]).copied().collect();
        let mut grammar = Self { rng, variables, kinds: Vec::new(), streams: Vec::new() };
        for _ in 0..3 {
            let format = grammar.pick(&[Format::Text, Format::Text, Format::Json, Format::Logfmt]);
            let count = grammar.pick(&[1, 1, 2, 3]);
            let fields = Vec::from_iter((0..count).map(|_| (grammar.pick(NAMES), grammar.shape())));
            for _ in 0..3 {
                let mut fields = fields.clone();
                let shape = &mut fields[count - 1].1;
                shape.truncate(grammar.rng.random_range(1..=shape.len()));
                if grammar.rng.random_bool(0.7) {
                    shape.push(Part::Fixed(grammar.pick(MARKS)));
                    shape.extend(grammar.shape());
                }
                grammar.kinds.push((format, fields));
            }
        }
        for service in ["a", "a", "b", "100231"] {
            let pairs = [("service_name", service.to_owned()), grammar.label()];
            grammar.streams.push(Labels::from_sorted(pairs.into_iter().sorted()));
        }
        grammar
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).unwrap()
    }

    fn shape(&mut self) -> Shape {
        let mut shape = Vec::new();
        for _ in 0..self.rng.random_range(1..4) {
            shape.push(match self.rng.random_bool(0.55) {
                true => Part::Variable(self.variables.choose(&mut self.rng).unwrap()),
                false => Part::Fixed(self.pick(WORDS)),
            });
            shape.push(Part::Fixed(self.pick(MARKS)));
        }
        shape.pop();
        shape
    }

    fn fill(&mut self, shape: &[Part]) -> String {
        let mut text = String::new();
        for part in shape {
            match part {
                Part::Fixed(fixed) => text += fixed,
                Part::Variable(form) => text.extend(form.chars().map(|mark| match mark {
                    '#' => self.pick(&['0', '1', '1', '2']),
                    'x' => self.pick(&['0', '1', 'a']),
                    'w' => self.pick(&['a', 'm', 'K']),
                    other => other,
                })),
            }
        }
        text
    }

    fn label(&mut self) -> (&'static str, String) {
        let shape = self.shape();
        (self.pick(NAMES), self.fill(&shape))
    }

    /// As a string of JSON, in which one character may be written as a code.
    fn quoted(&mut self, text: &str) -> String {
        let mut quoted = serde_json::to_string(text).unwrap();
        let at = self.rng.random_range(0..quoted.len());
        let byte = quoted.as_bytes()[at];
        if byte.is_ascii_alphanumeric() && self.rng.random_ratio(1, 6) {
            let escape = self.pick(ESCAPES).replace('#', &format!("{byte:02x}"));
            quoted.replace_range(at..=at, &escape);
        }
        quoted
    }

    pub fn lines(&mut self, count: usize) -> Vec<Line> {
        Vec::from_iter((0..count as i64).map(|rank| self.line(START + 1 + rank * SECOND)))
    }

    fn line(&mut self, time: i64) -> Line {
        let (format, fields) = self.kinds.choose(&mut self.rng).unwrap().clone();
        let mut fields = fields.iter().map(|(name, shape)| {
            let value = self.fill(shape);
            let is_bare = matches!(shape[..], [Part::Variable(_)]) && name.len() % 2 == 0;
            let value =
                if is_bare || matches!(format, Format::Text) { value } else { self.quoted(&value) };
            match format {
                Format::Text => value,
                Format::Json => format!("{}:{value}", self.quoted(name)),
                Format::Logfmt => format!("{name}={value}"),
            }
        });
        let text = match format {
            Format::Json => format!("{{{}}}", fields.join(",")),
            Format::Text | Format::Logfmt => fields.join(" "),
        };
        let metadata = Labels::from_sorted(self.rng.random_ratio(1, 8).then(|| self.label()));
        Line { stream: self.streams.choose(&mut self.rng).unwrap().clone(), time, text, metadata }
    }

    /// Some runs of digits, runs of letters and other characters of a line, and whether they begin it.
    fn piece_of(&mut self, lines: &[Line]) -> (Vec<String>, bool) {
        let line = &lines.choose(&mut self.rng).unwrap().text;
        let class = |&(at, character): &(usize, char)| match character {
            '0'..='9' => 0,
            _ if character.is_alphabetic() => 1,
            _ => 2 + at,
        };
        let runs = line.char_indices().chunk_by(class);
        let runs = runs.into_iter().map(|(_, run)| String::from_iter(run.map(|pair| pair.1)));
        let runs = runs.collect_vec();
        let first = if self.rng.random() { 0 } else { self.rng.random_range(0..runs.len()) };
        let last = match self.rng.random_ratio(1, 3) {
            true => runs.len(),
            false => self.rng.random_range(first + 1..=runs.len().min(first + 6)),
        };
        (runs[first..last].to_vec(), first == 0)
    }

    pub fn substring(&mut self, lines: &[Line]) -> String {
        let mut text = self.piece_of(lines).0.concat();
        if self.rng.random_ratio(1, 4) {
            text.remove(0);
        }
        text
    }

    /// With `is_capturing`, it has a group named `a`, and may have one named `b`.
    pub fn expression(&mut self, lines: &[Line], is_capturing: bool) -> String {
        let (runs, begins_line) = self.piece_of(lines);
        let [a, b] = [(); 2].map(|()| self.rng.random_range(0..runs.len()));
        let a = if self.rng.random() { runs.len() - 1 } else { a };
        let mut text = String::from(self.pick(&["", "", "", "", "(?i)", "(?s)", "(?m)", "(?U)"]));
        text += match begins_line && self.rng.random_ratio(2, 3) {
            true => "^",
            false => self.pick(&["", "", "", r"\b", r"\B", "^", "^.*"]),
        };
        // The first of each run's classes matches exactly as many characters as the run has.
        let is_exact = self.rng.random();
        for (at, run) in runs.iter().enumerate() {
            let is_captured = is_capturing && (at == a || at == b);
            let classes: &[&str] = match run.as_bytes()[0] {
                b'0'..=b'9' => {
                    &[r"\d{#}", r"\d{#}", r"\d", r"\d+", r"\d{1,#}", r"\w+", "[0-1]*", ".{#}"]
                }
                b'a'..=b'z' | b'A'..=b'Z' => {
                    &["[A-Za-z]{#}", "[a-z]+", r"\pL{#}", r"\w", r"\S+", "[^ ]*", ".*?", "(?:@|ok)"]
                }
                _ => &["[@]", ".", r"\W", r"\s*", "(?:@)?", r"\b@", r"@\b"],
            };
            let is_general = self.rng.random_bool(if is_captured { 0.8 } else { 0.25 });
            let form = if is_general { self.pick(classes) } else { "@" };
            let form = if is_exact && is_general { classes[0] } else { form };
            let part = form.replace('#', &run.len().to_string()).replace('@', &re2::quote(run));
            text += &match is_captured {
                true => format!("(?P<{}>{part})", if at == a { "a" } else { "b" }),
                false => part,
            };
        }
        text + self.pick(&["", "", "$", "$", r"\b", r"\b", r"\B", ".*", r"\z", r"(?:\s|$)", r"\d*"])
    }

    /// With `is_capturing`, it may have the captures `a` and `b`.
    pub fn pattern(&mut self, lines: &[Line], is_capturing: bool) -> String {
        let (runs, begins_line) = self.piece_of(lines);
        let mut names = if is_capturing { vec!["<b>", "<a>"] } else { Vec::new() };
        let mut text = String::from(if begins_line { "" } else { "<_>" });
        for run in runs {
            if text.ends_with('>') || self.rng.random_bool(0.6) {
                text += &run;
            } else {
                text += names.pop_if(|_| self.rng.random_bool(0.7)).unwrap_or("<_>");
            }
        }
        if !text.ends_with('>') && self.rng.random() {
            text += names.pop().unwrap_or("<_>");
        }
        text
    }

    /// With `takes_patterns`, it may be `|>` or `!>`.
    pub fn line_filter(&mut self, lines: &[Line], takes_patterns: bool) -> String {
        let kind = self.rng.random_range(0..if takes_patterns { 5 } else { 4 });
        let operands = (0..self.pick(&[1, 1, 1, 2])).map(|_| {
            literal(&match kind {
                0 => self.substring(lines),
                1..4 => self.expression(lines, false),
                _ => self.pattern(lines, false),
            })
        });
        let operands = operands.collect_vec().join(" or ");
        format!("{}{} {operands}", self.pick(&["|", "|", "!"]), ["=", "~", "~", "~", ">"][kind])
    }

    pub fn parser(&mut self, lines: &[Line]) -> String {
        match self.rng.random_range(0..7) {
            0 | 1 => "| json".into(),
            2 => "| logfmt".into(),
            3 => format!("| {} a={}", self.pick(&["json", "logfmt"]), literal(self.pick(NAMES))),
            _ => self.positional_parser(lines),
        }
    }

    pub fn positional_parser(&mut self, lines: &[Line]) -> String {
        match self.rng.random_ratio(1, 4) {
            true => format!("| pattern {}", literal(&self.pattern(lines, true))),
            false => format!("| regexp {}", literal(&self.expression(lines, true))),
        }
    }

    pub fn label_filter(&mut self, name: &str, value: &str) -> String {
        match self.pick(&["=", "=", "=", "=", "!=", "=~"]) {
            "=~" => format!("| {name}=~{}", literal(&format!("(?i){}|", re2::quote(value)))),
            op => format!("| {name}{op}{}", literal(value)),
        }
    }
}

/// LogQL reads what JSON writes.
fn literal(text: &str) -> String {
    serde_json::to_string(text).unwrap()
}
