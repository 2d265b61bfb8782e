//! Pages for `logcli`, which must not part identical lines.
//!
//! It asks again from a page's last instant, skips each line of that instant whose text it has
//! printed, and stops at a page with nothing new. Other clients take a short page for the last.

use treering_core::{Error, Result, TimeRange};

use super::request::MAX_ENTRIES;
use crate::{
    syntax::{LineFilter, LineOp, Operand, Stage},
    worker::{Entries, Entry, Source},
};

pub async fn page(task: Entries, source: Source<'_>) -> Result<Vec<Entry>> {
    let mut page = task.clone().fetch(source).await?;
    let instants = page.chunk_by(|a, b| a.time == b.time).count();
    // A full page of one instant either reaches `--limit`, or makes `logcli` ask for a larger `--batch`.
    if page.len() < task.limit || instants == 1 {
        return Ok(page);
    }
    let last_time = page[page.len() - 1].time;
    let cut = page.split_off(page.partition_point(|entry| entry.time != last_time));
    // The first instant may be the one that was printed last, and the page must bring something new.
    if instants == 2 {
        let copies = copies_of(&cut[0], task, source).await?;
        // A template that reads the clock gives another text each time, which `logcli` never skips.
        page.extend(if copies.is_empty() { cut } else { copies });
    }
    Ok(page)
}

/// All of the task's entries that have this one's time and text.
async fn copies_of(entry: &Entry, mut task: Entries, source: Source<'_>) -> Result<Vec<Entry>> {
    let operands = vec![Operand::Text(entry.line.clone())];
    task.logs.stages.push(Stage::Line(LineFilter {
        op: LineOp::Contains,
        negated: false,
        operands,
    }));
    task.time = TimeRange::inclusive(entry.time, entry.time);
    task.limit = MAX_ENTRIES;
    let mut copies = task.fetch(source).await?;
    if copies.len() == MAX_ENTRIES {
        return Err(Error::Limit(format!(
            "{MAX_ENTRIES} lines of one instant are alike, so logcli cannot page through them: \
             narrow the query"
        )));
    }
    copies.retain(|copy| copy.line == entry.line);
    Ok(copies)
}
