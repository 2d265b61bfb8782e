//! The hashes by which values are indexed. A value that passes a test of equality has one of that
//! test's tokens. They are part of the storage format.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Place, Test, Value,
    value::{Type, raw_elements, read_number},
};

/// A whole number of this size may be an id. Other numbers are probably measurements.
const LEAST_ID: f64 = 65_536.0;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Token {
    pub hash: u64,
    pub is_measurement: bool,
}

/// A field's hash, which seeds its tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Tokens(pub u64);

impl Tokens {
    pub fn of(place: Place, key: &[u8]) -> Self {
        Self(xxh3_64_with_seed(key, place as u64))
    }

    /// Says that a span has the field.
    pub fn present(self) -> u64 {
        self.special(0)
    }

    /// Stands for every measurement, where they are too many to index.
    pub fn any_measurement(self) -> u64 {
        self.special(1)
    }

    fn special(self, number: u8) -> u64 {
        xxh3_64_with_seed(&[number], !self.0)
    }

    #[inline(always)]
    fn text(self, bytes: &[u8]) -> Token {
        Token { hash: xxh3_64_with_seed(bytes, self.0), is_measurement: false }
    }

    /// Integers and doubles are compared as doubles.
    #[inline(always)]
    fn number(self, number: f64) -> Token {
        let hash = xxh3_64_with_seed(&(number + 0.0).to_le_bytes(), !self.0);
        Token { hash, is_measurement: number.abs() < LEAST_ID || number as i64 as f64 != number }
    }

    fn truth(self, truth: bool) -> Token {
        Token { hash: self.special(2 + u8::from(truth)), is_measurement: false }
    }

    #[inline(always)]
    fn scalar(self, kind: Type, bytes: &[u8]) -> Option<Token> {
        match kind {
            Type::Str => Some(self.text(bytes)),
            Type::Int => Some(self.number(read_number(bytes) as i64 as f64)),
            Type::Double
                if let number = f64::from_bits(read_number(bytes))
                    && !number.is_nan() =>
            {
                Some(self.number(number))
            }
            Type::Bool => Some(self.truth(!bytes.is_empty())),
            _ => Value::read(kind, bytes).stand_in().map(|text| self.text(text.as_bytes())),
        }
    }

    /// Shows `visit` the token of a value, or of each element of an array.
    #[inline(always)]
    pub fn of_value(self, kind: Type, bytes: &[u8], mut visit: impl FnMut(Token)) {
        if let Some(token) = self.scalar(kind, bytes) {
            visit(token);
        } else if kind == Type::Array {
            raw_elements(bytes)
                .filter_map(|(kind, bytes)| self.scalar(kind, bytes))
                .for_each(visit);
        }
    }

    /// `None` if the test is not one of equality.
    pub fn of_test(self, test: &Test) -> Option<Vec<Token>> {
        match *test {
            Test::Number { min, max } if min == max => Some(vec![self.number(min)]),
            Test::Bool(truth) => Some(vec![self.truth(truth)]),
            _ => Some(test.texts()?.iter().map(|text| self.text(text.as_bytes())).collect()),
        }
    }
}
