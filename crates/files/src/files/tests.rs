//! Counts the requests that reads make, beside each other and through the caches.

use std::{collections::HashMap, time::Duration};

use async_trait::async_trait;
use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use parking_lot::Mutex;

use super::*;

#[derive(Default)]
struct FakeDisk(Mutex<HashMap<u128, Bytes>>);

#[async_trait]
impl Disk for FakeDisk {
    async fn get(&self, key: u128) -> Option<Bytes> {
        self.0.lock().get(&key).cloned()
    }

    fn put(&self, key: u128, block: &[u8]) {
        self.0.lock().insert(key, Bytes::copy_from_slice(block));
    }

    async fn clear(&self) {
        self.0.lock().clear();
    }
}

struct Stored {
    files: Files,
    query: Query,
    file: FileMeta,
    extents: Vec<Extent>,
    blocks: Vec<Bytes>,
}

/// One file of four blocks, in a store that takes 50 ms, and nothing in memory.
async fn store(content: &str, disk: Option<Arc<FakeDisk>>) -> Stored {
    let wait_get_per_call = Duration::from_millis(50);
    let store = ThrottledStore::new(
        InMemory::new(),
        ThrottleConfig { wait_get_per_call, ..Default::default() },
    );
    let cache = Cache::new(1 << 20);
    let query = Query::default();
    disk.into_iter().for_each(|disk| cache.attach(disk));
    let files = Files::new(Arc::new(store), cache, "db".into()).for_query(&query);
    let blocks: Vec<_> = (0..4).map(|n| Bytes::from(format!("{content} {n}"))).collect();
    let mut builder = FileBuilder::default();
    let extents = blocks.iter().map(|block| builder.push(block)).collect();
    let file = files.writer("1-0".into()).put(builder, FileMeta::default()).await.unwrap();
    files.cache.clear_memory();
    Stored { files, query, file, extents, blocks }
}

impl Stored {
    async fn check(&self, part: Range<usize>) {
        let read = self.files.blocks(&self.file, &self.extents[part.clone()]).await.unwrap();
        assert_eq!(read, self.blocks[part]);
    }

    async fn requests_with_empty_memory(&self) -> u64 {
        self.files.cache.clear_memory();
        let before = self.query.stats().requests;
        self.check(0..4).await;
        self.query.stats().requests - before
    }
}

