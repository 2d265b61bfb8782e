//! Storage for samples.
