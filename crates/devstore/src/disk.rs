//! Keeps each object as a plain file, `BUCKET/KEY.obj`, which appears whole by a rename or not at all.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use anyhow::Context;
use bytes::Bytes;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

/// Directory names never hold a dot. So `..` cannot escape, and the keys `a` and `a/b` can both exist.
const ESCAPED_IN_DIRECTORIES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
const ESCAPED_IN_FILES: &AsciiSet = &ESCAPED_IN_DIRECTORIES.remove(b'.');
const EMPTY_DIRECTORY_NAME: &str = "%";
const SUFFIX: &str = ".obj";
const INCOMING: &str = ".incoming";

pub struct Disk {
    root: PathBuf,
    next_incoming: AtomicU64,
    /// Two stores on one directory would each judge conditions by their own index.
    _lock: File,
}

/// Bytes that are on disk but not yet an object. Dropping it removes them.
pub struct Incoming(PathBuf);

impl Drop for Incoming {
    fn drop(&mut self) {
        // The file is already gone if it became an object. Any other leftover goes at the next start.
        let _ = fs::remove_file(&self.0);
    }
}

impl Disk {
    pub fn open(root: &Path) -> anyhow::Result<Self> {
        let incoming = root.join(INCOMING);
        fs::create_dir_all(&incoming)
            .with_context(|| format!("creating {}", incoming.display()))?;
        let lock = File::create(root.join(".lock"))?;
        lock.try_lock().with_context(|| format!("another store is using {}", root.display()))?;
        for leftover in fs::read_dir(incoming)? {
            fs::remove_file(leftover?.path())?;
        }
        Ok(Self { root: root.to_owned(), next_incoming: AtomicU64::new(0), _lock: lock })
    }

    /// The file of the object `BUCKET/KEY`.
    pub fn path(&self, name: &str) -> PathBuf {
        let (directories, file) = name.rsplit_once('/').unwrap_or(("", name));
        let mut path = self.root.clone();
        for directory in directories.split('/') {
            let escaped = utf8_percent_encode(directory, ESCAPED_IN_DIRECTORIES).to_string();
            path.push(if escaped.is_empty() { EMPTY_DIRECTORY_NAME } else { &escaped });
        }
        path.join(format!("{}{SUFFIX}", utf8_percent_encode(file, ESCAPED_IN_FILES)))
    }

    /// The name of every object.
    pub fn names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        let mut directories = vec![(self.root.clone(), String::new())];
        while let Some((directory, prefix)) = directories.pop() {
            for entry in fs::read_dir(directory)? {
                let entry = entry?;
                let file_name = entry.file_name().to_string_lossy().into_owned();
                let part = percent_decode_str(&file_name).decode_utf8_lossy();
                if entry.file_type()?.is_dir() {
                    let part = if file_name == EMPTY_DIRECTORY_NAME { "" } else { &part };
                    directories.push((entry.path(), format!("{prefix}{part}/")));
                } else if let Some(part) = part.strip_suffix(SUFFIX) {
                    names.push(format!("{prefix}{part}"));
                }
            }
        }
        Ok(names)
    }

    pub fn receive(&self, chunks: &[Bytes], modified: SystemTime) -> io::Result<Incoming> {
        let number = self.next_incoming.fetch_add(1, Ordering::Relaxed);
        let incoming = Incoming(self.root.join(INCOMING).join(number.to_string()));
        let mut file = File::create(&incoming.0)?;
        chunks.iter().try_for_each(|chunk| file.write_all(chunk))?;
        file.set_modified(modified)?;
        Ok(incoming)
    }

    pub fn commit(&self, incoming: &Incoming, name: &str) -> io::Result<()> {
        let path = self.path(name);
        fs::create_dir_all(path.parent().unwrap_or(&self.root))?;
        fs::rename(&incoming.0, path)
    }
}
