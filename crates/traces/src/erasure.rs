//! Finds the files that have erased spans, or that list their names.

use itertools::Itertools;
use treering_core::{
    Erased, ErasedByTenant, FileMeta, Key, Query, QueryLimits, Result, Tenant, TimeRange, Timestamp,
};
use treering_engine::{ErasedOf, Job};
use treering_files::Files;

use crate::{
    engine::JobDetail,
    index::{is_spare, look_up, with_spares},
    names::Names,
    read::{Detail, Wish, stored_spans},
    segment::directory::Directory,
    summary::{INDEX, has_spans},
};

pub(crate) async fn plan(
    files: &Files,
    list: &[FileMeta],
    unchecked: &[FileMeta],
    erased: &ErasedOf<'_>,
) -> Result<Vec<Job>> {
    let job =
        |inputs, erased: ErasedByTenant| JobDetail::deleting(Timestamp::MIN, erased).of(inputs);
    let is_index = |file: &&FileMeta| file.kind == INDEX && file.size > 0 && !is_spare(file);
    let run_of = |index: &FileMeta| {
        list.iter()
            .filter(is_index)
            .filter(|other| other.sequence == index.sequence)
            .cloned()
            .collect_vec()
    };
    let mut jobs = Vec::from_iter(crate::hours::plan_deletion(list));
    for file in unchecked {
        let mut found = ErasedByTenant::new();
        if has_spans(file) {
            for section in &Directory::read(files, file).await?.sections {
                let erasure = erased(&section.tenant);
                if section.blocks.iter().any(|block| block.time.start < erasure.floor)
                    || has_traces(files, file, &section.tenant, &erasure).await?
                {
                    found.insert(section.tenant.clone(), erasure);
                }
            }
            jobs.extend((!found.is_empty()).then(|| job(with_spares(&[file], list), found)));
        } else if is_index(&file) {
            for tenant in Names::read(files, file).await?.listed_tenants() {
                let erasure = erased(&tenant);
                let keys = keys_of(&erasure);
                let mut is_touched = file.time.start < erasure.floor;
                for part in run_of(file) {
                    is_touched = is_touched || !look_up(files, &part, &keys).await?.is_empty();
                }
                found.extend(is_touched.then_some((tenant, erasure)));
            }
            jobs.extend((!found.is_empty()).then(|| job(run_of(file), found)));
        }
    }
    let is_used =
        |time: TimeRange| list.iter().any(|other| has_spans(other) && other.time.overlaps(time));
    let unused =
        list.iter().filter(is_index).filter(|other| !is_used(other.time)).cloned().collect_vec();
    if jobs.is_empty() && !unused.is_empty() {
        jobs.push(JobDetail::dropping(unused));
    }
    Ok(jobs)
}

fn keys_of(erased: &Erased) -> Vec<Key> {
    erased
        .traces()
        .ranges()
        .iter()
        .flat_map(|range| range.first.0..=range.last.0)
        .map(Key)
        .collect()
}

async fn has_traces(
    files: &Files,
    file: &FileMeta,
    tenant: &Tenant,
    erased: &Erased,
) -> Result<bool> {
    let limits = QueryLimits { memory_bytes: u64::MAX, ..QueryLimits::default() };
    let query = Query::new(tenant.clone(), limits);
    let keys = keys_of(erased);
    let list = std::slice::from_ref(file);
    let wish = Wish::every_span(Detail::Fields(&[]));
    Ok(!keys.is_empty()
        && stored_spans(&query, (files, list), &keys, &wish)
            .await?
            .iter()
            .any(|hits| !hits.rows.is_empty()))
}
