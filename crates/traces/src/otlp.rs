//! The way from OTLP's messages to canonical records, and back.

pub(crate) mod assemble;
mod body;
pub(crate) mod shred;
