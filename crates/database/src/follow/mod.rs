//! Keeping a copy of a database that another node owns.

pub mod announce;
pub mod arrivals;
pub mod deferred;
pub mod follower;
pub mod refill;
pub mod showing;
pub mod step_down;
