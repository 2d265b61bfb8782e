//! The disk cache's files: a ring of regions, each a run of entries. One thread changes them.
//!
//! Nothing here trusts the disk. A failed write loses its entry, and a read gives a block only if
//! its checksum holds.

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3;

/// The least size of a region, which is the unit of eviction and the limit on an entry.
pub const REGION_BYTES: u64 = 16 << 20;
/// Each region is an open file, so a large cache has larger regions rather than more.
const MAX_REGIONS: u64 = 2048;
const REGION_PREFIX: &str = "region-";
/// The files of earlier releases. They are deleted, since they may hold records that must be erased.
const FORMER_PREFIX: &str = "foyer-";
/// An entry begins with its key (16 bytes), its checksum (16) and its block's length (4).
const HEADER_BYTES: usize = 36;

/// Tells one cluster's blocks from another's that have the same key.
pub type ClusterId = [u8; 16];

/// Where each key's entry was written.
pub type Index = Arc<Mutex<HashMap<u128, Place>>>;

#[derive(Clone)]
pub struct Place {
    file: Arc<File>,
    offset: u64,
    block_bytes: u32,
}

struct Header {
    key: u128,
    checksum: u128,
    block_bytes: u32,
}

impl Header {
    fn of(cluster: &ClusterId, key: u128, block: &[u8]) -> Self {
        let mut hasher = Xxh3::new();
        hasher.update(cluster);
        hasher.update(&key.to_le_bytes());
        hasher.update(block);
        Self { key, checksum: hasher.digest128(), block_bytes: block.len() as u32 }
    }

    fn encode(&self) -> Vec<u8> {
        [&self.key.to_le_bytes()[..], &self.checksum.to_le_bytes(), &self.block_bytes.to_le_bytes()]
            .concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (key, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        Some(Self {
            key: u128::from_le_bytes(*key),
            checksum: u128::from_le_bytes(*checksum),
            block_bytes: u32::from_le_bytes(*rest.first_chunk()?),
        })
    }
}

impl Place {
    /// Gives `None` if the entry is damaged, or is another key's or another cluster's.
    pub fn read(&self, cluster: &ClusterId, key: u128) -> io::Result<Option<Bytes>> {
        let mut entry = vec![0; HEADER_BYTES + self.block_bytes as usize];
        self.file.read_exact_at(&mut entry, self.offset)?;
        let stored = Header::decode(&entry).map(|header| header.checksum);
        let block = Bytes::from(entry).slice(HEADER_BYTES..);
        Ok((stored == Some(Header::of(cluster, key, &block).checksum)).then_some(block))
    }
}

struct Region {
    file: Arc<File>,
    bytes: u64,
    keys: Vec<u128>,
}

pub struct Regions {
    dir: PathBuf,
    region_bytes: u64,
    most_regions: usize,
    index: Index,
    /// By the number in their files' names, so the oldest is first.
    regions: BTreeMap<u64, Region>,
    /// Whether entries may be added to the newest region. One whose end is in doubt takes no more.
    is_newest_open: bool,
}

impl Regions {
    pub fn new(dir: &Path, most_bytes: u64, index: Index) -> Self {
        let region_bytes = REGION_BYTES.max(most_bytes / MAX_REGIONS);
        Self {
            dir: dir.into(),
            region_bytes,
            most_regions: (most_bytes / region_bytes) as usize,
            index,
            regions: BTreeMap::new(),
            is_newest_open: false,
        }
    }

    /// Takes up the entries that an earlier process left.
    pub fn recover(&mut self) -> io::Result<()> {
        self.remove_files(FORMER_PREFIX)?;
        let names = self.names(REGION_PREFIX)?;
        let numbers = names.iter().filter_map(|name| name[REGION_PREFIX.len()..].parse().ok());
        let mut numbers = Vec::from_iter(numbers);
        numbers.sort_unstable();
        for number in numbers {
            let file = Arc::new(File::open(self.path(number))?);
            let mut region = Region { file, bytes: 0, keys: Vec::new() };
            let end = region.file.metadata()?.len().min(self.region_bytes);
            while let Some(header) = region.next_header(end) {
                region.add(&header, &self.index);
            }
            self.regions.insert(number, region);
            self.keep_newest(self.most_regions);
        }
        Ok(())
    }

