//! The way from OTLP's messages to canonical records, and back.

pub(crate) mod assemble;
pub(crate) mod shred;
