//! New names for the files that a repair lists again, from an older copy of a manifest.
//!
//! The lost manifest may have replaced any of them. Its holder may then be about to delete them, however
//! long it has been paused, or the store may yet carry out such a request. Nothing fences a deletion, so the
//! repair lists copies, under a token that no earlier holder's sweep touches.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use treering_context::Context;
use treering_core::{DatabaseId, Error, FileMeta, Result};
use treering_map::{Map, Token, layout};

use crate::manifest::{Manifest, TableEntry};

const COPIES_AT_ONCE: usize = 4;

/// Copies each file of `older` that is still there, unless an earlier attempt has. The others keep their names.
pub(super) async fn rename(
    cx: &Context,
    (id, map): (DatabaseId, &Map),
    older: &mut Manifest,
) -> Result<()> {
    let folder = layout::segments(id);
    let last_holder = Token::of_version(map.least_version(id));
    let present = cx.data.list(&folder).await?;
    let earlier_copies = BTreeMap::from_iter(present.iter().filter_map(|object| {
        let name = object.location.filename()?;
        let original = name.split_once('-')?.1;
        (layout::leading_number(&object.location)? > last_holder.0).then_some((original, name))
    }));
    let copy = async |name: String| {
        if let Some(&copy) = earlier_copies.get(name.as_str()) {
            return Ok(Some((name, copy.to_owned())));
        }
        let bytes = match cx.data.download(&folder.clone().join(name.as_str()), None).await {
            Err(Error::Stale(_)) => return Ok(None),
            found => found?,
        };
        let copy = format!("{}-{name}", map.generation + 1);
        cx.data.put(&folder.clone().join(copy.as_str()), bytes.into()).await?;
        Result::<_>::Ok(Some((name, copy)))
    };
    let stored = older.sets().flat_map(|set| set.list().iter()).filter(|file| file.size > 0);
    let names = BTreeSet::from_iter(stored.map(|file| file.name.clone()));
    let copies = stream::iter(names).map(copy).buffer_unordered(COPIES_AT_ONCE);
    let copies = BTreeMap::from_iter(copies.try_collect::<Vec<_>>().await?.into_iter().flatten());

    let renamed = |file: &FileMeta| FileMeta {
        name: copies.get(&file.name).unwrap_or(&file.name).clone(),
        ..file.clone()
    };
    for set in older.tables.iter_mut().flat_map(TableEntry::sets_mut) {
        set.set(set.list().iter().map(renamed).collect());
        set.drop_base();
    }
    Ok(())
}
