//! Giving a backup to the databases that fell dormant in format 1, which had none.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use treering_context::Context;
use treering_core::DatabaseId;
use treering_map::{Holding, Placement, Token};

use crate::manifest::copy_to_backup;

const MANIFESTS_AT_ONCE: usize = 8;
const RETRY_AFTER: Duration = Duration::from_secs(600);

/// Any node may, at any time: an owner's own backup is never replaced.
pub async fn add_missing_backups(cx: Arc<Context>) {
    let of_format_1 = |database: Placement| match database.holding {
        Holding::Dormant(dormant) => (1..Token(1).first_version())
            .contains(&dormant.manifest_version)
            .then_some((database.id, dormant.manifest_version)),
        _ => None,
    };
    let unless_copied = async |(database, version): (DatabaseId, u64)| {
        let error = copy_to_backup(&cx.data, database, version).await.err()?;
        tracing::warn!(%database, %error, "cannot give a manifest a backup");
        cx.view.map().database(database).and_then(of_format_1)
    };
    let mut left = Vec::from_iter(cx.view.map().databases().filter_map(of_format_1));
    while !left.is_empty() {
        let tries = stream::iter(left).map(unless_copied).buffered(MANIFESTS_AT_ONCE);
        left = tries.filter_map(std::future::ready).collect().await;
        tokio::time::sleep(RETRY_AFTER).await;
    }
}
