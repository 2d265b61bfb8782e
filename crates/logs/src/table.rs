//! A database's unflushed lines: parts as they arrived, until they are packed into blocks.
//!
//! The lock is held only to copy or to swap a few pointers.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use treering_core::{
    Error, Extent, FileList, FileMeta, Query, Refusals, Result, Selection, TimeRange, Timestamp,
    wire,
};
use treering_engine::{Bounds, Fate, Log, Outcome, Table, Together, View, mixed};
use treering_files::{FileWriter, Files, Weigh};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    active::{ActiveStreams, Tenure},
    admit::{Admitted, admit},
    compact::{count_repeats, merge},
    head::{Generation, Head},
    id_set::IdSetWriter,
    lone_line::{self, LoneLine},
    number_index::MovedNumbers,
    pack::Purpose,
    page::PlainRoom,
    part::Part,
    reply,
    twins::{Clocks, RecentLines, Shares},
};

pub(crate) struct LogTable {
    head: Mutex<Head>,
    active: Arc<ActiveStreams>,
    searches: Shares,
    plain_room: PlainRoom,
    /// Tells the searches over its files from all others. Only a flush keeps it, since that removes no line.
    search_seed: AtomicU64,
    tenure: Tenure,
    files: Files,
    /// Together they have every line.
    stored: Mutex<(RecentLines, FileList)>,
    /// Since the last flush.
    was_read: AtomicBool,
}

/// The lines of one part that are repeats.
struct Named(Refusals);

impl Weigh for Named {
    fn weight_bytes(&self) -> usize {
        let examples: usize = self.0.iter().map(|refusal| refusal.example.len()).sum();
        size_of::<Self>() + examples + 2 * size_of_val(&*self.0.rows)
    }
}

/// A damaged file fails the queries that need it, and stops no write.
fn unless_damage(search: Result<()>) -> Result<()> {
    match search {
        Err(Error::Unavailable(_) | Error::Overloaded(_)) => search,
        Ok(()) | Err(_) => Ok(()),
    }
}

fn new_search_seed() -> u64 {
    static SEEDS: AtomicU64 = AtomicU64::new(0);
    SEEDS.fetch_add(1, Relaxed)
}

impl LogTable {
    pub fn new(
        active: Arc<ActiveStreams>,
        searches: Shares,
        plain_room: PlainRoom,
        files: Files,
        list: FileList,
    ) -> Self {
        let stored = Mutex::new((RecentLines::after(&list), list));
        let (head, tenure, was_read) = Default::default();
        let search_seed = new_search_seed().into();
        Self { head, active, searches, plain_room, search_seed, tenure, files, stored, was_read }
    }

    fn clocks<'a>(&self, part: &'a [u8]) -> Clocks<'a> {
        let lines = LoneLine::all_in(part);
        if lines.is_empty() { Clocks::default() } else { self.stored.lock().0.clocks(lines) }
    }

    /// Logs as one record the parts whose lone lines are settled. The others are to be written alone.
    fn append<'a>(
        &'a self,
        parts: Vec<Option<Result<Bytes>>>,
        bounds: Bounds,
        log: &dyn Log,
    ) -> Together<'a> {
        let now = log.now();
        let mut records = Vec::with_capacity(parts.len());
        let mut whole_time = TimeRange::EMPTY;
        let mut take = |part: Option<Result<Bytes>>| {
            let Some(part) = part else { return Ok(Fate::Alone) };
            let Admitted { record, time, mut refusals, first_rows } =
                admit(part?, bounds, now, &self.active, &self.tenure)?;
            if time.is_empty() {
                return Ok(Fate::Decided(Ok(Outcome { refusals, ..Outcome::default() })));
            }
            records.push(record.clone());
            whole_time = whole_time.hull(time);
            Ok(Fate::Checked(Box::pin(async move {
                self.name_repeats(&record, &first_rows, &mut refusals).await?;
                Ok(Outcome { refusals, ..Outcome::default() })
            })))
        };
        let fate = |part| take(part).unwrap_or_else(|error| Fate::Decided(Err(error)));
        let fates = parts.into_iter().map(fate).collect();
        let applied = (!records.is_empty()).then(|| log.append(mixed::join(&records), whole_time));
        Together { applied, fates }
    }

    /// Names the lines of an applied record that may be twins, and count once.
    async fn name_repeats(
        &self,
        record: &[u8],
        first_rows: &[u32],
        refusals: &mut Refusals,
    ) -> Result<()> {
        let (mut suspects, list, seed) = {
            let (recent, list) = &*self.stored.lock();
            let suspects = recent.suspects(Part::parse(record)?, first_rows)?;
            (suspects, list.clone(), self.search_seed.load(Relaxed))
        };
        if !suspects.iter().any(|suspect| suspect.may_be_in_files) {
            suspects.iter().for_each(|suspect| suspect.name_repeats(refusals));
            return Ok(());
        }
        let search = async {
            let mut named = Refusals::default();
            unless_damage(self.searches.find_in_files(&mut suspects, &self.files, &list).await)?;
            suspects.iter().for_each(|suspect| suspect.name_repeats(&mut named));
            Ok(Named(named))
        };
        // A search can outlast its request. If each retry began another, none would ever end in time.
        let key = xxh3_128(&wire::encode(&(seed, xxh3_128(record), first_rows)));
        let named = Box::pin(self.files.cache().get_or_load(key, Extent::default(), search));
        refusals.merge(named.await?.0.clone());
        Ok(())
    }

    fn snapshot(&self) -> Head {
        self.head.lock().clone()
    }

    /// Packs one generation batch by batch, and returns it as it then is.
    async fn pack(&self, is_frozen: bool, purpose: Purpose<'_>) -> Result<Generation> {
        let of: fn(&mut Head) -> &mut Generation =
            if is_frozen { |head| &mut head.frozen } else { |head| &mut head.live };
        loop {
            // This copy outlives the lock, and so frees the parts outside it.
            let before = of(&mut self.head.lock()).clone();
            let Some((chunks, packed)) = before.pack_batch(is_frozen, purpose).await? else {
                return Ok(before);
            };
            let packed = Arc::new(packed);
            let mut head = self.head.lock();
            if of(&mut head).number == before.number {
                of(&mut head).replace(chunks, packed.clone());
                count_repeats(packed.repeats);
            }
        }
    }
}

