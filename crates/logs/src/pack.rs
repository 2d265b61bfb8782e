//! Sorts unflushed sections by stream, and cuts them into blocks in memory.
//!
//! A table packs its parts this way a few megabytes at a time. A reader does the same with its own
//! streams of the parts that are not packed yet.

use std::sync::{Arc, OnceLock};

use hashbrown::HashMap;
use treering_core::{Labels, Result, Tenant, budget::give_way};

use crate::{
    block::{Draft, Finished, Room},
    edge::Edge,
    entry::{Entry, sort_and_deduplicate},
    index::IndexBuilder,
    page::{PlainRoom, Taken},
    part::{Body, Section, Service},
    selector::Selector,
    signatures::LabelFilter,
    source::{Held, Source},
    stream::{Stream, StreamId},
};

/// A reader of one small service decompresses a whole page, which at this size takes about 20 µs.
const PAGE_TEXT_BYTES: usize = 48 << 10;
const PAGE_ROOM: Room = Room { rows: 4096, text_bytes: 128 << 10 };

/// Sections of any parts, in order of arrival.
#[derive(Default)]
pub(crate) struct Gathered<'a>(Vec<(StreamId, &'a str, Body<'a>)>);

#[derive(Clone, Copy)]
pub(crate) enum Purpose<'a> {
    /// Pages that find no room are compressed. A large service is encoded as a file will have it.
    Keep(&'a PlainRoom),
    /// Like `Keep`, with everything in pages. A follower's blocks would seldom reach a file.
    Follow(&'a PlainRoom),
    /// Like `Keep`, for a flush that is about to decode the pages, so all are plain.
    Flush,
    /// Everything is in plain pages.
    Read,
}

#[derive(Default)]
pub(crate) struct Packed {
    pub sources: Vec<Arc<Source>>,
    pub memory_bytes: usize,
    pub repeats: u64,
    /// The first reader that seeks a label makes it.
    labels: OnceLock<LabelFilter>,
}

impl Packed {
    /// False if it has no stream that matches. One pod's lines are in few of a cluster's tables.
    pub fn may_have(&self, selector: &Selector) -> bool {
        let of_streams = || {
            let streams = || self.sources.iter().flat_map(|source| &source.index.streams);
            let mut filter = LabelFilter::new(streams().count());
            streams().for_each(|stream| filter.add(stream.labels.iter()));
            filter
        };
        selector.may_match_among(|key| self.labels.get_or_init(of_streams).may_contain(key))
    }
}

impl<'a> Gathered<'a> {
    #[inline]
    pub fn push(&mut self, tenant: &'a str, seed: u64, section: &Section<'a>, body: Body<'a>) {
        self.0.push((StreamId::of_key(section.key, seed, &body.labels), tenant, body));
    }

    /// Streams that are in `earlier` share their labels with it.
    pub async fn pack(self, purpose: Purpose<'_>, earlier: &[Arc<Source>]) -> Result<Packed> {
        let known = earlier.iter().flat_map(|source| &source.index.streams);
        let known: HashMap<_, _> = known.map(|stream| (stream.id, stream)).collect();
        let mut order: Vec<_> = self.0.iter().collect();
        order.sort_by_cached_key(|section| section.0);

        let room = if let Purpose::Keep(room) | Purpose::Follow(room) = purpose {
            Some(room)
        } else {
            None
        };
        let mut packer = Packer { room, ..Packer::default() };
        let mut tenant = Tenant::default();
        let mut streams = Service::default();
        for service in order.chunk_by(|a, b| a.0.service() == b.0.service()) {
            streams.clear();
            service.iter().for_each(|(.., body)| body.prefetch());
            for sections in service.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
                let &(id, name, ref body) = sections[0];
                if tenant.as_str() != name {
                    tenant = Tenant::from_stored(name);
                }
                let labels = known.get(&id).map(|stream| stream.labels.clone());
                let labels = labels.unwrap_or_else(|| {
                    packer.packed.memory_bytes += body.labels.packed().len();
                    Labels::from_packed(body.labels.packed())
                });
                let stream = Stream { id, tenant: tenant.clone(), labels };
                let entries = &mut streams.entries;
                let start = entries.len();
                for (.., body) in sections {
                    let first = entries.len();
                    body.clone().try_for_each(|entry| entry.map(|entry| entries.push(entry)))?;
                    Edge::set(&mut entries[first..]);
                }
                packer.packed.repeats += sort_and_deduplicate(entries, start) as u64;
                streams.streams.push((stream, entries.len()));
            }
            match matches!(purpose, Purpose::Keep(_) | Purpose::Flush)
                .then(|| Draft::settled(&streams, Room::SETTLED_EARLY))
                .flatten()
            {
                Some(drafts) => {
                    for draft in drafts {
                        packer.add(draft.encode(true), |columns| Held::Encoded(columns.into()));
                        give_way().await;
                    }
                }
                None => packer.add_to_pages(&streams).await,
            }
        }
        packer.close_page();
        packer.close_source();
        Ok(packer.packed)
    }
}

