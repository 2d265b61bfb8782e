//! An owner's side of `accept-loss`. It looks at the object again, and gives up only what needs it.

use futures::future::try_join_all;
use itertools::Itertools;
use object_store::path::Path;
use treering_core::{DatabaseId, Error, FileMeta, Result, Signal, TimeRange, Timestamp};
use treering_map::layout;
use treering_wal::LogId;

use crate::{
    Database,
    manifest::{FileSet, Gap, Manifest, Stored, TableEntry},
    repair::{gaps::reopen_if_sequential, given_up::note_loss},
};

/// After a log's folder, it names every slot of that log.
const ALL_SLOTS: &str = "/all";
const GAPS_AT_ONCE: usize = 8;

/// Whether a database's own objects are at fault. An outdated map must open no epoch.
pub fn is_damage(error: &Error) -> bool {
    matches!(error, Error::Corrupt(_)) && *error != layout::outdated_map()
}

pub(super) fn is_sound(object: &Path) -> Error {
    Error::Invalid(format!("object {object} is sound"))
}

/// Records that an operator gives up.
#[derive(Clone)]
struct Loss {
    time: TimeRange,
    /// Which of the records of that time, if that is known.
    which: Option<String>,
}

impl Loss {
    fn within(time: TimeRange) -> Self {
        Self { time, which: None }
    }

    fn describe(&self, signal: Signal, id: DatabaseId) -> String {
        let table = describe_table(signal, id);
        match &self.which {
            Some(which) => between(&format!("{table} (only {which})"), self.time),
            None => between(&table, self.time),
        }
    }
}

/// What became of an object that one signal needed.
enum Verdict {
    Sound {
        was_missed: bool,
    },
    GivenUp(Loss),
    /// The object is given up, and had no record.
    Spare,
    /// The object is sound, but readers needed more to find its records.
    Mended,
    /// The object is a log that had lost its end, and is now taken to be whole.
    Ended(Path),
}

impl Database {
    /// Gives up a file or slot that is missing or damaged, and says what went with it.
    pub async fn accept_loss(&self, object: &Path) -> Result<Vec<String>> {
        self.confirmed().await?;
        let database = self.target.database;
        if *object == layout::manifest(database) {
            return self.write_manifest_anew().await;
        }
        let _turn = self.mending.lock().await;
        // What is given up may be sent again.
        self.stream.forget_records();
        let mut losses = Vec::new();
        let mut is_needed = false;
        let mut goes_on = Ok(());
        let give_up = async {
            for signal in Signal::ALL {
                let mut verdicts = self.give_up_slots(signal, object).await?;
                if verdicts.is_empty() {
                    verdicts.extend(self.give_up_file(signal, object).await?);
                }
                is_needed |= !verdicts.is_empty();
                if verdicts
                    .iter()
                    .all(|verdict| matches!(verdict, Verdict::Sound { was_missed: false }))
                {
                    continue;
                }
                let name = signal.as_str();
                losses.extend(verdicts.into_iter().filter_map(|verdict| match verdict {
                    Verdict::GivenUp(loss) => {
                        tracing::warn!(%database, %object, signal = name, "a loss has been accepted");
                        Some(loss.describe(signal, database))
                    }
                    Verdict::Spare => {
                        Some(format!("nothing: it had none of the {name} of database {database}"))
                    }
                    Verdict::Mended => {
                        Some(format!("nothing: all {name} of database {database} are found again"))
                    }
                    Verdict::Ended(log) => Some(format!(
                        "nothing: the {name} of database {database} are whole again, unless \
                         {log} had later slots than it has now"
                    )),
                    Verdict::Sound { .. } => None,
                }));
                self.or_fail(self.write_backup().await)?;
                goes_on = goes_on.clone().and(reopen_if_sequential(signal));
                if self.state.read(|state| state.tables[signal as usize].is_damaged) {
                    goes_on = Err(Error::Stale("a table must load without the lost file".into()));
                }
            }
            if is_needed { Err(is_sound(object)) } else { Ok(Vec::new()) }
        };
        let rest = give_up.await;
        let _ = self.or_fail(goes_on);
        gather_losses(vec![Ok(losses), rest])
    }

    /// For a commit, whose outcome an error leaves unknown.
    fn or_fail<T>(&self, outcome: Result<T>) -> Result<T> {
        outcome.inspect_err(|error| self.fail(error.clone()))
    }

    /// Comes before the commit that gives records up.
    async fn prepare_losses(&self, signal: Signal, object: &Path, losses: &[Loss]) -> Result<()> {
        let notes = losses.iter().map(|loss| loss.describe(signal, self.target.database));
        let notes = Vec::from_iter(notes.unique());
        try_join_all(notes.iter().map(|note| note_loss(&self.cx.data, object, note))).await?;
        for &Loss { time, .. } in losses {
            self.or_fail(self.announce_loss(signal, time).await)?;
        }
        Ok(())
    }