#[async_trait]
impl Table for LogTable {
    async fn write(&self, part: Bytes, bounds: Bounds, log: &dyn Log) -> Result<Outcome> {
        let mut clocks = self.clocks(&part);
        if clocks.need_files() {
            let list = self.stored.lock().1.clone();
            unless_damage(Box::pin(clocks.ask_files(&self.searches, &self.files, &list)).await)?;
        }
        let settled = Some(lone_line::settle(&part, &clocks.fine));
        let outcome = self.append(vec![settled], bounds, log).only_outcome().await?;
        self.stored.lock().0.note_clocks(&clocks);
        Ok(outcome)
    }

    fn write_together<'a>(
        &'a self,
        parts: &[Bytes],
        bounds: Bounds,
        log: &dyn Log,
    ) -> Together<'a> {
        let settle = |part: &Bytes| {
            let clocks = self.clocks(part);
            (!clocks.need_files()).then(|| lone_line::settle(part, &clocks.fine))
        };
        self.append(parts.iter().map(settle).collect(), bounds, log)
    }

    fn apply(&self, record: Bytes) -> Result<()> {
        for part in mixed::split(&record)? {
            self.stored.lock().0.note(Part::parse(&part)?)?;
            self.head.lock().push(part);
        }
        Ok(())
    }

    fn remember(&self, record: &Bytes) -> Result<()> {
        let note = |part: &Bytes| self.stored.lock().0.note(Part::parse(part)?);
        mixed::split(record)?.iter().try_for_each(note)
    }

    fn freeze(&self) {
        self.head.lock().freeze();
        self.stored.lock().0.freeze();
    }

    fn turn_follower(&self) -> bool {
        self.tenure.end();
        true
    }

    async fn tidy(&self) -> Result<()> {
        self.pack(false, Purpose::Keep(&self.plain_room)).await.map(drop)
    }

    async fn preheat(&self, _hints: &Bytes) -> Result<bool> {
        self.pack(false, Purpose::Follow(&self.plain_room)).await.map(|_| false)
    }

    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let sources: Vec<_> = self.pack(true, Purpose::Flush).await?.sources().collect();
        let meta = FileMeta { sequence, ..FileMeta::default() };
        merge(
            &sources,
            (meta, IdSetWriter::Fresh(Vec::new()), MovedNumbers::default()),
            (Timestamp::MIN, &Default::default()),
            out,
        )
        .await
    }

    fn committed(&self, list: FileList, flushed: bool) {
        let mut stored = self.stored.lock();
        stored.1 = list;
        if flushed {
            stored.0.flushed();
            drop(stored);
            self.was_read.store(false, Relaxed);
            // Freeing takes long enough to hold up `apply`, so it comes after the lock.
            let _released = std::mem::take(&mut self.head.lock().frozen);
        } else {
            self.search_seed.store(new_search_seed(), Relaxed);
        }
    }

    async fn unflushed(&self, selection: &Selection, query: &Query) -> Result<Bytes> {
        self.was_read.store(true, Relaxed);
        reply::encode(self.snapshot(), selection, query).await
    }

    fn view(&self) -> Option<View> {
        self.was_read.store(true, Relaxed);
        Some(Arc::new(self.snapshot()))
    }

    fn read_hints(&self) -> Option<Bytes> {
        self.was_read.load(Relaxed).then(Bytes::new)
    }

    fn memory_bytes(&self) -> usize {
        let marks = self.stored.lock().0.memory_bytes();
        self.snapshot().memory_bytes() + marks
    }
}
