//! Log lines: 5,000 streams for 150 s, sorted by stream and time. The look-up is for a word that
//! one line has. Parquet has no filter for words, so it reads every line.

use std::{error::Error, sync::Arc, time::Duration};

use parquet::basic::Encoding::{DELTA_BINARY_PACKED, DELTA_LENGTH_BYTE_ARRAY};
use treering_core::{Labels, LabelsRef, Query, Sink, Tenant, TimeRange, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_load::data::{Line, Pod, SECOND_NS, Spec, World};
use treering_logs::{LogBatchBuilder, LogEngine, Order, Prefilter, Select, scan};

use crate::{
    Figures, START_NS,
    table::{self, Table},
    timed,
};

pub async fn compare() -> Result<(), Box<dyn Error>> {
    let (world, local) =
        (World::new(Spec::larkspur(1.0 / 18.0, START_NS)), Local::new(Arc::new(LogEngine)).await?);
    let (mut table, mut pod, mut line) = (Table::default(), Pod::default(), Line::default());
    let mut word = String::new();
    for &slot in world.services.iter().flat_map(|service| &service.slots) {
        world.pod(slot, START_NS, &mut pod);
        let (labels, mut batch) = (
            Labels::from_pairs(world.stream_labels(&pod)),
            LogBatchBuilder::new(&Tenant::default()),
        );
        batch.stream(labels.iter());
        for number in world.lines(slot).within(&(START_NS..START_NS + 150 * SECOND_NS)) {
            world.line(slot, number, &mut line);
            batch.push(Timestamp(line.time_ns), &line.text, LabelsRef::default());
            table.text("stream", labels.packed().as_bytes());
            table.number("time", line.time_ns);
            table.text("line", line.text.as_bytes());
            table.rows += 1;
            if let Some(range) = line.unique_word.clone().filter(|_| table.rows < 1_000_000) {
                word = line.text[range].into();
            }
        }
        local.write(Arc::new(batch.finish())).await?;
    }
    println!("{} lines", table.rows);

    let ([mut encoding, mut look_up], query) = ([Duration::ZERO; 2], Query::default());
    local.flush().await?;
    timed(&mut encoding, local.compact(Phase::Closed)).await?;
    let (shard, prefilter) = (local.cold().shard(&query), Prefilter::Contains(word.clone()));
    let select = Select { prefilter, ..Select::all(Vec::new(), TimeRange::ALL) };
    let finding = async {
        let mut found = 0;
        for unit in scan(&shard, select, Order::OldestFirst).await?.units {
            for block in unit.read().await? {
                found += block?.times().len();
            }
        }
        treering_core::Result::<_>::Ok(found)
    };
    assert_eq!(timed(&mut look_up, finding).await?, 1);
    Figures::of_treering(&local, encoding, query.stats(), look_up).print("Treering", table.rows);

    let [mut encoding, mut look_up] = [Duration::ZERO; 2];
    let encodings = [("time", DELTA_BINARY_PACKED), ("line", DELTA_LENGTH_BYTE_ARRAY)];
    let file = timed(&mut encoding, async { table.write(16 << 10, "stream", &encodings) }).await?;
    let finder = memchr::memmem::Finder::new(&word);
    let reading = async { table::read(&file, |_| true, |text| finder.find(text).is_some()) };
    let (look_up_bytes, found) = timed(&mut look_up, reading).await?;
    assert_eq!(found, 1);
    let look_up_requests = 1 + look_up_bytes.div_ceil(16 << 20);
    Figures { stored_bytes: file.len() as u64, encoding, look_up_requests, look_up_bytes, look_up }
        .print("Parquet, 16k", table.rows);
    Ok(())
}
