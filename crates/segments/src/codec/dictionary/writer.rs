//! Splits series' labels into columns of distinct values.

use foldhash::{HashMap, HashMapExt};
use treering_core::LabelsRef;

use super::{NEW_VALUE, TENANT_COLUMN};
use crate::{
    codec::{
        cursor::{Put, zigzag},
        ids,
    },
    id::Id,
    identity::{Variant, label_hash},
    life::Tick,
    siblings::starts_with,
    source::Source,
};

/// The code of a step of 0.
const SAME_VALUE: u8 = 1;

#[derive(Default)]
struct ColumnWriter<'a> {
    name: &'a str,
    numbers: HashMap<&'a str, i64>,
    /// The column's last label in packed form, and the number of that value.
    last: (&'a str, i64),
    values: Vec<u8>,
    codes: Vec<u8>,
}

impl<'a> ColumnWriter<'a> {
    #[inline]
    fn push(&mut self, packed: &'a str, value: &'a str) {
        let known = self.numbers.len() as i64;
        let number = *self.numbers.entry(value).or_insert(known);
        if number == known {
            self.values.put_bytes(value.as_bytes());
            self.codes.put_varint(NEW_VALUE);
        } else {
            self.codes.put_varint(1 + zigzag(number - self.last.1));
        }
        self.last = (packed, number);
    }
}

#[derive(Default)]
pub struct Writer<'a> {
    columns: Vec<ColumnWriter<'a>>,
    column_numbers: HashMap<&'a str, usize>,
    /// A shape is the list of columns that a series has.
    shape_numbers: HashMap<Vec<usize>, u64>,
    shape: Vec<usize>,
    shape_number: u64,
    shapes: Vec<u8>,
    last_id: Id,
    count: u64,
    rows: Vec<u8>,
    last_first: i32,
    lives: Vec<u8>,
    variants: Vec<Variant>,
}

impl<'a> Writer<'a> {
    pub fn push(&mut self, id: Id, mut labels: LabelsRef<'a>, times: &[i64]) {
        self.variants.push(Variant::of_stored(labels.packed()));
        let mut width = 0;
        let mut changed = self.shape_numbers.is_empty();
        loop {
            let rest = labels.packed();
            // Most labels are those of the series before, and need not be taken apart.
            if let Some(column) = self.shape.get(width).map(|&column| &mut self.columns[column])
                && starts_with(rest.as_bytes(), column.last.0.as_bytes())
            {
                column.codes.push(SAME_VALUE);
                labels = LabelsRef::from_packed(&rest[column.last.0.len()..]);
                width += 1;
                continue;
            }
            let Some((name, value)) = labels.next() else { break };
            let name = if width == TENANT_COLUMN { "" } else { name };
            if self.shape.get(width).is_none_or(|&column| self.columns[column].name != name) {
                let fresh = self.columns.len();
                let column = match width {
                    0 => TENANT_COLUMN,
                    _ => *self.column_numbers.entry(name).or_insert(fresh),
                };
                if column == fresh {
                    let numbers = HashMap::with_capacity(64);
                    self.columns.push(ColumnWriter { name, numbers, ..ColumnWriter::default() });
                }
                self.shape.truncate(width);
                self.shape.push(column);
                changed = true;
            }
            self.columns[self.shape[width]]
                .push(&rest[..rest.len() - labels.packed().len()], value);
            width += 1;
        }
        if changed || width < self.shape.len() {
            self.shape.truncate(width);
            self.shape_number = self.number_shape();
        }
        ids::put(&mut self.rows, &mut self.last_id, id);
        self.rows.put_varint(self.shape_number);
        self.count += 1;
        self.push_life(times);
    }

    fn push_life(&mut self, times: &[i64]) {
        let ticks = |from: i32, to: i32| i64::from(to) - i64::from(from);
        let Tick(first) = Tick::of(times[0]);
        self.lives.put_signed(ticks(self.last_first, first));
        self.lives
            .put_varint(times.get(1).map_or(0, |&ms| 1 + ticks(first, Tick::of(ms).0) as u64));
        self.last_first = first;
    }

    fn number_shape(&mut self) -> u64 {
        self.shape_numbers.get(&self.shape).copied().unwrap_or_else(|| {
            self.shapes.put_varint(self.shape.len() as u64);
            self.shape.iter().for_each(|&column| self.shapes.put_varint(column as u64));
            let number = self.shape_numbers.len() as u64;
            self.shape_numbers.insert(self.shape.clone(), number);
            number
        })
    }

    /// The hash of each distinct label.
    pub fn terms(&self) -> impl Iterator<Item = u64> {
        let columns = self.columns.iter();
        columns.flat_map(|column| column.numbers.keys().map(|value| label_hash(column.name, value)))
    }

    pub fn finish(self) -> Vec<u8> {
        let mut plain = Vec::new();
        plain.put_varint(self.columns.len() as u64);
        for column in &self.columns {
            plain.put_bytes(column.name.as_bytes());
            plain.put_bytes(&column.values);
        }
        self.columns.iter().for_each(|column| plain.put_bytes(&column.codes));
        plain.put_bytes(&self.shapes);
        plain.put_varint(self.count);
        plain.extend(self.rows);
        plain.extend(self.lives);
        if self.variants.iter().any(|&variant| variant != Variant::NONE) {
            put_hashes(self.variants.iter().map(|variant| variant.form), &mut plain);
        }
        if self.variants.iter().any(|variant| variant.source != Source::AS_SENT) {
            put_hashes(self.variants.iter().map(|variant| variant.source.0), &mut plain);
        }
        plain
    }
}

/// Writes a hash for each series, of which few are distinct.
fn put_hashes(hashes: impl Iterator<Item = u32>, out: &mut Vec<u8>) {
    let mut numbers = HashMap::new();
    let mut distinct = Vec::new();
    let mut steps = Vec::new();
    let mut last = 0;
    for hash in hashes {
        let number = *numbers.entry(hash).or_insert_with(|| {
            distinct.push(hash.to_le_bytes());
            distinct.len() as i64 - 1
        });
        steps.put_signed(number - std::mem::replace(&mut last, number));
    }
    out.put_bytes(distinct.as_flattened());
    out.extend(steps);
}
