//! Storage for spans.
