//! Finds the blocks of a section that may hold a match, and how late a match in each can start,
//! from the directory's entries for services and from the index of values.

use futures::future::try_join_all;
use treering_core::{KeySet, Result, TimeRange};

use crate::{
    Filter, Place, Test,
    segment::{
        directory::{ServiceEntry, duration_class},
        stored::Stored,
        value_index::Probe,
    },
    service::{ODD_SERVICE, service_hash},
    summary::FORMAT_1_SEGMENT,
};

/// Reading this many spans is cheaper than asking the index of values first.
const FEW_SPANS: u32 = 2048;

/// What a span must have to pass a filter, as far as the indexes can tell.
enum Need {
    Nothing,
    And(Vec<Need>),
    Or(Vec<Need>),
    /// One of these, which rise.
    Service(Vec<u32>),
    Error,
    Duration(u8),
    /// A position in [`Pruner::probes`].
    Value(usize),
}

pub(super) struct Pruner {
    need: Need,
    probes: Vec<Probe>,
    filter: Filter,
}

impl Need {
    fn of(filter: &Filter, probes: &mut Vec<Probe>) -> Self {
        match filter {
            Filter::And(all) => Self::And(all.iter().map(|one| Self::of(one, probes)).collect()),
            Filter::Or(any) => Self::Or(any.iter().map(|one| Self::of(one, probes)).collect()),
            Filter::Duration { min_nanos: min @ 1.., .. } => Self::Duration(duration_class(*min)),
            Filter::Field(field, Test::Number { min, max }) if field.place == Place::StatusCode => {
                if *min > 1.0 && *max < 3.0 {
                    Self::Error
                } else {
                    Self::Nothing
                }
            }
            Filter::Field(field, test) if field.is_service() => match test.texts() {
                Some(names) => {
                    let hashes = names.iter().map(|name| service_hash(name.as_bytes()));
                    let mut hashes: Vec<_> = hashes.chain([ODD_SERVICE]).collect();
                    hashes.sort_unstable();
                    Self::Service(hashes)
                }
                None => Self::Nothing,
            },
            Filter::Field(field, test) if let Some(probe) = Probe::of(field, test) => {
                probes.push(probe);
                Self::Value(probes.len() - 1)
            }
            _ => Self::Nothing,
        }
    }

    /// The only services that can meet it, if they are few.
    fn services(&self, is_absent: &dyn Fn(usize) -> bool) -> Option<Vec<u32>> {
        let of = |need: &Self| need.services(is_absent);
        match self {
            Self::Service(hashes) => Some(hashes.clone()),
            Self::And(all) => all.iter().filter_map(of).min_by_key(Vec::len),
            Self::Or(any) => Some(any.iter().map(of).collect::<Option<Vec<_>>>()?.concat()),
            Self::Value(probe) => is_absent(*probe).then(Vec::new),
            _ => None,
        }
    }

    /// The mark before which the entry's matches start, or 0 if it has none. `values` has each
    /// probe's blocks, or `None` where they are not known.
    fn mark(&self, entry: &ServiceEntry, values: &[Option<Vec<bool>>]) -> u8 {
        let is_met = match self {
            Self::And(all) => {
                return all.iter().fold(entry.last, |mark, one| mark.min(one.mark(entry, values)));
            }
            Self::Or(any) => {
                return any.iter().fold(0, |mark, one| mark.max(one.mark(entry, values)));
            }
            Self::Error => return entry.last_error,
            Self::Nothing => true,
            Self::Service(hashes) => hashes.binary_search(&entry.service).is_ok(),
            Self::Duration(class) => *class <= entry.longest,
            Self::Value(probe) => values[*probe]
                .as_ref()
                .is_none_or(|blocks| blocks.get(entry.block as usize) == Some(&true)),
        };
        if is_met { entry.last } else { 0 }
    }
}

impl Pruner {
    pub fn new(filter: &Filter) -> Self {
        let mut probes = Vec::new();
        Self { need: Need::of(filter, &mut probes), probes, filter: filter.clone() }
    }

    /// In order, each with the times at which its matches can start.
    pub async fn blocks(
        &self,
        stored: &Stored,
        keys: &KeySet,
        time: TimeRange,
    ) -> Result<Vec<(u32, TimeRange)>> {
        let section = stored.section();
        if !self.filter.is_possible(&mut |field, _| stored.has_field(field)) {
            return Ok(Vec::new());
        }
        if stored.file().kind == FORMAT_1_SEGMENT {
            let overlapping = (0..)
                .zip(&section.blocks)
                .filter(|(_, entry)| entry.keys.is_none_or(|block_keys| keys.overlaps(block_keys)));
            let timed = overlapping.map(|(block, entry)| (block, entry.time.intersect(time)));
            return Ok(timed.filter(|(_, time)| !time.is_empty()).collect());
        }
        let absent =
            self.probes.iter().map(|probe| (!stored.has_field(&probe.field)).then(Vec::new));
        let mut values: Vec<_> = absent.collect();
        let services = self.need.services(&|probe| values[probe].is_some());
        if services.is_some() || values.iter().all(Option::is_some) {
            let found = self.marked(stored, services, &values, time);
            let spans = found.iter().map(|&(block, _)| u64::from(stored.entry(block).spans));
            if values.iter().all(Option::is_some) || spans.sum::<u64>() <= FEW_SPANS.into() {
                return Ok(found);
            }
        }
        let file = (stored.files(), stored.file());
        let count = section.blocks.len();
        let open = self.probes.iter().zip(&mut values).filter(|(_, blocks)| blocks.is_none());
        try_join_all(open.map(|(probe, blocks)| async move {
            *blocks = Some(section.values.blocks(file, probe, count).await?);
            Result::<_>::Ok(())
        }))
        .await?;
        let is_absent = |probe: usize| !values[probe].iter().flatten().any(|&has| has);
        Ok(self.marked(stored, self.need.services(&is_absent), &values, time))
    }

    fn marked(
        &self,
        stored: &Stored,
        services: Option<Vec<u32>>,
        values: &[Option<Vec<bool>>],
        time: TimeRange,
    ) -> Vec<(u32, TimeRange)> {
        let all = &stored.section().services;
        let mut marks = vec![0; stored.section().blocks.len()];
        let mut mark = |entry: &ServiceEntry| {
            let mark = &mut marks[entry.block as usize];
            if *mark < entry.last {
                *mark = self.need.mark(entry, values).max(*mark);
            }
        };
        match services {
            None => all.iter().for_each(mark),
            Some(services) => {
                for service in services {
                    let rest = &all[all.partition_point(|entry| entry.service < service)..];
                    rest.iter().take_while(|entry| entry.service == service).for_each(&mut mark);
                }
            }
        }
        let marked = (0..).zip(marks).filter(|&(_, mark)| mark > 0);
        let timed = marked
            .map(|(block, mark)| (block, stored.entry(block).time_until(mark).intersect(time)));
        timed.filter(|(_, time)| !time.is_empty()).collect()
    }
}
