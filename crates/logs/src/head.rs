//! A writer's answer to a reader: one section for each stream, with no more than the reader needs.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use hashbrown::{HashMap, hash_map::Entry as Slot};
use treering_columns::Verdict;
use treering_core::{Charge, Key, LabelsRef, Query, Result, Selection, TimeRange, Timestamp};

use crate::{
    Order, Select,
    chunk::{Chunk, Place},
    entry::{END, Entry, Form, labels_of, put_label},
    part::{EntryWriter, Part, PartWriter},
    prefilter::{StreamTest, Test},
};

const WEIGH_EVERY_BYTES: usize = 8 << 20;

/// What a reader asks of a writer.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct HeadRequest {
    pub select: Select,
    pub order: Order,
    pub form: Form,
}

/// A matching stream, and its wanted entries so far.
struct Found<'a> {
    entries: EntryWriter,
    key: Key,
    labels: LabelsRef<'a>,
    test: StreamTest<'a>,
}

struct Search<'a> {
    request: &'a HeadRequest,
    selection: &'a Selection,
    test: &'a Test,
    /// Narrows once there are enough entries for the limit.
    time: TimeRange,
    /// The nearest distinct times so far. Copies of an entry share theirs, and so count once.
    nearest: BTreeSet<i64>,
    numbers: HashMap<[u64; 2], Option<u32>>,
    found: Vec<Found<'a>>,
    scratch: Vec<u8>,
}

pub(crate) fn answer(
    chunks: &[Arc<Chunk>],
    selection: &Selection,
    request: &HeadRequest,
    query: &Query,
) -> Result<Bytes> {
    let test = &Test::new(&request.select.prefilter);
    let (nearest, numbers, found, scratch) = Default::default();
    let time = selection.time;
    let mut search = Search { request, selection, test, time, nearest, numbers, found, scratch };
    let size = |found: &Found<'_>| {
        PartWriter::section_bytes(0, found.labels.packed().len() + found.entries.size())
    };
    let (mut charge, mut unweighed_bytes) = (Charge::new(query), 0);
    let mut add = |chunk| {
        search.add_chunk(chunk)?;
        // Weighing visits every stream found.
        unweighed_bytes += Chunk::memory_bytes(chunk);
        if unweighed_bytes >= WEIGH_EVERY_BYTES {
            unweighed_bytes = 0;
            charge.raise_to(search.found.iter().map(size).sum())?;
        }
        Result::<()>::Ok(())
    };
    // From the near end, so that a limit soon rules out the rest.
    match request.order {
        Order::OldestFirst => chunks.iter().try_for_each(|chunk| add(chunk))?,
        Order::NewestFirst => chunks.iter().rev().try_for_each(|chunk| add(chunk))?,
    }
    let mut reply = PartWriter::new(&selection.tenant, search.found.iter().map(size).sum());
    for Found { key, labels, entries, .. } in search.found {
        reply.section(key, labels.packed(), &entries);
    }
    Ok(reply.finish())
}

impl<'a> Search<'a> {
    fn add_chunk(&mut self, chunk: &'a Chunk) -> Result<()> {
        let probes = || self.test.leaves.iter().map(|leaf| leaf.probe.as_ref());
        let seeks_id = probes().flatten().any(|probe| probe.has_id());
        let sieve = chunk.sieve().filter(|_| seeks_id);
        let admitted = probes().map(|probe| match (probe, sieve) {
            (Some(probe), Some(sieve)) => {
                probe.admits(sieve.longest_id, sieve.lanes.each_ref().map(Vec::as_slice))
            }
            _ => Ok(true),
        });
        let admitted = admitted.collect::<Result<Vec<_>>>()?;
        if self.test.rules_out_all(&admitted) {
            return Ok(());
        }
        let sections = self.wanted_sections(chunk)?;
        let is_much = chunk.is_much(sections.len());
        if seeks_id && is_much {
            chunk.count_search()?;
        }
        let Select { limit, metadata, .. } = &self.request.select;
        if self.request.form == Form::Digest
            && self.test.leaves.is_empty()
            && limit.is_none()
            && let Some(gists) = chunk.gists(is_much)?
        {
            let mut kinds = vec![None; gists.kind_count()];
            let mut projected = Vec::new();
            for (section, stream) in sections {
                for gist in gists.of_section(section) {
                    if !self.time.contains(Timestamp(gist.time)) {
                        continue;
                    }
                    let place = kinds[gist.kind as usize].get_or_insert_with(|| {
                        let (start, rest) = (projected.len(), gists.after_line(chunk, gist.kind));
                        project(rest, metadata.as_deref(), &mut projected);
                        start..projected.len()
                    });
                    let text = [&projected[place.clone()], &gist.summary];
                    self.found[stream].entries.push(gist.time, gist.ordinal, text);
                }
            }
            return Ok(());
        }
        for (section, stream) in sections {
            if self.found[stream].test.verdict_from_filters(&admitted) != Verdict::No {
                self.add_section(chunk, &chunk.sections[section], stream)?;
            }
        }
        Ok(())
    }

