//! Compiled patterns, and the memory that searches with them take.
//!
//! A search builds its automaton as it goes, up to a few MiB for each pattern and thread. That
//! memory is the thread's here, and has one bound however many patterns and queries there are.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    sync::{
        Arc, LazyLock, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use quick_cache::Weighter;
use regex_automata::{
    Input, hybrid, meta,
    nfa::thompson::{self, WhichCaptures},
    util::{captures::Captures, iter::Searcher},
};
use regex_syntax::hir::{Hir, HirKind, literal::Extractor};

use super::{MAX_PREFIXES, invalid, translate};
use crate::Result;

/// What a compiled pattern may take: enough for `.{1000}`, and for a list of any length.
const BASE_SIZE_BYTES: usize = 2 << 20;
const SIZE_BYTES_PER_BYTE: usize = 256;
/// No query is longer, but a template can compute a pattern.
const MAX_PATTERN_BYTES: usize = 1 << 20;
/// A search keeps each group's place for each state, so about this product of the two.
const MAX_GROUPS_TIMES_BYTES: usize = 64 << 20;
const KEPT_BYTES: u64 = 32 << 20;
const THREAD_SCRATCH_BYTES: usize = 8 << 20;
/// What a pattern and its scratch each take beyond what they report.
const OVERHEAD_BYTES: usize = 4096;
/// At most about a tenth of a second.
const COMPARISONS_PER_CHECK: usize = 1 << 24;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Form {
    Anywhere,
    Whole,
    WholeWithoutGroups,
}

#[derive(Clone, Debug)]
pub struct Regex(Arc<Compiled>);

#[derive(Debug)]
struct Compiled {
    id: u64,
    translated: String,
    engine: meta::Regex,
    width: usize,
    /// For the few searches that go a byte at a time.
    stepper: OnceLock<Option<Box<hybrid::dfa::DFA>>>,
    prefixes: OnceLock<Option<Vec<String>>>,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<(Form, String), Regex> for ByMemory {
    fn weight(&self, (_, pattern): &(Form, String), regex: &Regex) -> u64 {
        (2 * pattern.len() + regex.memory_bytes()) as u64
    }
}

impl Regex {
    /// Rules, a query's tasks and a template's lines all ask for the same patterns over and over.
    pub(super) fn of(form: Form, pattern: &str) -> Result<Self> {
        type Kept = quick_cache::sync::Cache<(Form, String), Regex, ByMemory>;
        // Few expected items make few shards, each with room for a large pattern.
        static KEPT: LazyLock<Kept> =
            LazyLock::new(|| Kept::with_weighter(64, KEPT_BYTES, ByMemory));
        if pattern.len() > MAX_PATTERN_BYTES {
            return Err(invalid("it is over 1 MiB long", "..."));
        }
        let key = (form, pattern.to_owned());
        if let Some(regex) = KEPT.get(&key) {
            return Ok(regex);
        }
        let regex = Self::compile(form, pattern)?;
        KEPT.insert(key, regex.clone());
        Ok(regex)
    }

    fn compile(form: Form, pattern: &str) -> Result<Self> {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let translated = match form {
            Form::Anywhere => translate(pattern)?,
            _ => format!("^(?s:{})$", translate(pattern)?),
        };
        let hir = regex_syntax::parse(&translated).map_err(|error| {
            // The lines before the last quote the translation, which the user never wrote.
            let text = error.to_string();
            invalid(text.lines().last().unwrap_or_default().trim_start_matches("error: "), pattern)
        })?;
        let groups = match form {
            Form::WholeWithoutGroups => WhichCaptures::Implicit,
            _ => WhichCaptures::All,
        };
        let size_limit = BASE_SIZE_BYTES + SIZE_BYTES_PER_BYTE * pattern.len();
        let config = meta::Config::new().nfa_size_limit(Some(size_limit)).which_captures(groups);
        let engine = meta::Builder::new().configure(config).build_from_hir(&hir);
        let engine = engine.map_err(|error| match error.size_limit() {
            Some(_) => invalid(&format!("it compiles to over {size_limit} bytes"), pattern),
            None => invalid(&error.to_string(), pattern),
        })?;
        if engine.captures_len() * engine.memory_usage() > MAX_GROUPS_TIMES_BYTES {
            return Err(invalid(
                "it has too many groups for its size: write (?:a) for (a)",
                pattern,
            ));
        }
        let id = COUNT.fetch_add(1, Ordering::Relaxed);
        let width = width(&hir);
        let stepper = OnceLock::new();
        let prefixes = OnceLock::new();
        Ok(Self(Arc::new(Compiled { id, translated, engine, width, stepper, prefixes })))
    }

    /// The pattern in the syntax of `regex_syntax`.
    pub fn translated(&self) -> &str {
        &self.0.translated
    }

