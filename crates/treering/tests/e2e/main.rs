//! Runs the `treering` binary as users do: real node processes, sockets and clients, over a store
//! that answers in 20 to 200 ms.

mod access;
mod broken_text;
mod clients;
mod commands;
mod coordination;
mod copies;
mod damage;
mod deploy;
mod fixture;
mod harness;
mod lifecycle;
mod lost_deltas;
mod lost_objects;
mod moving_in;
mod otlp_metrics;
mod otlp_sources;
mod otlp_transports;
mod overload;
mod page;
mod proxied_commands;
mod queries;
mod reads;
mod recording;
mod remote_write;
mod repeats;
mod rules;
mod senders;
mod sick_node;
mod slow_link;
mod startup;
mod stopped_imports;
mod tenants;
mod translation;
mod write_limits;
mod writes;
