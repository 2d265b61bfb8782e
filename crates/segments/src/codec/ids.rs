//! Rising ids, each as its step from the one before.

use treering_core::Result;

use super::{
    Format,
    cursor::{Cursor, Put},
};
use crate::id::Id;

/// An even number is twice the step in ordinal. An odd one has the step in group, or is 1 before
/// the step in family and the group. The ordinal then follows in full.
#[inline]
pub fn put(out: &mut Vec<u8>, last: &mut Id, id: Id) {
    if id.prefix() == last.prefix() {
        out.put_varint(u64::from(id.ordinal - last.ordinal) << 1);
    } else if id.family == last.family {
        out.put_varint(u64::from(id.group - last.group) << 1 | 1);
        out.put_varint(id.ordinal.into());
    } else {
        for number in [1, id.family - last.family, id.group, id.ordinal] {
            out.put_varint(number.into());
        }
    }
    *last = id;
}

/// Moves `id` on to the next, and returns it.
#[inline(always)]
pub fn take(cursor: &mut Cursor<'_>, id: &mut Id, format: Format) -> Result<Id> {
    let step = cursor.varint()?;
    if format == Format::One {
        *id = Id::from_format1(id.to_format1().wrapping_add(step));
    } else if step & 1 == 0 {
        id.ordinal = id.ordinal.wrapping_add((step >> 1) as u32);
    } else {
        if step == 1 {
            id.family = id.family.wrapping_add(cursor.varint()? as u32);
            id.group = cursor.varint()? as u32;
        } else {
            id.group = id.group.wrapping_add((step >> 1) as u32);
        }
        id.ordinal = cursor.varint()? as u32;
    }
    Ok(*id)
}

pub fn put_all(out: &mut Vec<u8>, ids: impl ExactSizeIterator<Item = Id>) {
    let mut last = Id::MIN;
    out.put_varint(ids.len() as u64);
    ids.for_each(|id| put(out, &mut last, id));
}

#[inline]
pub fn take_all(cursor: &mut Cursor<'_>) -> Result<Vec<Id>> {
    let mut ids = vec![Id::MIN; cursor.count()?];
    let mut last = Id::MIN;
    let mut local_cursor = *cursor;
    for id in &mut ids {
        *id = take(&mut local_cursor, &mut last, Format::Two)?;
    }
    *cursor = local_cursor;
    Ok(ids)
}