#[tokio::test]
async fn only_the_chosen_files_get_a_storage_class() {
    let store = Arc::new(InMemory::new());
    let files = Files::new(store.clone(), Cache::new(1 << 20), "db".into());
    let writer = files.writer("1-0".into());
    let writer = writer.with_classes(|file| (file.size > 100).then(|| "STANDARD_IA".into()));
    for (length, expected) in [(10, None), (1000, Some("STANDARD_IA"))] {
        let mut builder = FileBuilder::default();
        builder.push(&vec![0; length]);
        let file = writer.put(builder, FileMeta::default()).await.unwrap();
        let attributes = store.get(&files.path(&file)).await.unwrap().attributes;
        assert_eq!(attributes.get(&Attribute::StorageClass).map(AsRef::as_ref), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn readers_of_the_same_blocks_share_one_request() {
    let stored = store("a", None).await;
    futures::join!(stored.check(0..3), stored.check(1..2), stored.check(0..3));
    assert_eq!(stored.query.stats().requests, 1);
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_stalls_or_is_cancelled_holds_up_no_other() {
    let stored = store("a", None).await;
    let mut stalled = Box::pin(stored.check(0..2));
    assert!(futures::poll!(&mut stalled).is_pending());
    stored.check(0..1).await;

    let mut cancelled = Box::pin(stored.check(2..4));
    let mut second = Box::pin(stored.check(3..4));
    assert!(
        futures::poll!(&mut cancelled).is_pending() && futures::poll!(&mut second).is_pending()
    );
    drop(cancelled);
    second.await;
    assert_eq!(stored.query.stats().requests, 2);
}

#[tokio::test(start_paused = true)]
async fn the_disk_spares_requests_until_its_copies_are_damaged() {
    let disk = Arc::new(FakeDisk::default());
    let stored = store("a", Some(disk.clone())).await;
    assert_eq!(stored.requests_with_empty_memory().await, 1);
    let damages: [fn(&Bytes) -> Bytes; 3] = [
        |block| [&[!block[0]], &block[1..]].concat().into(),
        |block| block.slice(1..),
        // An empty block and its checksum.
        |_| Bytes::from_static(&[0; 4]),
    ];
    for damage in damages {
        assert_eq!(stored.requests_with_empty_memory().await, 0);
        disk.0.lock().values_mut().for_each(|block| *block = damage(block));
        assert_eq!(stored.requests_with_empty_memory().await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_of_the_same_name_and_size_does_not_meet_the_old_ones_blocks() {
    let disk = Arc::new(FakeDisk::default());
    for content in ["old", "new"] {
        assert_eq!(store(content, Some(disk.clone())).await.requests_with_empty_memory().await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pass_leaves_nothing_in_either_cache() {
    let disk = Arc::new(FakeDisk::default());
    let stored = store("a", Some(disk.clone())).await;
    stored.files.passing().blocks(&stored.file, &stored.extents).await.unwrap();
    assert_eq!((stored.files.cache.used_bytes(), disk.0.lock().len()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_file_that_was_swapped_for_one_with_blocks_as_long_fails_its_check() {
    let old = store("old", None).await;
    let new = store("new", None).await;
    assert_eq!(new.files.verify(&new.file).await, Ok(()));
    assert!(matches!(new.files.verify(&old.file).await, Err(Error::Corrupt(_))));
}

#[tokio::test(start_paused = true)]
async fn an_impossible_extent_is_damage_and_costs_no_request() {
    let Stored { files, query, file, .. } = store("a", None).await;
    for (offset, length) in [(8, 0), (8, 3), (file.size as u32, 4), (8, u32::MAX)] {
        let read = files.block(&file, Extent { offset, length }).await;
        assert!(matches!(read, Err(Error::Corrupt(cause)) if cause.contains("db/1-0-0")));
    }
    assert_eq!(query.stats().requests, 0);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_cut_short_anywhere_is_named_as_damaged() {
    let Stored { files, file, extents, .. } = store("block", None).await;
    let path = files.path(&file);
    let whole = files.store.get(&path).await.unwrap().bytes().await.unwrap();
    for length in 0..whole.len() {
        files.store.put(&path, whole.slice(..length).into()).await.unwrap();
        let error = files.block(&file, extents[3]).await.unwrap_err();
        assert!(matches!(&error, Error::Corrupt(why) if why.contains("db/1-0-0")), "{error:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_written_file_stays_in_memory_only_if_a_query_reads_it() {
    let files = Files::new(Arc::new(InMemory::new()), Cache::new(1 << 20), "db".into());
    let out = files.writer("own".into());
    let query = Query::default();
    let put = async || {
        let mut builder = FileBuilder::default();
        let extent = builder.push(b"block");
        (out.put(builder, FileMeta::default()).await.unwrap(), extent)
    };
    let requests_after = async |(file, extent): &(FileMeta, Extent)| {
        files.for_query(&query).block(file, *extent).await.unwrap();
        query.stats().requests
    };
    let queried = put().await;
    let compacted = put().await;
    assert_eq!(requests_after(&queried).await, 0);
    files.passing().block(&compacted.0, compacted.1).await.unwrap();

    tokio::time::sleep(Duration::from_secs(121)).await;
    let fresh = put().await;
    assert_eq!([requests_after(&queried).await, requests_after(&fresh).await], [0, 0]);
    assert_eq!(requests_after(&compacted).await, 1);
}

#[tokio::test(start_paused = true)]
async fn blocks_between_those_wanted_are_kept_if_sound_and_while_there_is_room() {
    let stored = store("a", None).await;
    let Stored { files, query, file, extents, blocks } = &stored;
    let misplaced = Extent { length: extents[1].length - 1, ..extents[1] };
    let ends = [extents[0], extents[3]];
    let within = |_| vec![misplaced, extents[1], extents[2]];
    let read = files.blocks_and_gaps(file, &ends, &within).await.unwrap();
    assert_eq!(read, [blocks[0].clone(), blocks[3].clone()]);
    stored.check(0..4).await;
    assert_eq!(query.stats().requests, 1);
    assert!(matches!(files.block(file, misplaced).await, Err(Error::Corrupt(_))));

    files.cache.clear_memory();
    let ballast = Arc::new(Block(vec![0; 8 << 10].into()));
    (0..1000).for_each(|object| files.cache.insert(object, Extent::default(), ballast.clone()));
    files.blocks_and_gaps(file, &ends, &within).await.unwrap();
    assert!(files.cache.get::<Block>(files.identity(file), extents[1]).is_none());
}

#[tokio::test(start_paused = true)]
async fn a_replaced_file_leaves_memory_with_all_that_was_decoded_from_it_and_no_other_does() {
    let Stored { files, file, extents, blocks, .. } = store("a", None).await;
    let neighbour = FileMeta { name: "other".into(), ..file.clone() };
    files.keep_derived(&neighbour, extents[0], 1, Block("kept".into()));
    let before = files.cache.used_bytes();
    files.blocks(&file, &extents).await.unwrap();
    files.keep_derived(&file, extents[0], 1, Block("column".into()));
    assert!(files.cache.used_bytes() > before);

    files.forget(&file);
    assert_eq!(files.cache.used_bytes(), before);
    assert!(files.derived::<Block>(&neighbour, extents[0], 1).is_some());
    // A query that began before the compaction still reads it.
    assert_eq!(files.blocks(&file, &extents).await.unwrap(), blocks);
}

#[derive(Clone, Default)]
struct FakeShelf(Arc<Mutex<HashMap<u128, Bytes>>>);

#[async_trait]
impl crate::Shelf for FakeShelf {
    fn keep(&self, file: u128, bytes: Bytes) {
        self.0.lock().insert(file, bytes);
    }

    fn has(&self, file: u128) -> bool {
        self.0.lock().contains_key(&file)
    }

    async fn read(&self, file: u128, range: Range<u64>) -> Option<Bytes> {
        Some(self.0.lock().get(&file)?.slice(range.start as usize..range.end as usize))
    }

    fn forget(&self, file: u128) {
        self.0.lock().remove(&file);
    }

    fn clear(&self) {
        self.0.lock().clear();
    }
}

/// Another node, which has written one file and counts the calls for it.
struct Author(Bytes, Arc<AtomicU64>);

#[async_trait]
impl crate::Authors for Author {
    fn own_mark(&self) -> u32 {
        1
    }

    async fn read(&self, _: u32, _: u128, range: Range<u64>) -> Option<Bytes> {
        self.1.fetch_add(1, Ordering::Relaxed);
        Some(self.0.slice(range.start as usize..range.end as usize))
    }
}

/// A file of another node's on one that has a disk, and the count of the calls to its author.
async fn store_elsewhere() -> (Stored, Arc<AtomicU64>) {
    let mut stored = store("theirs", None).await;
    let files = &stored.files;
    let bytes = files.store.get(&files.path(&stored.file)).await.unwrap().bytes().await.unwrap();
    stored.file.name += ".00000002";
    files.store.put(&files.path(&stored.file), bytes.clone().into()).await.unwrap();
    let calls = Arc::<AtomicU64>::default();
    files.cache.attach_shelf(FakeShelf::default());
    files.cache.attach_authors(Author(bytes, calls.clone()));
    tokio::spawn(files.cache.clone().keep_copying());
    (stored, calls)
}

#[tokio::test(start_paused = true)]
async fn a_file_is_copied_once_it_is_wanted_or_missed_and_then_needs_no_call() {
    for is_wanted in [true, false] {
        let (stored, calls) = store_elsewhere().await;
        if is_wanted {
            stored.files.want_copy(&stored.file);
        }
        for block in 0..4 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            stored.check(block..block + 1).await;
        }
        assert_eq!(calls.load(Ordering::Relaxed), 1 + u64::from(!is_wanted), "one is the copy");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_is_not_copied() {
    let shelf = FakeShelf::default();
    let Stored { files, file, .. } = store("damaged", None).await;
    files.store.put(&files.path(&file), vec![7; file.size as usize].into()).await.unwrap();
    files.cache.attach_shelf(shelf.clone());
    tokio::spawn(files.cache.clone().keep_copying());
    files.want_copy(&file);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(shelf.0.lock().is_empty());
}