    /// After an error the oldest region is given up, so that the ring shrinks to fit a full disk.
    pub fn append(&mut self, cluster: &ClusterId, key: u128, block: &[u8]) -> io::Result<()> {
        self.try_append(&Header::of(cluster, key, block), block).inspect_err(|_| {
            self.is_newest_open = false;
            self.keep_newest(self.regions.len().saturating_sub(1));
        })
    }

    /// Deletes every region's file, also one that could not be recovered.
    pub fn clear(&mut self) -> io::Result<()> {
        self.is_newest_open = false;
        self.regions.clear();
        self.index.lock().clear();
        self.remove_files(REGION_PREFIX)
    }

    fn try_append(&mut self, header: &Header, block: &[u8]) -> io::Result<()> {
        let entry_bytes = (HEADER_BYTES + block.len()) as u64;
        let Some(last_offset) = self.region_bytes.checked_sub(entry_bytes) else { return Ok(()) };
        let newest = self.regions.values().next_back().filter(|_| self.is_newest_open);
        if newest.is_none_or(|region| region.bytes > last_offset) {
            self.begin_region()?;
        }
        let region = self.regions.values_mut().next_back().expect("a region is open");
        (&*region.file).write_all(&header.encode())?;
        (&*region.file).write_all(block)?;
        region.add(header, &self.index);
        Ok(())
    }

    fn begin_region(&mut self) -> io::Result<()> {
        let number = self.regions.keys().next_back().map_or(0, |newest| newest.saturating_add(1));
        self.keep_newest(self.most_regions - 1);
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).truncate(true);
        let file = Arc::new(file.open(self.path(number))?);
        self.regions.insert(number, Region { file, bytes: 0, keys: Vec::new() });
        self.is_newest_open = true;
        Ok(())
    }

    fn keep_newest(&mut self, count: usize) {
        while self.regions.len() > count
            && let Some((number, region)) = self.regions.pop_first()
        {
            let mut index = self.index.lock();
            for key in &region.keys {
                if index.get(key).is_some_and(|place| Arc::ptr_eq(&place.file, &region.file)) {
                    index.remove(key);
                }
            }
            drop(index);
            // A file that stays is found again by `clear`, and by the next process.
            _ = fs::remove_file(self.path(number));
        }
    }

    fn path(&self, number: u64) -> PathBuf {
        self.dir.join(format!("{REGION_PREFIX}{number}"))
    }

    fn names(&self, prefix: &str) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.dir)?.collect::<io::Result<Vec<_>>>()?;
        let names = entries.into_iter().filter_map(|entry| entry.file_name().into_string().ok());
        Ok(names.filter(|name| name.starts_with(prefix)).collect())
    }

    fn remove_files(&self, prefix: &str) -> io::Result<()> {
        self.names(prefix)?.iter().try_for_each(|name| fs::remove_file(self.dir.join(name)))
    }
}

impl Region {
    /// The header after the known entries, if its entry lies wholly before `end`.
    fn next_header(&self, end: u64) -> Option<Header> {
        let mut bytes = [0; HEADER_BYTES];
        self.file.read_exact_at(&mut bytes, self.bytes).ok()?;
        let room = end.checked_sub(self.bytes + HEADER_BYTES as u64)?;
        Header::decode(&bytes).filter(|header| u64::from(header.block_bytes) <= room)
    }

    fn add(&mut self, header: &Header, index: &Index) {
        let block_bytes = header.block_bytes;
        let place = Place { file: self.file.clone(), offset: self.bytes, block_bytes };
        // Dropped after the lock, since closing a file can wait for the disk.
        let _replaced = index.lock().insert(header.key, place);
        self.keys.push(header.key);
        self.bytes += HEADER_BYTES as u64 + u64::from(block_bytes);
    }
}
