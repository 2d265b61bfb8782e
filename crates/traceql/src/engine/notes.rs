//! The event and link through which a span matched, which are the ones to show or group by.

use foldhash::HashMap;

use super::{Row, frame::At};

/// Of several notes on one span, the first counts.
#[derive(Default)]
pub struct Notes(HashMap<Row, [Option<u32>; 2]>);

impl Notes {
    /// With the room that a table leaves free.
    pub const BYTES_PER_SPAN: usize = 2 * size_of::<At>();

    pub fn note(&mut self, at: At) {
        let kept = self.0.entry(at.row).or_default();
        *kept = [kept[0].or(at.items[0]), kept[1].or(at.items[1])];
    }

    /// Takes what `other` has on these rows.
    pub fn add(&mut self, other: &Self, rows: &[Row]) {
        if !other.0.is_empty() {
            let noted = rows.iter().filter(|row| other.0.contains_key(row));
            noted.for_each(|&row| self.note(other.at(row)));
        }
    }

    /// The span, with the event and link that matched, if any did.
    #[inline]
    pub fn at(&self, row: Row) -> At {
        let items = if self.0.is_empty() { None } else { self.0.get(&row).copied() };
        At { row, items: items.unwrap_or_default() }
    }
}
