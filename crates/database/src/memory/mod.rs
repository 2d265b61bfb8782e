//! Sharing a node's memory among its databases.

pub mod admission;
pub mod budget;
pub mod relief;
