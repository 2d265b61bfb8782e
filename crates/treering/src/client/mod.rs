//! The commands that talk to a running node.

pub mod accept_loss;
mod answer;
pub mod explain;
pub mod fsck;
pub mod imports;
pub mod limits;
pub mod queries;
pub mod query;
mod question;
pub mod rules;
pub mod scale;
pub mod settings;
pub mod status;
pub mod tenants;

use comfy_table::{Table, presets};
use treering_client::{Target, print, show_time, stored, success};
pub use treering_client::{http_builder, parse_url};

fn table(headings: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> Table {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(headings).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table
}