    /// Closes the gap of one slot, or all that wait for a log, in one commit. Whatever can be read is kept.
    async fn give_up_slots(&self, signal: Signal, object: &Path) -> Result<Vec<Verdict>> {
        let manifest = self.manifest();
        let database = self.target.database;
        let all_of =
            object.as_ref().strip_suffix(ALL_SLOTS).filter(|folder| folder.ends_with("/log"));
        let is_named =
            |path: &str| all_of.map_or(path == object.as_ref(), |log| path.starts_with(log));
        let ended =
            |gap: &Gap| gap.open_ends().map(LogId::folder).find(|log| is_named(log.as_ref()));
        let has_it = |gap: &&Gap| {
            is_named(&gap.object)
                || ended(gap).is_some()
                || gap.slots(database).any(|slot| is_named(slot.path().as_ref()))
        };
        let gaps = manifest.table(signal).gaps.iter().filter(has_it).cloned();
        let gaps = Vec::from_iter(gaps.take(all_of.map_or(1, |_| usize::MAX)));
        let salvage = async |gap: Gap| {
            let slots = gap.needed_slots(&self.cx.data, database).await?;
            Result::<_>::Ok((self.salvage(signal, &gap, slots).await?, gap))
        };
        let mut verdicts = Vec::new();
        let mut closed = Vec::new();
        for some in gaps.chunks(GAPS_AT_ONCE) {
            let mut losses = Vec::new();
            for (salvage, gap) in try_join_all(some.iter().cloned().map(salvage)).await? {
                let unreadable = salvage.unreadable.as_ref().map(|records| {
                    Verdict::GivenUp(Loss {
                        time: records.time,
                        which: Some(records.description.clone()),
                    })
                });
                let verdict = match (&salvage.lost, ended(&gap)) {
                    (None, Some(log)) => unreadable.unwrap_or(Verdict::Ended(log)),
                    // More of its log may be on the way, and the command names only a slot that is back.
                    (None, None) if gap.open_ends().next().is_some() => {
                        verdicts.push(Verdict::Sound { was_missed: false });
                        continue;
                    }
                    (None, None) => unreadable.unwrap_or(Verdict::Sound { was_missed: true }),
                    (Some((lost, _)), _) if is_named(lost) => {
                        Verdict::GivenUp(Loss::within(gap.time))
                    }
                    (Some((lost, cause)), _) => {
                        let waiting = gap.waiting_for(lost, cause);
                        self.or_fail(self.replace_gap(signal, &gap, waiting).await)?;
                        if all_of.is_some() {
                            continue;
                        }
                        let waits =
                            format!("database {database} is not waiting for object {object}");
                        return Err(Error::Invalid(format!("{waits}, but {cause}")));
                    }
                };
                if let Verdict::GivenUp(loss) = &verdict {
                    losses.push(loss.clone());
                }
                verdicts.push(verdict);
                closed.push((gap, self.write_salvage(salvage).await?));
            }
            self.prepare_losses(signal, object, &losses).await?;
        }
        self.or_fail(self.close_gaps(signal, closed).await)?;
        Ok(verdicts)
    }

    async fn give_up_file(&self, signal: Signal, object: &Path) -> Result<Option<Verdict>> {
        let manifest = self.manifest();
        let files = self.cx.files(self.target.database);
        let table = manifest.table(signal);
        let sets = [&table.files].into_iter().chain(table.gaps.iter().map(|gap| &gap.files));
        let mut listed = sets.flat_map(|set| set.list().iter());
        let Some(file) =
            listed.find(|candidate| candidate.size > 0 && files.path(candidate) == *object)
        else {
            return Ok(None);
        };
        match files.verify(file).await {
            Ok(()) => return self.mend(signal, file).await.map(Some),
            Err(Error::Stale(_) | Error::Corrupt(_)) => {}
            Err(error) => return Err(error),
        }
        let keep = |other: &FileMeta| match other.name == file.name {
            true => self.cx.engine(signal).tombstone(other),
            false => Some(other.clone()),
        };
        let drop_from = |set: &mut FileSet| set.set(set.list().iter().filter_map(keep).collect());
        let let_go = |next: &mut Manifest| {
            let table = &mut next.tables[signal as usize];
            drop_from(&mut table.files);
            table.gaps.iter_mut().for_each(|gap| drop_from(&mut gap.files));
        };
        if self.cx.engine(signal).is_spare(file) {
            self.or_fail(self.commit(let_go, None).await)?;
            return Ok(Some(Verdict::Spare));
        }
        // Its own times end with the records that could be read, and a gap's may need it too.
        let needs_it = |gap: &&Gap| {
            self.cx.engine(signal).is_dictionary(file)
                && gap.files.list().iter().any(|other| other.name == file.name)
        };
        let gaps = table.gaps.iter().filter(needs_it);
        let time = gaps.fold(file.time, |all, gap| all.hull(gap.time));
        if self.cx.engine(signal).is_dictionary(file) {
            // Its series may since have been given earlier samples.
            self.or_fail(
                self.announce_loss(signal, TimeRange::new(Timestamp::MIN, time.end)).await,
            )?;
        }
        self.prepare_losses(signal, object, &[Loss::within(time)]).await?;
        self.or_fail(self.commit_repair(signal, Timestamp::MAX, let_go).await)?;
        Ok(Some(Verdict::GivenUp(Loss::within(time))))
    }

