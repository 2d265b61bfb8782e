//! The stored form of a span, resource or scope: a layout, which lists each value's place, type
//! and key, and the values themselves. Protobuf's spelling is gone, but attributes keep their order.

use treering_columns::cursor::put_bytes;

use crate::{
    Place, Value,
    value::{Type, put_number, take_sized},
};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Slot<'a> {
    pub place: Place,
    pub kind: Type,
    pub key: &'a [u8],
}

impl Slot<'_> {
    #[inline(always)]
    pub fn put(self, layout: &mut Vec<u8>) {
        layout.extend_from_slice(&[self.place as u8, self.kind as u8]);
        put_bytes(layout, self.key);
    }
}

pub(crate) fn slots(mut layout: &[u8]) -> impl Iterator<Item = Slot<'_>> {
    std::iter::from_fn(move || {
        let place = Place::from_stored(*layout.split_off_first()?)?;
        let kind = Type::from_stored(*layout.split_off_first()?)?;
        Some(Slot { place, kind, key: take_sized(&mut layout)? })
    })
}

/// Tells which event or link each slot of a layout belongs to, when shown them in order.
#[derive(Default)]
pub(crate) struct Items {
    opener: Option<Place>,
    ordinal: u32,
}

impl Items {
    pub fn ordinal_of(&mut self, place: Place) -> u32 {
        if place.item_opener() != self.opener {
            *self = Self { opener: place.item_opener(), ordinal: 0 };
        } else if Some(place) == self.opener {
            self.ordinal += 1;
        }
        self.ordinal
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Record<'a> {
    pub layout: &'a [u8],
    pub values: &'a [u8],
}

impl<'a> Record<'a> {
    pub fn cells(mut self) -> impl Iterator<Item = (Slot<'a>, &'a [u8])> {
        slots(self.layout).map(move |slot| (slot, take_sized(&mut self.values).unwrap_or_default()))
    }

    pub fn entries(self) -> impl Iterator<Item = (Place, &'a str, Value<'a>)> {
        self.cells().map(|(slot, bytes)| {
            let key = str::from_utf8(slot.key).unwrap_or_default();
            (slot.place, key, Value::read(slot.kind, bytes))
        })
    }
}

#[derive(Default)]
pub(crate) struct RecordBuilder {
    pub layout: Vec<u8>,
    pub values: Vec<u8>,
    pub slots: usize,
}

impl RecordBuilder {
    pub fn clear(&mut self) {
        self.layout.clear();
        self.values.clear();
        self.slots = 0;
    }

    pub fn record(&self) -> Record<'_> {
        Record { layout: &self.layout, values: &self.values }
    }

    /// Adds the slot of a value that the caller appends.
    #[inline(always)]
    pub fn slot(&mut self, place: Place, kind: Type, key: &[u8]) {
        self.start_slot(place, kind);
        if key.is_empty() { self.layout.push(0) } else { put_bytes(&mut self.layout, key) }
    }

    /// Adds the slot of a value whose key the caller appends too.
    #[inline(always)]
    pub fn start_slot(&mut self, place: Place, kind: Type) {
        self.layout.extend_from_slice(&[place as u8, kind as u8]);
        self.slots += 1;
    }

    #[inline(always)]
    pub fn push(&mut self, place: Place, kind: Type, key: &[u8], value: &[u8]) {
        self.slot(place, kind, key);
        put_bytes(&mut self.values, value);
    }

    #[inline(always)]
    pub fn number(&mut self, place: Place, number: u64) {
        self.slot(place, Type::Int, b"");
        put_number(&mut self.values, number);
    }
}
