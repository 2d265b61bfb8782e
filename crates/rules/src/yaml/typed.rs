//! Gives a node's value to serde. A scalar is text, unless a number is asked for.

use serde::{
    Deserializer,
    de::{
        self, DeserializeOwned, IntoDeserializer, Visitor,
        value::{MapDeserializer, SeqDeserializer},
    },
    forward_to_deserialize_any,
};

use super::{Error, Node, Value};

impl Node {
    pub fn read<T: DeserializeOwned>(&self) -> Result<T, Error> {
        serde_path_to_error::deserialize(self).map_err(|error| {
            let cause = format!("in `{}`, {}", error.path(), error.inner().cause);
            Error { cause, ..error.into_inner() }
        })
    }
}

impl de::Error for Error {
    fn custom<T: std::fmt::Display>(cause: T) -> Self {
        Self::new(cause.to_string())
    }
}

impl IntoDeserializer<'_, Error> for &Node {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

impl<'de> Deserializer<'de> for &Node {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let read = match &self.value {
            Value::Scalar(text, _) => visitor.visit_str(text),
            Value::List(items) => SeqDeserializer::new(items.iter()).deserialize_any(visitor),
            Value::Map(entries) => {
                let entries = entries.iter().map(|(name, node)| (&**name, node));
                MapDeserializer::new(entries).deserialize_any(visitor)
            }
        };
        read.map_err(|error| error.at(self.line))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let read = if self.is_null() { visitor.visit_none() } else { visitor.visit_some(self) };
        read.map_err(|error: Error| error.at(self.line))
    }

    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let Value::Scalar(text, _) = &self.value else { return self.deserialize_any(visitor) };
        // Only a word is read as YAML again, for forms such as 0x10.
        let is_word = text.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '+');
        match is_word.then(|| serde_norway::from_str(text)) {
            Some(Ok(number)) => visitor.visit_u64(number),
            _ => self.deserialize_any(visitor),
        }
    }

    /// Serde would also fill a struct from a list.
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _name: &str,
        _fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        match self.value {
            Value::Map(_) => self.deserialize_any(visitor),
            _ => Err(Error::new("a map is expected").at(self.line)),
        }
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 f32 f64 char str string bytes byte_buf unit unit_struct
        newtype_struct seq tuple tuple_struct map enum identifier
    }
}
