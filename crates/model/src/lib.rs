//! Exhaustive models of the protocol in `docs/internals/protocol.md`. The crate holds only tests.
//!
//! Each model follows the product step by step, and names the code that a step stands for.
//! No model has a crash: a node that is never scheduled again has crashed, and one that is
//! scheduled late was paused.

#![cfg(test)]

mod archive;
mod backup_map;
mod collector;
mod erasure;
mod files;
mod followed_freeze;
mod followed_table;
mod followers;
mod former_owner;
mod fresh_reads;
mod horizon;
mod imports;
mod inherited_series;
mod keeper;
mod lost_claims;
mod lost_seals;
mod missed_objects;
mod older_manifests;
mod quick_seal;
mod repeats;
mod retention;
mod revisions;
mod shared_confirmation;
mod shared_log;
mod task_proofs;
mod upgrade;

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, HasDiscoveries, Model};

const THREADS: usize = 2;

/// What the checker asks of states and steps.
trait Value: Clone + Debug + Hash + PartialEq + Send + Sync {}

impl<T: Clone + Debug + Hash + PartialEq + Send + Sync> Value for T {}

/// Visits every state: each `always` property must hold, and each `sometimes` be met.
fn prove(name: &str, model: impl Model<State: Value, Action: Value> + Send + Sync + 'static) {
    let checker = model.checker().threads(THREADS).spawn_dfs().join();
    checker.assert_properties();
    println!("{name}: {} states", checker.unique_state_count());
}

/// Finds and prints a run that breaks `promise`.
fn refute(
    name: impl Debug,
    model: impl Model<State: Value, Action: Value> + Send + Sync + 'static,
    promise: &'static str,
) {
    let goal = HasDiscoveries::AnyOf([promise].into());
    let checker = model.checker().finish_when(goal).spawn_bfs().join();
    let run = checker.assert_any_discovery(promise).into_actions();
    println!("without {name:?}, \"{promise}\" fails in {} steps: {run:?}", run.len());
}
