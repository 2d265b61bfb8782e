//! The one number in which rows of a class may differ.

use std::ops::Range;

use super::variable::{Kind, POWERS};
use crate::cursor::put_bytes;

/// See [`crate::Text::classes`].
#[derive(Default)]
pub struct Measures {
    /// Where each class's text has it, if it does.
    pub(super) places: Vec<Option<(Range<usize>, Kind)>>,
    /// Each row's digits.
    pub(super) digits: Vec<u64>,
}

impl Measures {
    #[inline]
    pub fn vary_in(&self, class: usize) -> bool {
        matches!(self.places.get(class), Some(Some(_)))
    }

    /// What a row's number reads as, unless it has too many digits to tell without reading it.
    #[inline]
    pub fn get(&self, class: usize, row: usize) -> Option<f64> {
        let Some((_, Kind::Number { scale, .. })) = self.places.get(class)? else { return None };
        let digits = Some(self.digits[row]).filter(|&digits| digits < 1 << f64::MANTISSA_DIGITS)?;
        Some(digits as f64 / POWERS[usize::from(*scale)] as f64)
    }

    /// Appends what two classes share, in any blocks, just if their texts differ only in the number.
    pub fn put_likeness(&self, text: &str, class: usize, out: &mut Vec<u8>) {
        let (place, kind) = self.places.get(class).cloned().flatten().unwrap_or((0..0, Kind::End));
        out.extend_from_slice(&kind.to_bytes());
        put_bytes(out, &text.as_bytes()[..place.start]);
        put_bytes(out, &text.as_bytes()[place.end..]);
    }

    /// A class's `text`, or its start, with the row's own number.
    pub fn put_in(&self, text: &str, class: usize, row: usize) -> String {
        let Some(Some((place, kind))) = self.places.get(class) else { return text.into() };
        let mut number = Vec::new();
        kind.write(self.digits[row], &mut number);
        [&text[..place.start], &String::from_utf8_lossy(&number), &text[place.end..]].concat()
    }
}
