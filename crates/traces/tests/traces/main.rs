//! Span storage, tested through its public interface.

mod model;
mod random;
mod support;