#[derive(Default)]
struct Packer<'a> {
    /// What limits the plain pages, if anything does.
    room: Option<&'a PlainRoom>,
    /// The open page's entries. They are copied once its size is known, so that it has none to spare.
    runs: Vec<(Stream, usize)>,
    entries: Vec<Entry<'a>>,
    text_bytes: usize,
    index: IndexBuilder,
    held: Vec<Held>,
    packed: Packed,
}

impl<'a> Packer<'a> {
    async fn add_to_pages(&mut self, service: &Service<'a>) {
        for (stream, entries) in service.iter() {
            let mut run_start = self.entries.len();
            for &entry in entries {
                self.entries.push(entry);
                self.text_bytes += entry.text.len();
                if self.entries.len() >= PAGE_ROOM.rows || self.text_bytes >= PAGE_ROOM.text_bytes {
                    self.runs.push((stream.clone(), self.entries.len() - run_start));
                    self.close_page();
                    run_start = 0;
                    give_way().await;
                }
            }
            if self.entries.len() > run_start {
                self.runs.push((stream.clone(), self.entries.len() - run_start));
            }
        }
        if self.text_bytes >= PAGE_TEXT_BYTES {
            self.close_page();
            give_way().await;
        }
    }

    fn close_page(&mut self) {
        let mut draft =
            Draft::with_capacity(self.entries.len(), std::mem::take(&mut self.text_bytes));
        let entries = std::mem::take(&mut self.entries);
        let mut rest = &entries[..];
        for (stream, count) in std::mem::take(&mut self.runs) {
            let mut run = rest.split_off(..count).expect("runs cover the entries");
            // Only very many labels fill a page before its entries do.
            while draft.fill(&stream, &mut run, Room::MOST) {
                self.add_page(std::mem::take(&mut draft));
            }
        }
        self.add_page(draft);
        self.entries = entries;
        self.entries.clear();
    }

    fn add_page(&mut self, draft: Draft) {
        if draft.rows() > 0 {
            let room =
                self.room.map_or(Some(Taken::default()), |room| room.take(draft.text_bytes()));
            self.add(draft.into_page(room), |page| Held::Page(page.into()));
        }
    }

    fn add<T>(&mut self, Finished { entry, runs, content }: Finished<T>, hold: fn(T) -> Held) {
        self.packed.memory_bytes += entry.long_ids.as_ref().map_or(0, |ids| size_of_val(&ids[..]));
        self.packed.memory_bytes += entry.numbers.as_ref().map_or(0, |all| size_of_val(&*all.keys));
        self.index.push(entry, runs);
        self.held.push(hold(content));
        if self.index.is_full() {
            self.close_source();
        }
    }

    fn close_source(&mut self) {
        let builder = std::mem::take(&mut self.index);
        let held = std::mem::take(&mut self.held);
        if !held.is_empty() {
            let blocks: usize = held.iter().map(Held::memory_bytes).sum();
            // Labels are counted where they are made.
            self.packed.memory_bytes += blocks + builder.index.bytes_without_labels();
            self.packed.memory_bytes += LabelFilter::STREAM_BYTES * builder.index.streams.len();
            self.packed.sources.push(Source::in_memory(builder.index, held));
        }
    }
}
