//! Walks protobuf fields by borrowing, for the ingest paths that cannot afford to allocate.

use crate::{Error, Result, varint};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    Varint(u64),
    Fixed64(u64),
    Bytes(&'a [u8]),
    Fixed32(u32),
}

/// An iterator over a message's field numbers and values. It ends after its first error.
#[derive(Clone, Debug)]
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    /// Each occurrence of a message, string or bytes field.
    #[inline]
    pub fn repeated(
        &self,
        number: u32,
    ) -> impl Iterator<Item = Result<&'a [u8], Malformed>> + Clone + use<'a> {
        self.clone().filter_map(move |field| match field {
            Ok((found, Value::Bytes(bytes))) if found == number => Some(Ok(bytes)),
            Ok(_) => None,
            Err(error) => Some(Err(error)),
        })
    }

    /// A message, string or bytes field, which is empty if absent.
    #[inline]
    pub fn bytes(&self, number: u32) -> Result<&'a [u8], Malformed> {
        self.repeated(number).try_fold(&[][..], |_, bytes| bytes)
    }

    /// The bits of a numeric field, which are zero if it is absent.
    #[inline]
    pub fn number(&self, number: u32) -> Result<u64, Malformed> {
        self.clone().try_fold(0, |bits, field| match field? {
            (found, Value::Varint(bits) | Value::Fixed64(bits)) if found == number => Ok(bits),
            _ => Ok(bits),
        })
    }

    /// Fields 1 and 2 as bytes: the name and value of a label or attribute.
    #[inline(always)]
    pub fn pair(&self) -> Result<(&'a [u8], &'a [u8]), Malformed> {
        if let [0x0a, length @ ..0x80, rest @ ..] = self.0
            && let Some((name, [0x12, length @ ..0x80, value @ ..])) =
                rest.split_at_checked(usize::from(*length))
            && value.len() == usize::from(*length)
        {
            return Ok((name, value));
        }
        Ok((self.bytes(1)?, self.bytes(2)?))
    }

    /// A repeated varint field, packed or not.
    pub fn varints(&self, number: u32) -> Result<Vec<u64>, Malformed> {
        self.numbers(number, varint::take)
    }

    /// A repeated 64-bit field, packed or not.
    pub fn fixed64s(&self, number: u32) -> Result<Vec<u64>, Malformed> {
        self.numbers(number, |bytes| {
            Some(u64::from_le_bytes(bytes.split_off(..8)?.try_into().ok()?))
        })
    }

    fn numbers(
        &self,
        number: u32,
        take: impl Fn(&mut &[u8]) -> Option<u64>,
    ) -> Result<Vec<u64>, Malformed> {
        let mut numbers = Vec::new();
        for field in self.clone() {
            match field? {
                (found, _) if found != number => {}
                (_, Value::Varint(bits) | Value::Fixed64(bits)) => numbers.push(bits),
                (_, Value::Bytes(mut packed)) => {
                    while !packed.is_empty() {
                        numbers.push(take(&mut packed).ok_or(Malformed)?);
                    }
                }
                (_, Value::Fixed32(_)) => return Err(Malformed),
            }
        }
        Ok(numbers)
    }

    #[inline(always)]
    fn field(&mut self) -> Option<(u32, Value<'a>)> {
        let tag = varint::take(&mut self.0)?;
        let value = match tag & 7 {
            0 => Value::Varint(varint::take(&mut self.0)?),
            1 => Value::Fixed64(u64::from_le_bytes(self.array()?)),
            2 => {
                let length = usize::try_from(varint::take(&mut self.0)?).ok()?;
                Value::Bytes(self.0.split_off(..length)?)
            }
            5 => Value::Fixed32(u32::from_le_bytes(self.array()?)),
            _ => return None,
        };
        let number = u32::try_from(tag >> 3).ok().filter(|&number| number > 0)?;
        Some((number, value))
    }

    #[inline(always)]
    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }
}

impl<'a> Iterator for Fields<'a> {
    type Item = Result<(u32, Value<'a>), Malformed>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if self.0.is_empty() {
            return None;
        }
        let field = self.field();
        if field.is_none() {
            self.0 = &[];
        }
        Some(field.ok_or(Malformed))
    }
}

/// The bytes are not a protobuf message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Malformed;

impl From<Malformed> for Error {
    fn from(_: Malformed) -> Self {
        Self::Invalid("the body is not valid protobuf: a field is cut short or mistagged".into())
    }
}
