//! Writes a head's records as one file: rows sorted by service, and indexes of traces and values.

mod lent;
mod order;
mod shares;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use treering_columns::{Effort, Encoder};
use treering_core::{FileBuilder, FileMeta, Key, KeyRange, Result, Tenant, budget};
use treering_files::FileWriter;

pub(crate) use self::lent::LentSpans;
use self::order::{BlockSize, Order};
use crate::{
    Field,
    engine::most_file_spans,
    index::{self, Entry, Pages},
    minutes::SeenMinutes,
    names::{Names, TenantNames},
    record::slots,
    rows::{Catalog, Span},
    segment::{
        directory::{Directory, Outline, Section},
        row_block,
        value_index::ValueIndexWriter,
    },
    service::Services,
    summary::{Counts, FLUSHED, Summary, key_hull},
    value::{Type, take_sized},
};

/// A span is late if it starts this long before nearly all others of its flush.
pub(crate) const LATE_NANOS: i64 = 120_000_000_000;
/// What a span takes in the file, which is reserved so that it need not be moved as it grows.
const USUAL_SPAN_BYTES: usize = 80;
/// Smaller zones would index common values more often. A match is looked for in a whole zone.
const ZONE_SPANS: usize = 4 << 10;
/// The file is not kept for long, so its index may be large.
const SPARSITY: usize = 1024;

pub(crate) async fn flush(
    tenants: BTreeMap<&str, LentSpans<'_>>,
    sequence: u64,
    out: &FileWriter,
) -> Result<Vec<FileMeta>> {
    let most_spans = most_file_spans(out.workspace());
    if tenants.values().map(|all| all.spans.len()).sum::<usize>() <= most_spans
        && !shares::is_crowded(tenants.values().map(|all| &all.catalog)).await
    {
        let Some((file, meta, entries)) = encode(tenants, sequence).await else {
            return Ok(Vec::new());
        };
        let (spare, spare_meta) = index::spare(&meta, &entries);
        let both = futures::try_join!(out.put(file, meta), out.put(spare, spare_meta))?;
        return Ok(vec![both.0, both.1]);
    }
    // These get no spare, since one is known by its flush's sequence.
    let mut written = Vec::new();
    for (tenant, all) in tenants {
        let mut first = 0;
        while first < all.spans.len() {
            let share = shares::share(&all, first, most_spans);
            first += share.spans.len();
            if let Some((file, meta, _)) = encode([(tenant, share)].into(), sequence).await {
                written.push(out.put(file, meta).await?);
            }
        }
    }
    Ok(written)
}

/// A file and its index, unless there are no spans.
async fn encode(
    tenants: BTreeMap<&str, LentSpans<'_>>,
    sequence: u64,
) -> Option<(FileBuilder, FileMeta, Vec<Entry>)> {
    let spans: usize = tenants.values().map(|all| all.spans.len()).sum();
    let mut writer = FlushWriter {
        file: FileBuilder::default(),
        encoder: Encoder::new(Effort::Fast),
        entries: Vec::new(),
        keys: None,
        block_count: 0,
        merge_bytes: 0,
        minutes: SeenMinutes::default(),
    };
    writer.file.reserve(spans * USUAL_SPAN_BYTES);
    let mut directory = Directory::default();
    let mut names = Names::default();
    for (tenant, all) in tenants {
        let (section, tenant_names) = writer.section(Tenant::from_stored(tenant), &all).await;
        names.add(&section.tenant, Some(&tenant_names));
        directory.sections.push(section);
    }
    let keys = writer.keys?;
    let FlushWriter { mut file, mut entries, merge_bytes: dictionary_bytes, minutes, .. } = writer;
    entries.sort_unstable();
    entries.dedup();
    let pages = Some(Pages::write(&entries, Effort::Fast, &mut file));
    let (meta, summary) = directory.write(&names, Effort::Fast, &mut file);
    let counts = Counts { minutes: Some(minutes.finish().coarsened()), ..Counts::default() };
    let summary = Summary { last_sequence: sequence, dictionary_bytes, pages, counts, ..summary };
    let meta = FileMeta { kind: FLUSHED, sequence, keys, ..meta };
    Some((file, summary.attach_to(meta), entries))
}

struct FlushWriter {
    file: FileBuilder,
    encoder: Encoder,
    /// Each trace beside each of its blocks, which are counted through all sections.
    entries: Vec<Entry>,
    /// Covers the spans so far, if there are any.
    keys: Option<KeyRange>,
    block_count: u64,
    merge_bytes: u64,
    minutes: SeenMinutes,
}

