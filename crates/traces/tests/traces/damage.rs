//! Damaged requests, log records and files give errors, never panics or wrong answers.

use std::sync::Arc;

use object_store::{ObjectStoreExt, memory::InMemory, path::Path};
use treering_core::{Batch, Error, Result, Sink, Tenant, TimeRange};
use treering_engine::{Bounds, Engine, Phase, local::Local};
use treering_files::{Cache, Files};
use treering_traces::{Field, Filter, Place, Search, SpanBatch, SpanEngine};

use crate::{random::Random, support::*};

const TRACES: u64 = 12;
const FILE_HEADER_BYTES: usize = 8;

fn sample(random: &mut Random) -> Vec<u8> {
    request(&(0..TRACES).flat_map(|trace| random.spans(trace)).collect::<Vec<_>>())
}

fn damage(random: &mut Random, bytes: &mut [u8]) {
    let at = random.below(bytes.len() as u64) as usize;
    bytes[at] ^= random.pick(&[1, 2, 4, 8, 16, 32, 64, 128, 255]);
}

async fn read_everything(local: &Local) -> Result<Vec<Vec<u8>>> {
    let fields = vec![Field::service(), Place::Name.into(), Field::new(Place::EventAttribute, "a")];
    let search = Search { filter: Filter::Root, fields, whole_traces: true, ..Search::default() };
    for unit in reader(local).search(search).await? {
        unit.read().await?;
    }
    reader(local).tag_names(TimeRange::ALL).await?;
    reader(local).tag_values(TimeRange::ALL, &Field::service(), &Filter::All, 99).await?;
    let traces = reader(local).decoded_traces(&Vec::from_iter((0..TRACES).map(trace_id))).await?;
    Ok(traces.into_iter().flat_map(split).map(|single| single.bytes()).collect())
}

/// Finds a file's blocks by their checksums.
fn blocks(file: &[u8]) -> Vec<std::ops::Range<usize>> {
    let mut blocks = Vec::new();
    let mut start = FILE_HEADER_BYTES;
    let mut sum = crc32fast::Hasher::new();
    for end in start + 1..=file.len() - 4 {
        if end > start {
            sum.update(&file[end - 1..end]);
            if sum.clone().finalize().to_le_bytes() == file[end..end + 4] {
                blocks.push(start..end);
                start = end + 4;
                sum = crc32fast::Hasher::new();
            }
        }
    }
    blocks
}

#[tokio::test]
async fn a_damaged_request_is_refused_or_stored_in_a_form_that_reads_back() {
    let mut random = Random::new(1);
    let mut stored = 0;
    for _ in 0..400 {
        let mut body = sample(&mut random);
        damage(&mut random, &mut body);
        if let Ok((batch, _)) = SpanBatch::decode(Tenant::default(), body.into()) {
            let local = store().await;
            local.write(Arc::new(batch)).await.unwrap();
            let before = read_everything(&local).await.unwrap();
            local.flush().await.unwrap();
            assert!(read_everything(&local).await.unwrap() == before);
            stored += 1;
        }
    }
    assert!(stored > 100);
}

#[tokio::test]
async fn a_damaged_log_record_never_panics() {
    let mut random = Random::new(2);
    let mut failed = 0;
    for _ in 0..600 {
        let (batch, _) = SpanBatch::decode(Tenant::default(), sample(&mut random).into()).unwrap();
        let mut part = batch.encode(&Vec::from_iter(0..batch.places().len() as u32), &[]).to_vec();
        damage(&mut random, &mut part);
        let files = Files::new(Arc::new(InMemory::new()), Cache::new(1 << 20), Path::default());
        let table = SpanEngine::default().open(files.clone(), Arc::default()).await.unwrap();
        let result = async {
            table.apply(part.into())?;
            table.freeze();
            let list = table.flush(1, &files.writer("f".into())).await?;
            SpanEngine::default().verify(&files, &list, Bounds::ALL).await
        };
        failed += usize::from(matches!(result.await, Err(Error::Corrupt(_))));
    }
    assert!(failed > 10);
}

/// With `forge`, the block's checksum is made to fit, so that the decoders see the damage.
async fn damage_files(seed: u64, forge: bool) -> usize {
    let mut random = Random::new(seed);
    let local = store().await;
    let mut noticed = 0;
    for round in 0..2 {
        send(&local, &Tenant::default(), sample(&mut random)).await;
        local.flush().await.unwrap();
        if round == 0 {
            local.compact(Phase::Closed).await.unwrap();
        }
    }
    let right = read_everything(&local).await.unwrap();
    for file in local.list() {
        let path = Path::from(format!("0-0/{}", file.name));
        let sound = local.store().get(&path).await.unwrap().bytes().await.unwrap();
        for block in blocks(&sound) {
            for _ in 0..block.len().div_ceil(16) {
                let mut bytes = sound.to_vec();
                damage(&mut random, &mut bytes[block.clone()]);
                if forge {
                    let sum = crc32fast::hash(&bytes[block.clone()]).to_le_bytes();
                    bytes[block.end..block.end + 4].copy_from_slice(&sum);
                }
                local.store().put(&path, bytes.into()).await.unwrap();
                match read_everything(&local.cold()).await {
                    Ok(answer) => assert!(forge || answer == right),
                    Err(Error::Corrupt(cause)) => assert!(cause.contains(&file.name), "{cause}"),
                    Err(other) => panic!("{other}"),
                }
                let verified = local.cold().verify().await;
                assert!(forge || verified.is_err());
                noticed += usize::from(verified.is_err());
            }
        }
        local.store().put(&path, sound.into()).await.unwrap();
    }
    noticed
}

#[tokio::test]
async fn a_damaged_file_is_named_and_never_gives_a_wrong_answer() {
    assert!(damage_files(0, false).await > 100);
}

#[tokio::test]
async fn damage_that_passes_the_checksum_never_panics() {
    for seed in 0..seeds(2) {
        assert!(damage_files(seed, true).await > 100);
    }
}

#[tokio::test]
async fn a_file_of_a_newer_version_is_named_and_never_skipped() {
    let local = store().await;
    send(&local, &Tenant::default(), sample(&mut Random::new(0))).await;
    local.flush().await.unwrap();
    local.make_files_newer();
    for error in [read_everything(&local).await.unwrap_err(), local.verify().await.unwrap_err()] {
        assert!(matches!(&error, Error::Newer(what) if what.contains("0-0/")), "{error}");
    }
}
