//! Reading and writing a database's checksummed files, through caches in memory and on disk.

mod asks;
mod cache;
mod files;

pub use asks::Asks;
pub use cache::{Authors, Cache, Disk, Shelf, Weigh};
pub use files::{FileWriter, Files};