impl FlushWriter {
    async fn section(&mut self, tenant: Tenant, all: &LentSpans<'_>) -> (Section, TenantNames) {
        let mut services = Services::default();
        services.catch_up(&all.catalog);
        let Order { positions: ordered, first_late } = Order::of(all, &services).await;

        let seed = tenant.seed();
        let mut section = Section { tenant, ..Section::default() };
        let mut outline = Outline::default();
        let mut indexer = Indexer::new(&all.catalog);
        let mut zone_start = 0;
        let mut zone_spans = 0;
        let mut done = 0;
        let mut size = BlockSize::new(&all.catalog);
        let mut named = BTreeSet::new();
        let mut spans = Vec::new();
        while done < ordered.len() {
            let is_late = done >= first_late;
            let alike = &ordered[done..if is_late { ordered.len() } else { first_late }];
            all.gather(&alike[..size.of_next_block(all, &services, alike)], &mut spans);
            done += spans.len();
            for trace in spans.chunk_by(|a, b| a.header.trace_id == b.header.trace_id) {
                let key = Key::trace(seed, &trace[0].header.trace_id);
                let only = KeyRange::new(key, key);
                self.keys = Some(key_hull(self.keys.unwrap_or(only), only));
                self.entries.push(Entry::new(key, self.block_count));
            }
            let mut last_name = None;
            for span in &spans {
                let resource = span.shared.resource;
                outline.add(services.of(resource), &span.header, span.is_error());
                self.minutes.add(span.header.start.minute());
                indexer.add(span);
                if last_name.replace(services.name_of(resource)) != last_name {
                    named.extend(last_name);
                }
            }
            let pieces = row_block::encode(&all.catalog, &services, &spans, &mut self.encoder);
            outline.end(pieces.map(|piece| self.file.push(&piece)), is_late, &mut section);
            self.block_count += 1;
            zone_spans += spans.len();
            if zone_spans >= ZONE_SPANS || done == ordered.len() {
                let end = section.blocks.len() as u32;
                indexer.index.end_zone(zone_start..end);
                zone_start = end;
                zone_spans = 0;
            }
            budget::give_way().await;
        }
        self.merge_bytes += (all.catalog.memory_bytes() + indexer.index.memory_bytes()) as u64;
        let values = indexer.index.take_lists(all.spans.len());
        section.values = indexer.index.finish(SPARSITY, &mut self.file).await;

        let layouts = (0..all.catalog.layouts.values.len() as u32).map(|id| all.catalog.layout(id));
        let mut fields = HashSet::default();
        layouts.flat_map(slots).for_each(|slot| _ = fields.insert((slot.place, slot.key)));
        let mut fields = Vec::from_iter(fields);
        fields.sort_unstable();
        let fields =
            fields.into_iter().map(|(place, key)| Field::new(place, String::from_utf8_lossy(key)));
        section.fields = fields.collect();
        // A service's operations are found by reading its few blocks.
        let services =
            named.into_iter().map(|name| (services.names.values.bytes(name).into(), None));
        let fields = section.fields.iter().cloned().collect();
        (section, TenantNames { fields, services: services.collect(), values })
    }
}

/// Feeds spans to the index of values.
struct Indexer<'a> {
    catalog: &'a Catalog,
    index: ValueIndexWriter,
    /// For each layout, each slot's field and type.
    layouts: Vec<Vec<(Option<u32>, Type)>>,
    /// For each origin, the last zone that has it.
    zones: Vec<u32>,
}

impl<'a> Indexer<'a> {
    fn new(catalog: &'a Catalog) -> Self {
        let mut index = ValueIndexWriter::default();
        let layouts = (0..catalog.layouts.values.len() as u32).map(|id| {
            index.note_layout(catalog.layout(id));
            slots(catalog.layout(id))
                .map(|slot| (index.field(slot.place, slot.key), slot.kind))
                .collect()
        });
        let layouts = layouts.collect();
        let zones = vec![u32::MAX; catalog.origins.values.len()];
        Self { catalog, index, layouts, zones }
    }

    #[inline]
    fn add(&mut self, span: &Span) {
        for origin in [span.shared.resource, span.shared.scope] {
            let zone = self.index.zone();
            if std::mem::replace(&mut self.zones[origin as usize], zone) != zone {
                let (layout, values) = self.catalog.origin_values(origin);
                self.add_values(layout, values);
            }
        }
        self.add_values(span.shared.layout, span.values);
    }

    fn add_values(&mut self, layout: u32, mut values: &[u8]) {
        for &(field, kind) in &self.layouts[layout as usize] {
            if let (Some(field), Some(bytes)) = (field, take_sized(&mut values)) {
                self.index.add(field, kind, bytes);
            }
        }
    }
}