    /// Each is a section's number, and its stream's place in `found`.
    fn wanted_sections(&mut self, chunk: &'a Chunk) -> Result<Vec<(usize, usize)>> {
        let (mut part, mut is_tenants, mut wanted) = (u32::MAX, false, Vec::new());
        for (section, place) in chunk.sections.iter().enumerate() {
            if !self.time.overlaps(place.time) || !self.selection.keys.contains(place.key) {
                continue;
            }
            if std::mem::replace(&mut part, place.part) != place.part {
                let tenant = Part::parse(&chunk.parts[part as usize])?.tenant;
                is_tenants = tenant == self.selection.tenant.as_str();
            }
            if is_tenants && let Some(stream) = self.number(chunk, place)? {
                wanted.push((section, stream));
            }
        }
        Ok(wanted)
    }

    /// The section's stream's place in `found`, if it matches.
    #[inline]
    fn number(&mut self, chunk: &'a Chunk, place: &Place) -> Result<Option<usize>> {
        let number = match self.numbers.entry(place.stream) {
            Slot::Occupied(slot) => *slot.get(),
            Slot::Vacant(slot) => {
                let labels = chunk.body(place)?.labels;
                let matches =
                    self.request.select.matchers.iter().all(|m| m.matches_labels(&labels));
                *slot.insert(matches.then(|| {
                    let test = self.test.for_stream(&labels);
                    self.found.push(Found {
                        entries: EntryWriter::default(),
                        key: place.key,
                        labels,
                        test,
                    });
                    self.found.len() as u32 - 1
                }))
            }
        };
        Ok(number.map(|number| number as usize))
    }

    #[inline]
    fn add_section(&mut self, chunk: &Chunk, place: &Place, stream: usize) -> Result<()> {
        let HeadRequest { select, order, form } = self.request;
        let (Found { entries, test, .. }, time) = (&mut self.found[stream], &mut self.time);
        if *form == Form::Presence && entries.is_empty() && time.contains(place.time.start) {
            entries.push(place.time.start.0, 0, [&[], &[]]);
        }
        if *form == Form::Presence && !entries.is_empty() || !time.overlaps(place.time) {
            return Ok(());
        }
        for entry in chunk.body(place)? {
            let Entry { time: own, ordinal, text } = entry?;
            if !time.contains(Timestamp(own)) || !test.passes(text) {
                continue;
            }
            match form {
                Form::Whole => entries.push(own, ordinal, [&[], text]),
                Form::Presence => entries.push(own, 0, [&[], &[]]),
                Form::Digest => {
                    self.scratch.clear();
                    project(
                        Form::Whole.split(text).1,
                        select.metadata.as_deref(),
                        &mut self.scratch,
                    );
                    entries.push(own, ordinal, [&self.scratch, &Form::summarise(text)]);
                }
            }
            let nearest = &mut self.nearest;
            if select.limit.is_some_and(|limit| nearest.insert(own) && nearest.len() > limit) {
                match order {
                    Order::NewestFirst => {
                        time.start = Timestamp(nearest.pop_first().unwrap_or(own))
                    }
                    Order::OldestFirst => {
                        time.end = Timestamp(nearest.pop_last().unwrap_or(own)).plus_nanos(1)
                    }
                }
            }
        }
        Ok(())
    }
}

/// Appends what follows a line, with only the metadata of these names, or all.
fn project(after_line: &[u8], names: Option<&[String]>, out: &mut Vec<u8>) {
    if names.is_some_and(<[_]>::is_empty) {
        return;
    }
    out.push(END);
    for (name, value) in labels_of(after_line) {
        if names.is_none_or(|names| names.iter().any(|own| own.as_bytes() == name)) {
            put_label(name, value, out);
        }
    }
}
