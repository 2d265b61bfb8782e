//! The distributed query engine. The [`frontend`] gives each request an account and a deadline.
//! Its language hands tasks to [`Scatter`], which sends them where [`placement`] says, and a
//! [`Worker`] runs each beside the data.

mod frontend;
mod placement;
mod scatter;
mod task;
mod worker;

pub use self::{
    frontend::{Frontend, STATS_HEADER},
    scatter::Scatter,
    worker::Worker,
};
