//! The memory that bodies live in: equal blocks, touched before they are needed and reused for ever.
//!
//! On a virtual machine the first touch of a page can cost 15 µs, so a fresh 4 MB buffer would add 15 ms to a request.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

const BLOCK_BYTES: usize = 32 << 10;
/// As many blocks are kept ready as are in use, within these bounds: 16 to 512 MiB.
const FEWEST_SPARE: usize = 512;
const MOST_SPARE: usize = 16_384;

pub struct Blocks {
    most: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    spare: Vec<Vec<u8>>,
    /// Spare or in use.
    made: usize,
    refilling: bool,
}

impl State {
    fn wants_more(&self, most: usize) -> bool {
        let wanted = (self.made - self.spare.len()).clamp(FEWEST_SPARE, MOST_SPARE);
        self.spare.len() < wanted && self.made < most
    }
}

/// Goes back to its pool when the last reader is done with it.
struct Block {
    bytes: Vec<u8>,
    pool: Arc<Blocks>,
}

impl AsRef<[u8]> for Block {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        self.pool.state.lock().spare.push(std::mem::take(&mut self.bytes));
    }
}

/// Every block is in use, and there may be no more.
pub struct Full;

impl Blocks {
    pub fn new(limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self { most: limit_bytes as usize / BLOCK_BYTES, state: Mutex::default() })
    }

    fn take(self: &Arc<Self>) -> Result<Block, Full> {
        let mut state = self.state.lock();
        let mut bytes = match state.spare.pop() {
            Some(bytes) => bytes,
            None if state.made < self.most => {
                state.made += 1;
                Vec::with_capacity(BLOCK_BYTES)
            }
            None => return Err(Full),
        };
        if !state.refilling && state.wants_more(self.most) {
            state.refilling = true;
            let pool = self.clone();
            tokio::task::spawn_blocking(move || pool.refill());
        }
        bytes.clear();
        Ok(Block { bytes, pool: self.clone() })
    }

    fn refill(&self) {
        loop {
            // Zeros would be left to the kernel, untouched.
            let block = vec![1; BLOCK_BYTES];
            let mut state = self.state.lock();
            state.refilling = state.wants_more(self.most);
            if !state.refilling {
                return;
            }
            state.made += 1;
            state.spare.push(block);
        }
    }
}

/// A body as it arrives. One that is smaller than a block gets an allocation of its own size, and is never refused.
pub struct Incoming {
    pool: Arc<Blocks>,
    small: Option<Vec<u8>>,
    blocks: Vec<Block>,
}

impl Incoming {
    pub fn new(pool: Arc<Blocks>, length: Option<u64>) -> Self {
        let small = length.filter(|&length| length < BLOCK_BYTES as u64);
        let small = small.map(|length| Vec::with_capacity(length as usize));
        Self { pool, small, blocks: Vec::new() }
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> Result<(), Full> {
        if let Some(small) = &mut self.small {
            small.extend_from_slice(bytes);
            return Ok(());
        }
        while !bytes.is_empty() {
            match self.blocks.last_mut().filter(|last| last.bytes.len() < BLOCK_BYTES) {
                Some(last) => {
                    let (now, later) =
                        bytes.split_at(bytes.len().min(BLOCK_BYTES - last.bytes.len()));
                    last.bytes.extend_from_slice(now);
                    bytes = later;
                }
                None => self.blocks.push(self.pool.take()?),
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Vec<Bytes> {
        let blocks = self.blocks.into_iter().map(Bytes::from_owner);
        self.small.map(Bytes::from).into_iter().chain(blocks).collect()
    }
}
