//! Reads a manifest of format 1, which lists every file, and a log for each owner.

use object_store::path::Path;
use treering_core::{FileList, Result, Timestamp};
use treering_map::{Token, layout};
use treering_wal::Source;

use super::{LogEntry, Manifest, Position, TableEntry};

pub(super) const MAGIC: &layout::Magic = b"TRMANI\x01\x00";

/// Each log's token and seal.
type Logs = Vec<(Token, Option<u64>)>;
/// Each signal's files, their version, and its replay point.
type Tables = [(FileList, u64, Position); 3];

pub(super) fn decode(bytes: &[u8], at: &Path) -> Result<Manifest> {
    let (version, token, mut logs, tables, next_sequence, last_flush) =
        layout::decode::<(u64, Token, Logs, Tables, u64, Option<Timestamp>)>(MAGIC, bytes, at)?;
    // An owner wrote nothing until it had recorded the end of the log before its own.
    if let Some(open) = logs.iter().position(|(_, end)| end.is_none()) {
        logs.truncate(open + 1);
    }
    let logs =
        logs.into_iter().map(|(token, end)| LogEntry { token, source: Source::Format1 { end } });
    let tables = tables.map(|(list, version, replay_from)| {
        let mut table = TableEntry { version, replay_from, ..TableEntry::default() };
        table.files.set(list);
        table
    });
    let mut manifest = Manifest {
        skipped: Vec::new(),
        version,
        token,
        logs: logs.collect(),
        tables,
        next_sequence,
        last_flush,
        lost_samples: None,
        ..Manifest::default()
    };
    manifest.drop_flushed_logs();
    Ok(manifest)
}
