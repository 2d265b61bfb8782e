//! Span storage, tested through its public interface.

mod cold;
mod damage;
mod indexes;
mod losses;
mod model;
mod random;
mod requests;
mod resends;
mod scenarios;
mod support;