    /// Every match begins with one of these, if there are few enough to list.
    pub(crate) fn prefixes(&self) -> Option<Vec<String>> {
        let find = || {
            let hir = regex_syntax::parse(self.translated()).ok()?;
            let found = Extractor::new().limit_total(MAX_PREFIXES).extract(&hir);
            // A long one may be cut inside a letter.
            let text =
                |bytes: &[u8]| bytes.utf8_chunks().next().map_or("", |run| run.valid()).to_owned();
            Some(found.literals()?.iter().map(|literal| text(literal.as_bytes())).collect())
        };
        self.0.prefixes.get_or_init(find).clone()
    }

    pub fn memory_bytes(&self) -> usize {
        OVERHEAD_BYTES + self.0.engine.memory_usage()
    }

    /// About how many comparisons a search may make for each byte of its text.
    pub fn width(&self) -> usize {
        self.0.width
    }

    #[inline]
    pub fn is_match(&self, text: &str) -> bool {
        let input = Input::new(text).earliest(true);
        self.search(|engine, cache| engine.search_half_with(cache, &input).is_some())
    }

    /// Whether `text` matches. A search that may take long calls `check` as it goes, which can stop it.
    #[inline]
    pub fn is_match_checked(&self, text: &str, check: impl Fn() -> Result<()>) -> Result<bool> {
        let is_long = text.len().saturating_mul(self.width()) > 8 * COMPARISONS_PER_CHECK;
        let build = || {
            let mut builder = hybrid::dfa::DFA::builder();
            builder.configure(hybrid::dfa::Config::new().skip_cache_capacity_check(true));
            builder.thompson(thompson::Config::new().which_captures(WhichCaptures::None));
            builder.build(self.translated()).ok().map(Box::new)
        };
        match is_long.then(|| self.0.stepper.get_or_init(build)) {
            Some(Some(dfa)) => {
                step(dfa, text, COMPARISONS_PER_CHECK.div_ceil(self.width()), &check)
            }
            _ => Ok(self.is_match(text)),
        }
    }

    /// The groups of the first match.
    pub fn captures(&self, text: &str) -> Option<Captures> {
        self.captures_iter(text).next()
    }

    pub fn captures_iter(&self, text: &str) -> impl Iterator<Item = Captures> {
        let mut searcher = Searcher::new(Input::new(text));
        std::iter::from_fn(move || {
            let mut captures = self.0.engine.create_captures();
            searcher.advance(|input| {
                self.search(|engine, cache| {
                    engine.search_captures_with(cache, input, &mut captures)
                });
                Ok(captures.get_match())
            })?;
            Some(captures)
        })
    }

    /// Each group's name, from that of the whole match, which has none.
    pub fn capture_names(&self) -> impl Iterator<Item = Option<&str>> {
        self.0.engine.group_info().all_names().map(|(_, _, name)| name)
    }

    #[inline]
    fn search<T>(&self, search: impl FnOnce(&meta::Regex, &mut meta::Cache) -> T) -> T {
        let Compiled { id, engine, .. } = &*self.0;
        SCRATCH.with_borrow_mut(|Scratch { caches, bytes }| {
            let (cache, own_bytes) =
                &mut **caches.entry(*id).or_insert_with(|| Box::new((engine.create_cache(), 0)));
            let found = search(engine, cache);
            let now = OVERHEAD_BYTES + cache.memory_usage();
            *bytes = *bytes + now - std::mem::replace(own_bytes, now);
            if *bytes - now > THREAD_SCRATCH_BYTES {
                caches.retain(|other, _| other == id);
                *bytes = now;
            }
            found
        })
    }
}

fn step(
    dfa: &hybrid::dfa::DFA,
    text: &str,
    bytes_per_check: usize,
    check: &dyn Fn() -> Result<()>,
) -> Result<bool> {
    const SURE: &str = "the automaton is set never to give up";
    let mut cache = dfa.create_cache();
    let mut state = dfa.start_state_forward(&mut cache, &Input::new(text)).expect(SURE);
    for part in text.as_bytes().chunks(bytes_per_check) {
        check()?;
        for &byte in part {
            state = dfa.next_state(&mut cache, state, byte).expect(SURE);
            if state.is_match() || state.is_dead() {
                return Ok(state.is_match());
            }
        }
    }
    Ok(dfa.next_eoi_state(&mut cache, state).expect(SURE).is_match())
}

/// By pattern, what searches have built, with its size.
#[derive(Default)]
struct Scratch {
    caches: BTreeMap<u64, Box<(meta::Cache, usize)>>,
    bytes: usize,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// Recurses, which is safe since the pattern's parser bounds the depth.
fn width(hir: &Hir) -> usize {
    let parts = hir.kind().subs().iter().map(width).fold(0, usize::saturating_add).max(1);
    match hir.kind() {
        HirKind::Repetition(repeat) => {
            parts.saturating_mul(repeat.max.unwrap_or(repeat.min).max(1) as usize)
        }
        _ => parts,
    }
}