    /// Lists whatever an earlier release has left out, and readers need to find the records of a `sound` file.
    async fn mend(&self, signal: Signal, sound: &FileMeta) -> Result<Verdict> {
        let database = self.target.database;
        let engine = self.cx.engine(signal);
        let manifest = self.manifest();
        let list = manifest.table(signal).files.list();
        let map = self.cx.view.map();
        let bounds = map.database(database).ok_or_else(|| self.target.moved())?.bounds;
        let files = self.cx.files(database);
        let mut missing = Vec::from_iter(engine.missing_tombstone(&files, list, sound).await?);
        let stem = scopeguard::guard(self.take_stem(), |stem| self.release_stem(&stem, false));
        let out = files.writer(stem.clone());
        missing
            .extend(engine.mend(&files.passing(), (sound, list), (bounds, map.floor), &out).await?);
        if missing.is_empty() {
            return Ok(Verdict::Sound { was_missed: false });
        }
        let add = |next: &mut Manifest| {
            let set = &mut next.tables[signal as usize].files;
            set.set(set.list().iter().cloned().chain(missing).collect());
        };
        // A commit that fails may yet land.
        let stem = scopeguard::ScopeGuard::into_inner(stem);
        self.or_fail(self.commit_repair(signal, Timestamp::MAX, add).await)?;
        self.release_stem(&stem, true);
        Ok(Verdict::Mended)
    }

    /// Writes a lost manifest and backup, or their lists, from memory. If the bucket has a manifest after all, it may
    /// not list this owner's log, so the owner stops.
    async fn write_manifest_anew(&self) -> Result<Vec<String>> {
        let cx = &self.cx;
        let database = self.target.database;
        let mut stored = self.stored.lock().await;
        let found = cx.data.get(&layout::manifest(database)).await?.map(|found| found.version);
        let loaded = Stored::load(&cx.data, database, cx.view.map().least_version(database)).await;
        // After the loss was seen, so no later owner can have served on the manifest that is lost.
        let is_alone = cx.view.refreshed().await.grants(database, self.target.token)
            && self.barrier().await.is_ok();
        if !(is_alone && matches!(loaded, Err(Error::Corrupt(_) | Error::Stale(_)))) {
            return self.or_fail(Err(self.target.moved()));
        }
        stored.version = found;
        drop(stored);
        let drop_bases = |next: &mut Manifest| {
            next.tables.iter_mut().flat_map(TableEntry::sets_mut).for_each(FileSet::drop_base);
        };
        self.or_fail(self.commit(drop_bases, None).await)?;
        self.or_fail(self.write_backup().await)?;
        Ok(vec![format!("nothing: the owner of database {database} has written its manifest anew")])
    }
}

/// No refusal or failure may hide what has been given up elsewhere: a slot may be sound in part.
pub fn gather_losses(answers: Vec<Result<Vec<String>>>) -> Result<Vec<String>> {
    let (losses, errors): (Vec<_>, Vec<_>) = answers.into_iter().partition_result();
    let losses = losses.concat();
    let is_refusal = |error: &Error| matches!(error, Error::Invalid(_));
    let (mut refusals, failures): (Vec<_>, Vec<_>) = errors.into_iter().partition(is_refusal);
    match (&failures[..], losses.is_empty()) {
        ([], true) => refusals.pop().map_or(Ok(losses), Err),
        ([], false) => Ok(losses),
        ([only], true) => Err(only.clone()),
        _ => {
            let gone = losses.iter().map(|loss| format!("already given up: {loss}"));
            Err(Error::Unavailable(failures.iter().map(Error::to_string).chain(gone).join("; ")))
        }
    }
}

pub(super) fn describe_loss(signal: Signal, id: DatabaseId, time: TimeRange) -> String {
    Loss::within(time).describe(signal, id)
}

fn between(records: &str, time: TimeRange) -> String {
    let [from, to] = [time.start, time.end].map(Timestamp::millis);
    format!("{records}, between {from} and {to} ms")
}

pub(super) fn describe_table(signal: Signal, id: DatabaseId) -> String {
    let others = match signal {
        Signal::Logs => " (with any exemplars, metric metadata and state of rules)",
        Signal::Metrics | Signal::Traces => "",
    };
    format!("{} of database {id}{others}", signal.as_str())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_owners_failure_hides_nothing_that_others_gave_up() {
        let busy = Error::Stale("it is opening".into());
        let lost = |text: &str| Ok(vec![text.into()]);
        let of_one = gather_losses(vec![lost("the first"), Err(busy.clone())]);
        let error = gather_losses(vec![of_one, lost("the second")]).unwrap_err();
        let says = |text| error.to_string().contains(text);
        assert!(error.is_transient() && ["opening", "first", "second"].into_iter().all(says));
        assert_eq!(gather_losses(vec![Ok(Vec::new()), Err(busy.clone())]), Err(busy));
    }
}
