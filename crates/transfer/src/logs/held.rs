//! Leaves out of an import the lines that its target has.
//!
//! A node could not tell these from new lines: it knows those of whole seconds by their request, and
//! the source has translated their names and added a level.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result};
use treering_core::{CLASH_SUFFIX, SERVICE_NAME};
use treering_ingest::as_sent::{OBSERVED, has_bare_offset};

use super::{Labels, Line, Stream, batches, read_pages, relabelled::Surplus};
use crate::{Batch, Source, show_millis, source::UNREAD_TARGET};

/// The services that one query names, which keeps a query's URL short.
const SERVICES_AT_ONCE: usize = 32;

type Content = (i64, String, Labels);
type ContentOf = fn(&Line) -> Content;
type Tally = HashMap<Labels, HashMap<Content, Copies>>;

#[derive(Default)]
struct Copies {
    in_source: usize,
    in_target: usize,
    /// How many the target would have, had it kept all that were last sent.
    expected: usize,
    to_send: usize,
    /// How many of the source's need not be sent, and have yet to be passed over.
    to_skip: usize,
    /// The target's twins, by all their metadata.
    held: HashMap<Labels, usize>,
    /// Whether the target may take it for another line of the page. See [`note_lookalikes`].
    has_lookalike: bool,
    is_lookalike_held: bool,
}

/// Lines of one time, text and position count once, although their source may have kept them apart by what
/// no query shows: bytes that are not UTF-8, a value's type, or a name's spelling.
fn note_lookalikes(lines: &mut HashMap<Content, Copies>) {
    let mut by_text = HashMap::<_, Vec<_>>::new();
    for ((nanos, text, metadata), copies) in lines {
        let others = if text.contains('\u{fffd}') {
            Vec::new()
        } else if metadata.contains_key(OBSERVED) && !has_bare_offset(metadata) {
            Vec::from_iter(metadata.iter().filter(|(name, _)| *name != OBSERVED))
        } else {
            continue;
        };
        by_text.entry((nanos, text, others)).or_default().push(copies);
    }
    for alike in by_text.into_values().filter(|group| group.len() > 1) {
        let is_held = alike.iter().any(|copies| copies.in_target > 0);
        for copies in alike {
            copies.has_lookalike = true;
            copies.is_lookalike_held |= is_held;
        }
    }
}

fn content(line: &Line) -> Content {
    let mut metadata = line.labels.metadata.clone();
    metadata.retain(|name, _| name.trim_end_matches(CLASH_SUFFIX) != "detected_level");
    (line.nanos, line.text.clone(), metadata)
}

fn unobserved(line: &Line) -> Content {
    let mut content = content(line);
    content.2.remove(OBSERVED);
    content
}

/// Gives `take` the page's lines that the target lacks. Returns how many it cannot store, and shows them.
pub async fn take_lacking(
    mut page: Vec<Stream>,
    [source, target]: [&Source; 2],
    take: &impl AsyncFn(Batch) -> Result<()>,
) -> Result<u64> {
    let merged = make_up(&page, content, (Some(source), target), take).await?;
    // The target may have taken a line with a bare offset for its twin, read again and observed anew.
    let mut readings = HashMap::<_, BTreeSet<_>>::new();
    for Stream { stream, values } in &mut page {
        values.retain(|line| has_bare_offset(&line.labels.metadata));
        for line in values {
            let observed = line.labels.metadata.get(OBSERVED).cloned();
            readings.entry((stream.clone(), unobserved(line))).or_default().insert(observed);
        }
    }
    page.retain_mut(|Stream { stream, values }| {
        values.retain(|line| readings[&(stream.clone(), unobserved(line))].len() > 1);
        !values.is_empty()
    });
    Ok(merged + make_up(&page, unobserved, (None, target), take).await?)
}

/// Gives `take` lines of the page, so that the target has as many copies of each content.
///
/// Twins of a line that it has go with a key, or it would take them for resends. It still does that
/// if they are older than the identity switch, so they are counted again afterwards, and as many
/// more are sent as it dropped. So are twins that may have a position, of which it keeps one however
/// they are sent. Returns how many such lines it lacks, and shows them.
///
/// Given the `source` of a whole page, it also leaves out and shows those that the target has under other labels.
async fn make_up(
    page: &[Stream],
    content: ContentOf,
    (mut source, target): (Option<&Source>, &Source),
    take: &impl AsyncFn(Batch) -> Result<()>,
) -> Result<u64> {
    let mut tally = Tally::new();
    let mut merged = 0;
    for Stream { stream, values } in page {
        let lines = tally.entry(stream.clone()).or_default();
        values.iter().for_each(|line| lines.entry(content(line)).or_default().in_source += 1);
    }
    while !tally.is_empty() {
        let surplus = count_held(&mut tally, content, target).await.context(UNREAD_TARGET)?;
        if let Some(source) = source.take() {
            merged += leave_out_relabelled(&mut tally, surplus, source).await?;
        }
        tally.values_mut().for_each(note_lookalikes);
        for ((nanos, text, _), copies) in tally.values_mut().flatten() {
            if copies.in_target < copies.in_source {
                let dropped = copies.expected.saturating_sub(copies.in_target);
                if dropped > copies.in_target {
                    // If it has none, it has reported a refusal, or has a rule that drops them.
                    if copies.in_target > 0 || copies.is_lookalike_held {
                        eprintln!(
                            "the target lacks {} of the lines {text:?} at {}, since they look alike and have one position",
                            copies.in_source - copies.in_target,
                            show_millis(nanos / 1_000_000)
                        );
                        merged += 1;
                    }
                    copies.in_source = copies.in_target;
                    continue;
                }
                copies.to_send = copies.in_source - copies.in_target + dropped;
                copies.to_skip = copies.in_source - copies.to_send;
                copies.expected = copies.in_target + copies.to_send;
            }
        }
        let mut has_parted_twins = false;
        for wants_twins in [false, true] {
            for batch in batches(to_send(page, content, &mut tally, wants_twins), wants_twins) {
                has_parted_twins |=
                    !wants_twins && matches!(batch, Batch::Lines { are_twins: true, .. });
                take(batch).await?;
            }
        }
        tally.retain(|_, lines| {
            lines.retain(|(.., metadata), copies| {
                copies.held.clear();
                let is_sure = metadata.is_empty() && !has_parted_twins
                    || copies.in_source == 1 && !copies.has_lookalike;
                let least = usize::from(is_sure);
                (least..copies.in_source).contains(&std::mem::take(&mut copies.in_target))
            });
            !lines.is_empty()
        });
    }
    Ok(merged)
}

