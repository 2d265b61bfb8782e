//! The memory that one flush or compaction may hold, from which it takes the size of all its buffers.

/// Engines state their buffers' sizes for a workspace of this much, and gain nothing from more.
const AMPLE_BYTES: u64 = 512 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Workspace {
    pub bytes: u64,
}

impl Workspace {
    /// No engine plans a job that needs more.
    pub const LARGEST: Self = Self { bytes: 1 << 30 };

    /// A size that suits an ample workspace, reduced in proportion for a smaller one.
    #[inline]
    pub fn scaled(self, size: usize) -> usize {
        (size as u64 * self.bytes.min(AMPLE_BYTES)).div_ceil(AMPLE_BYTES) as usize
    }
}

impl Default for Workspace {
    fn default() -> Self {
        Self::LARGEST
    }
}
