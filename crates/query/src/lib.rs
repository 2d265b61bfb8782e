//! The distributed query engine. The [`Frontend`] gives each request an account and a deadline.
//! Its language hands tasks to [`Scatter`], which sends them where `placement` says once
//! `admission` has found room there, and a [`Worker`] runs each beside the data.

mod admission;
mod frontend;
mod placement;
mod recuts;
mod redeal;
mod registry;
mod reuse;
mod scatter;
mod task;
mod texts;
mod topic;
mod worker;

pub use self::{
    admission::Patience,
    frontend::{Frontend, STATS_HEADER},
    registry::{Listed, Registry},
    reuse::reusing_results,
    scatter::Scatter,
    texts::TextLoad,
    worker::Worker,
};