/// Returns how many streams it has shown.
async fn leave_out_relabelled(
    tally: &mut Tally,
    mut surplus: Surplus,
    source: &Source,
) -> Result<u64> {
    let mut shown = 0;
    for (stream, lines) in tally {
        let mut first = None;
        let mut count = 0;
        for ((nanos, text, metadata), copies) in lines {
            while copies.in_target < copies.in_source
                && let Some(other) =
                    surplus.take_copy(source, stream, (*nanos, text, metadata)).await?
            {
                copies.in_source -= 1;
                count += 1;
                first.get_or_insert((*nanos, other));
            }
        }
        if let Some((nanos, other)) = first {
            eprintln!(
                "left out {count} lines of {stream:?}, such as one at {}: --url seems to have them with \
                 other labels or metadata, in {other:?}. End the import where senders began to send to both",
                show_millis(nanos / 1_000_000)
            );
            shown += 1;
        }
    }
    Ok(shown)
}

/// Takes from the tally either the twins of lines that the target has, or the others.
fn to_send(
    page: &[Stream],
    content: ContentOf,
    tally: &mut Tally,
    wants_twins: bool,
) -> Vec<Stream> {
    let of_stream = |Stream { stream, values }: &Stream| {
        let lines = tally.get_mut(stream)?;
        let sent = values.iter().filter_map(|line| {
            let copies = lines.get_mut(&content(line));
            let copies = copies.filter(|copies| (copies.in_target > 0) == wants_twins)?;
            if let Some(held @ 1..) = copies.held.get_mut(&line.labels.metadata)
                && copies.to_skip > 0
            {
                *held -= 1;
                copies.to_skip -= 1;
                return None;
            }
            copies.to_send = copies.to_send.checked_sub(1)?;
            Some(line.clone())
        });
        Some(Stream { stream: stream.clone(), values: sent.collect() })
    };
    page.iter().filter_map(of_stream).collect()
}

/// Returns the target's other lines that have the time and text of one in the tally.
async fn count_held(tally: &mut Tally, content: ContentOf, target: &Source) -> Result<Surplus> {
    let mut surplus =
        Surplus::near(tally.values().flat_map(HashMap::keys).map(|line| (line.0, &*line.1)));
    let times = || tally.values().flat_map(HashMap::keys).map(|line| line.0);
    let Some((first, last)) = times().min().zip(times().max()) else { return Ok(surplus) };
    let patterns = service_patterns(tally);
    let mut count = async |streams: Vec<Stream>| {
        for Stream { stream: shown, values } in streams {
            let mut stream = shown.clone();
            // The target gives this label to a stream that lacks it.
            if !tally.contains_key(&stream) {
                stream.remove(SERVICE_NAME);
            }
            let mut lines = tally.get_mut(&stream);
            for line in values {
                let is_in_page = lines.is_some();
                let content = content(&line);
                let Some(copies) = lines.as_mut().and_then(|lines| lines.get_mut(&content)) else {
                    surplus.add(&shown, is_in_page, content);
                    continue;
                };
                copies.in_target += 1;
                if copies.in_source > 1 {
                    *copies.held.entry(line.labels.metadata).or_default() += 1;
                }
            }
        }
        Ok(())
    };
    for pattern in patterns {
        let selector = format!("{{{SERVICE_NAME}=~`{pattern}`}}");
        read_pages(target, &selector, first..last + 1, &mut count).await?;
    }
    Ok(surplus)
}

/// The service that the target has for each of these streams matches exactly one of the patterns.
fn service_patterns(tally: &Tally) -> Vec<String> {
    let services =
        tally.keys().map(|labels| labels.get(SERVICE_NAME).map(|name| regex::escape(name)));
    let Some(services) = services.collect::<Option<BTreeSet<_>>>() else {
        return vec!["(?s).+".into()];
    };
    let pattern = |names: &[String]| names.join("|").replace('`', r"\x60");
    Vec::from_iter(services).chunks(SERVICES_AT_ONCE).map(pattern).collect()
}
