//! Reads the parts of format 1 that format 2 does not share: its index and its plain floats.
//!
//! Its filters of labels are passed over, so a selector reads all the blocks of its families.

use treering_core::{Extent, Result};

use crate::{
    codec::{Format, cursor::Cursor, damaged, ids},
    id::Id,
    samples::{Millis, Samples},
    segment::index::{Block, Index},
};

const NEW_TIMES: u8 = 0x80;
/// In place of a width: the floats' bits follow.
const BITS: u8 = 0x0f;
const MAX_SAMPLES: u64 = 1 << 20;

/// Adds up the steps between ids.
pub fn ids(steps: Vec<i64>) -> Vec<Id> {
    let mut id = 0u64;
    let next = |step| {
        id = id.wrapping_add_signed(step);
        Id::from_format1(id)
    };
    steps.into_iter().map(next).collect()
}

pub fn index(cursor: &mut Cursor<'_>) -> Result<Index> {
    let bad = || damaged("a bad index");
    let count = cursor.count()?;
    let mut offset = cursor.varint()? as u32;
    let mut blocks = Vec::with_capacity(count);
    let mut last_id = 0u64;
    let mut first = 0i64;
    for _ in 0..count {
        last_id = last_id.checked_add(cursor.varint()?).ok_or_else(bad)?;
        let first_id = last_id.checked_sub(cursor.varint()?).ok_or_else(bad)?;
        first = first.wrapping_add(cursor.signed()?);
        let time = Millis { first, last: first.wrapping_add(cursor.signed()?) };
        let series = cursor.varint()? as u32;
        let weight = cursor.varint()? as u32;
        let extent = Extent { offset, length: cursor.varint()? as u32 };
        offset = offset.checked_add(extent.length).ok_or_else(bad)?;
        let [first_id, last_id] = [first_id, last_id].map(Id::from_format1);
        blocks.push(Block {
            first_id,
            last_id,
            time,
            series,
            weight,
            extent,
            summary: Default::default(),
            hourly: Default::default(),
            period: crate::codec::hours::Period::Hour,
        });
    }
    Ok(Index(blocks))
}

/// Numbers from the first and from steps of so many bytes.
fn numbers(cursor: &mut Cursor<'_>, first: i64, count: usize, width: u8) -> Result<Vec<i64>> {
    if !matches!(width, 0 | 1 | 2 | 4 | 8) || count == 0 {
        return Err(damaged("a bad series header"));
    }
    let mut numbers = vec![first];
    for _ in 1..count {
        let bytes = cursor.take(width.into())?;
        let mut word = [0; 8];
        word[8 - bytes.len()..].copy_from_slice(bytes);
        let step = i64::from_le_bytes(word).unbounded_shr(64 - 8 * u32::from(width));
        numbers.push(numbers[numbers.len() - 1].wrapping_add(step));
    }
    Ok(numbers)
}

pub fn plain(mut cursor: Cursor<'_>) -> Result<Samples<f64>> {
    let mut samples = Samples::default();
    let mut id = Id::MIN;
    let mut times = Vec::<i64>::new();
    while !cursor.0.is_empty() {
        ids::take(&mut cursor, &mut id, Format::One)?;
        let head = cursor.byte()?;
        if head & NEW_TIMES != 0 {
            let width = cursor.byte()?;
            let count = cursor.varint()?.min(MAX_SAMPLES) as usize;
            let first = times.first().unwrap_or(&0).wrapping_add(cursor.signed()?);
            times = numbers(&mut cursor, first, count, width)?;
        }
        let values: Vec<_> = if head & !NEW_TIMES == BITS {
            let bits = cursor.take(8 * times.len())?.as_chunks().0;
            bits.iter().map(|&bits| f64::from_le_bytes(bits)).collect()
        } else {
            let first = cursor.signed()?;
            let integers = numbers(&mut cursor, first, times.len(), head & !NEW_TIMES)?;
            integers.into_iter().map(|integer| integer as f64).collect()
        };
        samples.push(id, &times, &values);
    }
    Ok(samples)
}
