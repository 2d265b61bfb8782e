//! A simulated S3, with its faults. It also checks every version of the map as it is written.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    future::{pending, ready},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream, stream::BoxStream};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result, path::Path,
};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::sleep};
use treering_core::nanos;
use treering_map::{Map, layout};

use super::{
    cpu::Work,
    tail::LikeS3,
    world::{Host, World},
};

#[derive(Default)]
pub struct Faults {
    /// The chance that a request is refused, loses its reply, lands late or is never answered.
    pub error_rate: f64,
    pub is_down: bool,
    pub like_s3: Option<LikeS3>,
    /// Machines, with whether it is their control client, whose requests vanish.
    pub cut_off: BTreeSet<(usize, bool)>,
    /// Machines whose writes, and perhaps reads too, take so many milliseconds longer.
    pub slow: BTreeMap<usize, (Range<u64>, bool)>,
    /// Every write fails, while reads work.
    pub is_read_only: bool,
    /// Every write of a path that holds the text fails.
    pub unwritable: Option<&'static str>,
    /// Machines whose listings fail.
    pub cannot_list: BTreeSet<usize>,
    /// The milliseconds that each listing takes beyond the usual.
    pub list_millis: Option<Range<u64>>,
    /// How long the answer to a listing takes to arrive, once the store has made it.
    pub list_transfer: Duration,
    /// Machines whose PUTs of slots never end.
    pub hung_logs: BTreeSet<usize>,
    /// The milliseconds that each PUT of a slot takes beyond the usual.
    pub slot_millis: Option<Range<u64>>,
    /// Deletions of paths that hold the text wait until this is taken away.
    pub held_deletions: Option<&'static str>,
    /// A request waits for as long as one of these holds it up.
    pub stalls: Vec<Stall>,
    /// Reads of paths that hold the text fail.
    pub unreadable: Option<String>,
    /// The map takes one write a second, as on GCS and R2.
    pub paces_the_map: bool,
    /// What these machines write takes effect in the usual time, and they hear so a second later.
    pub late_replies: BTreeSet<usize>,
    /// Limits how often each object may be written. Holds when each was last written, and how many writes
    /// failed only for coming too soon.
    pub paced: Option<BTreeMap<Path, (Duration, u64)>>,
    /// With `paced`, a write that comes too soon gets 429 even if its condition does not hold.
    pub paces_before_conditions: bool,
    /// The next PUT of a slot takes this much longer, and any other of that slot gets 429 meanwhile, as on R2.
    pub next_slot_stalls_for: Option<Duration>,
    pub stalled_slot: Option<Path>,
    pub clock_skew_nanos: i64,
    /// Deleted objects whose folders are listed, as by MinIO with versioning.
    pub delete_markers: Vec<Path>,
    pub ignores_conditions: bool,
    /// The absence of an object is checked when a write is sent, and not again when it lands.
    pub checks_conditions_early: bool,
    pub refuses_if_match: bool,
    /// `If-Match` creates an object that is missing, as on MinIO.
    pub matches_the_missing: bool,
    /// Writes past this rate, and past a second's worth at once, are refused.
    pub puts_per_second: Option<f64>,
    /// Added to every read of a slot, as on a slow link.
    pub slot_transfer: Duration,
    /// There is no bulk deletion: each object takes a request, 20 at a time.
    pub deletes_singly: bool,
    /// Objects whose paths hold this cannot be deleted singly.
    pub undeletable: Option<String>,
    /// Told of the next node to write or delete a path that holds the text.
    pub trap: Option<(&'static str, oneshot::Sender<Arc<Host>>)>,
}

/// Holds up a machine's GETs or PUTs of the paths that hold a text.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stall {
    pub machine: usize,
    pub of_writes: bool,
    pub text: &'static str,
}

impl Faults {
    fn bars(&self, written: &Path) -> bool {
        self.is_read_only || self.unwritable.is_some_and(|text| written.as_ref().contains(text))
    }
}

fn too_many_requests() -> Error {
    Error::Generic { store: "simulated", source: "429 Too Many Requests: SlowDown".into() }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub gets: u64,
    pub puts: u64,
    pub slot_puts: u64,
    pub lists: u64,
    pub uploaded_bytes: u64,
    pub downloaded_bytes: u64,
    /// Until when the writes that were let through have used up `puts_per_second`.
    throttled_until: Duration,
    /// Writes of the map that came less than a second after the last.
    pub early_map_writes: u64,
    pub most_at_once: usize,
    pub map_written_at: Duration,
    /// Of every write and its time, to compare two runs.
    pub digest: u32,
}

pub struct Store {
    latency_millis: Range<u64>,
    pub objects: Mutex<BTreeMap<Path, (Bytes, ObjectMeta)>>,
    pub faults: Mutex<Faults>,
    pub traffic: Mutex<Traffic>,
    /// How often each object has been asked for.
    pub reads: Mutex<BTreeMap<Path, u64>>,
    map: Mutex<Option<Arc<Map>>>,
    /// Each request in progress holds a copy.
    in_progress: Arc<()>,
}

impl Store {
    pub fn new(latency_millis: Range<u64>) -> Self {
        let (objects, faults, traffic, reads, map, in_progress) = Default::default();
        Self { latency_millis, objects, faults, traffic, reads, map, in_progress }
    }

    pub fn map(&self) -> Option<Arc<Map>> {
        self.map.lock().clone()
    }

    /// Replaces or deletes an object, as a careless person or a failing disk might.
    pub fn tamper(&self, path: &Path, bytes: Option<Bytes>) {
        let mut objects = self.objects.lock();
        objects.remove(path);
        if let Some(bytes) = bytes {
            objects.insert(path.clone(), (bytes.clone(), describe(path, &bytes, 1)));
        }
        if *path == layout::map() {
            let map = objects.get(path).and_then(|(bytes, _)| decode_map(&objects, bytes, None));
            *self.map.lock() = map.map(Arc::new);
        }
    }

    /// The objects whose paths hold `text`, in order.
    pub fn find(&self, text: &str) -> Vec<(Path, Bytes)> {
        let objects = self.objects.lock();
        let found = objects.iter().filter(|(path, _)| path.as_ref().contains(text));
        found.map(|(path, (bytes, _))| (path.clone(), bytes.clone())).collect()
    }

    fn put(&self, world: &World, path: Path, bytes: Bytes, mode: PutMode) -> Result<PutResult> {
        let mut objects = self.objects.lock();
        let mut faults = self.faults.lock();
        let current = objects.get(&path).map(|(_, meta)| &meta.e_tag);
        let name = path.to_string();
        let source = "the condition does not hold".into();
        let condition = match mode {
            _ if faults.ignores_conditions => Ok(()),
            PutMode::Update(_) if faults.refuses_if_match => {
                Err(Error::Precondition { path: name.clone(), source })
            }
            PutMode::Update(_) if faults.matches_the_missing && current.is_none() => Ok(()),
            PutMode::Create if current.is_some() => {
                Err(Error::AlreadyExists { path: name.clone(), source })
            }
            PutMode::Update(expected) if current != Some(&expected.e_tag) => {
                Err(Error::Precondition { path: name.clone(), source })
            }
            _ => Ok(()),
        };
        let meets_the_pace = condition.is_ok() || faults.paces_before_conditions;
        if let Some(paced) = faults.paced.as_mut().filter(|_| meets_the_pace) {
            let (written_at, refused) = paced.entry(path.clone()).or_default();
            if world.elapsed() < *written_at + Duration::from_secs(1) {
                *refused += u64::from(condition.is_ok());
                tracing::debug!(%path, ?written_at, "a write came too soon");
                return Err(too_many_requests());
            }
            if condition.is_ok() {
                *written_at = world.elapsed();
            }
        }
        condition?;
        if path == layout::map() {
            let mut traffic = self.traffic.lock();
            if faults.paces_the_map
                && world.elapsed() < traffic.map_written_at + Duration::from_secs(1)
            {
                traffic.early_map_writes += 1;
                return Err(Error::Generic { store: "simulated", source: "429".into() });
            }
            traffic.map_written_at = world.elapsed();
            let new = Arc::new(
                decode_map(&objects, &bytes, self.map())
                    .expect("a map that was written can be read"),
            );
            if let Some(old) = self.map.lock().replace(new.clone()) {
                check_succession(world, &old, &new);
            }
        }
        let mut traffic = self.traffic.lock();
        let mut digest = crc32fast::Hasher::new_with_initial(traffic.digest);
        digest.update(format!("{name} {:?}", world.elapsed()).as_bytes());
        traffic.digest = digest.finalize();

        let seconds = world.now().plus_nanos(faults.clock_skew_nanos).millis() / 1000;
        let meta = describe(&path, &bytes, seconds);
        let e_tag = meta.e_tag.clone();
        objects.insert(path, (bytes, meta));
        Ok(PutResult { e_tag, version: None, extensions: Default::default() })
    }

    /// Returns whether it is throttled.
    fn count_put(&self, now: Duration, bytes: usize) -> bool {
        let rate = self.faults.lock().puts_per_second;
        let mut traffic = self.traffic.lock();
        traffic.puts += 1;
        traffic.uploaded_bytes += bytes as u64;
        let Some(rate) = rate else { return false };
        let is_throttled = traffic.throttled_until > now + Duration::from_secs(1);
        if !is_throttled {
            traffic.throttled_until =
                traffic.throttled_until.max(now) + Duration::from_secs_f64(1.0 / rate);
        }
        is_throttled
    }

    fn list(&self, prefix: &Path) -> Vec<ObjectMeta> {
        self.traffic.lock().lists += 1;
        let objects = self.objects.lock();
        let near = objects
            .range(prefix..)
            .take_while(|(path, _)| path.as_ref().starts_with(prefix.as_ref()));
        near.filter(|(path, _)| path.prefix_matches(prefix))
            .map(|(_, found)| found.1.clone())
            .collect()
    }
}

/// Takes archived epochs from the `known` map if it has them.
fn decode_map(
    objects: &BTreeMap<Path, (Bytes, ObjectMeta)>,
    bytes: &[u8],
    known: Option<Arc<Map>>,
) -> Option<Map> {
    let mut stored = treering_map::StoredMap::decode(bytes).ok()?;
    stored.fill(known.iter().flat_map(|map| &map.epochs));
    for volume in stored.missing_volumes() {
        let (bytes, _) = volume.paths().iter().find_map(|path| objects.get(path))?;
        stored.fill(&treering_map::archive::decode(bytes).ok()?);
    }
    stored.into_map().ok()
}

/// As on S3, the tag depends on the content alone, and times are whole seconds.
fn describe(path: &Path, bytes: &[u8], seconds: i64) -> ObjectMeta {
    ObjectMeta {
        location: path.clone(),
        last_modified: chrono::DateTime::from_timestamp(seconds, 0).expect("a usual time"),
        size: bytes.len() as u64,
        e_tag: Some(format!("{:x}", xxhash_rust::xxh3::xxh3_64(bytes))),
        version: None,
    }
}

/// Each member's state, and for how many databases it is the owner and the standby.
fn summarize(map: &Map) -> String {
    let members = map.members.iter().map(|(&id, member)| {
        let owned = map.awake().filter(|database| database.holding.owner() == Some(id)).count();
        let standbys = map.awake().filter_map(|database| database.holding.standby());
        let followed = standbys.filter(|lease| lease.member == id).count();
        let state = match (member.cordon, member.leaving) {
            (Some(cordon), _) => format!(" {cordon:?}"),
            (None, true) => " leaving".into(),
            (None, false) => String::new(),
        };
        format!("{}:{owned}+{followed}{state}", member.address)
    });
    Vec::from_iter(members).join(", ")
}

/// The third promise, and that no clock deletes data early.
fn check_succession(world: &World, old: &Map, new: &Map) {
    tracing::debug!("map {}: {}", new.generation, summarize(new));
    let is_routed_alike = new.epochs.iter().all(|epoch| {
        match old.epochs.iter().find(|earlier| earlier.id == epoch.id) {
            Some(earlier) => {
                let reaches_back = earlier.id == old.epochs[0].id && epoch.start < earlier.start;
                earlier.firsts == epoch.firsts && (earlier.start == epoch.start || reaches_back)
            }
            None => old.epochs.is_empty() || epoch.start >= old.horizon,
        }
    });
    let leaves_a_copy = old.nonce.to_le_bytes().starts_with(b"a back")
        && new.generation == old.generation + (1 << 24) + 1;
    let rules = [
        ("its generation follows the last", new.generation == old.generation + 1 || leaves_a_copy),
        ("its horizon does not fall", new.horizon >= old.horizon),
        (
            "its floor falls only to keep the retention",
            new.floor >= old.floor.min(new.time.plus_nanos(-nanos(new.retention))),
        ),
        ("it routes as the last did below the horizon", is_routed_alike),
        (
            "its floor keeps the retention",
            new.floor <= old.floor
                || new.floor.plus_nanos(nanos(new.retention))
                    <= world.now().plus_nanos(2_000_000_000),
        ),
    ];
    for (rule, _) in rules.into_iter().filter(|(_, holds)| !holds) {
        world.violate(format!("map {} breaks the rule that {rule}", new.generation));
    }
}

#[derive(Clone)]
pub struct Client {
    world: Arc<World>,
    host: Option<Arc<Host>>,
    is_control: bool,
}

impl Client {
    pub fn new(world: &Arc<World>, host: Option<&Arc<Host>>, is_control: bool) -> Arc<Self> {
        Arc::new(Self { world: world.clone(), host: host.cloned(), is_control })
    }

    async fn wait_out_stalls(&self, path: &Path, is_write: bool) {
        let holds_up = |stall: &Stall| {
            self.host.as_ref().is_some_and(|host| host.machine == stall.machine)
                && stall.of_writes == is_write
                && path.as_ref().contains(stall.text)
        };
        while self.world.store.faults.lock().stalls.iter().any(holds_up) {
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Carries out `action` at the store, whatever becomes of the caller meanwhile.
    async fn request<T: Send + 'static>(
        &self,
        changes: Option<&Path>,
        action: impl FnOnce(&World) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let world = self.world.clone();
        Work::StoreRequest.charge();
        let counted = world.store.in_progress.clone();
        {
            let mut traffic = world.store.traffic.lock();
            traffic.most_at_once = traffic.most_at_once.max(Arc::strong_count(&counted) - 1);
        }
        let machine = self.host.as_ref().map(|host| host.machine);
        let slow = machine.and_then(|at| world.store.faults.lock().slow.get(&at).cloned());
        if let Some((millis, _)) = slow.filter(|(_, reads_too)| *reads_too || changes.is_some()) {
            sleep(world.millis(millis)).await;
        }
        let (is_cut_off, is_down, error_rate) = {
            let mut faults = world.store.faults.lock();
            let springs =
                |(text, _): &mut (&str, _)| changes.is_some_and(|p| p.as_ref().contains(*text));
            if let Some(host) = &self.host
                && let Some((_, trap)) = faults.trap.take_if(springs)
            {
                let _ = trap.send(host.clone());
            }
            let link = self.host.as_ref().map(|host| (host.machine, self.is_control));
            (
                link.is_some_and(|link| faults.cut_off.contains(&link)),
                faults.is_down || changes.is_some_and(|path| faults.bars(path)),
                faults.error_rate,
            )
        };
        let failure = || Error::Generic { store: "simulated", source: "503 SlowDown".into() };
        let like_s3 = world.store.faults.lock().like_s3;
        let latency = match like_s3 {
            Some(store) => store.latency(&world, changes.is_some()),
            None => world.millis(world.store.latency_millis.clone()),
        };
        let is_down = is_down || like_s3.is_some_and(|store| world.chance(store.throttled));
        let outward = latency * world.pick(0..100) as u32 / 100;
        let fault = world.chance(error_rate).then(|| world.pick(0..8));
        if is_cut_off || fault == Some(0) {
            return pending().await;
        }
        if is_down || matches!(fault, Some(1..=4)) {
            sleep(latency).await;
            return Err(failure());
        }
        let lands_after = if fault == Some(5) { world.millis(200..30_000) } else { outward };
        let effect = tokio::spawn(async move {
            sleep(lands_after).await;
            action(&world)
        });
        let is_late =
            |at| changes.is_some() && self.world.store.faults.lock().late_replies.contains(&at);
        sleep(latency + Duration::from_secs(machine.is_some_and(is_late).into())).await;
        match fault {
            Some(_) => Err(failure()),
            None => effect.await.expect("the store does not panic"),
        }
    }
}

#[async_trait]
impl ObjectStore for Client {
    async fn put_opts(
        &self,
        path: &Path,
        body: PutPayload,
        mut options: PutOptions,
    ) -> Result<PutResult> {
        Work::Upload(body.content_length()).charge();
        let store = &self.world.store;
        store.traffic.lock().slot_puts += u64::from(layout::parse_slot(path).is_some());
        let hangs = |host: &Arc<Host>| store.faults.lock().hung_logs.contains(&host.machine);
        if self.host.as_ref().is_some_and(hangs) && layout::parse_slot(path).is_some() {
            pending().await
        }
        if store.faults.lock().stalled_slot.as_ref() == Some(path) {
            return self.request(Some(path), |_| Err(too_many_requests())).await;
        }
        let is_slot = layout::parse_slot(path).is_some();
        let slot_millis = store.faults.lock().slot_millis.clone().filter(|_| is_slot);
        if let Some(millis) = slot_millis {
            sleep(self.world.millis(millis)).await;
        }
        self.wait_out_stalls(path, true).await;
        let stall = store.faults.lock().next_slot_stalls_for.take_if(|_| is_slot);
        if let Some(stall) = stall {
            store.faults.lock().stalled_slot = Some(path.clone());
            sleep(stall).await;
            store.faults.lock().stalled_slot = None;
        }
        if store.faults.lock().checks_conditions_early && !store.objects.lock().contains_key(path) {
            options.mode = PutMode::Overwrite;
        }
        if store.count_put(self.world.elapsed(), body.content_length()) {
            let refuse =
                |_: &World| Err(Error::Generic { store: "simulated", source: "503".into() });
            return self.request(Some(path), refuse).await;
        }
        let at = path.clone();
        self.request(Some(path), |world| world.store.put(world, at, body.into(), options.mode))
            .await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.world.store.traffic.lock().gets += 1;
        *self.world.store.reads.lock().entry(path.clone()).or_default() += 1;
        let transfer = self.world.store.faults.lock().slot_transfer;
        if !transfer.is_zero() && layout::parse_slot(path).is_some() {
            sleep(transfer).await;
        }
        self.wait_out_stalls(path, false).await;
        let path = path.clone();
        let get = move |world: &World| {
            let unreadable = world.store.faults.lock().unreadable.clone();
            if unreadable.is_some_and(|text| path.as_ref().contains(&text)) {
                return Err(Error::Generic { store: "simulated", source: "500".into() });
            }
            let missing =
                || Error::NotFound { path: path.to_string(), source: "no such key".into() };
            let (bytes, meta) =
                world.store.objects.lock().get(&path).cloned().ok_or_else(missing)?;
            if options.if_none_match.is_some() && options.if_none_match == meta.e_tag {
                return Err(Error::NotModified { path: path.to_string(), source: "304".into() });
            }
            let range = options.range.map_or(Ok(0..meta.size), |range| range.as_range(meta.size));
            let range =
                range.map_err(|e| Error::Generic { store: "simulated", source: e.into() })?;
            let mut body = bytes.slice(range.start as usize..range.end as usize);
            body.truncate(if options.head { 0 } else { usize::MAX });
            world.store.traffic.lock().downloaded_bytes += body.len() as u64;
            let payload = GetResultPayload::Stream(stream::iter([Ok(body)]).boxed());
            let (attributes, extensions) = Default::default();
            Ok(GetResult { payload, meta, range, attributes, extensions })
        };
        self.request(None, get).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let client = self.clone();
        if self.world.store.faults.lock().deletes_singly {
            let delete = move |path: Path| {
                let client = client.clone();
                let at = path.clone();
                let remove = move |world: &World| {
                    let undeletable = world.store.faults.lock().undeletable.clone();
                    if undeletable.is_some_and(|text| at.as_ref().contains(&text)) {
                        return Err(Error::Generic { store: "simulated", source: "500".into() });
                    }
                    world.store.objects.lock().remove(&at);
                    Ok(at)
                };
                async move { client.request(Some(&path), remove).await }
            };
            return paths.map_ok(delete).try_buffered(20).boxed();
        }
        let delete = async move {
            let paths: Vec<Path> = paths.try_collect().await?;
            let is_held = |text| paths.iter().any(|path| path.as_ref().contains(text));
            while client.world.store.faults.lock().held_deletions.is_some_and(is_held) {
                sleep(Duration::from_millis(50)).await;
            }
            let last = paths.last().cloned();
            let remove = move |world: &World| {
                let mut objects = world.store.objects.lock();
                Ok(stream::iter(
                    paths
                        .into_iter()
                        .inspect(|path| drop(objects.remove(path)))
                        .map(Ok)
                        .collect::<Vec<_>>(),
                ))
            };
            client.request(last.as_ref(), remove).await
        };
        delete.into_stream().try_flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let client = self.clone();
        let prefix = prefix.cloned().unwrap_or_default();
        let machine = self.host.as_ref().map(|host| host.machine);
        let answer = move |world: &World| {
            if machine
                .is_some_and(|machine| world.store.faults.lock().cannot_list.contains(&machine))
            {
                return Err(Error::Generic { store: "simulated", source: "500".into() });
            }
            Ok(world.store.list(&prefix))
        };
        let list = async move {
            let millis = client.world.store.faults.lock().list_millis.clone();
            if let Some(millis) = millis {
                sleep(client.world.millis(millis)).await;
            }
            let listed = client.request(None, answer).await;
            let transfer = client.world.store.faults.lock().list_transfer;
            if !transfer.is_zero() {
                sleep(transfer).await;
            }
            listed
        };
        list.into_stream().map_ok(|objects| stream::iter(objects).map(Ok)).try_flatten().boxed()
    }

    /// As on SeaweedFS, an offset that is not inside the folder finds nothing.
    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let is_inside = prefix != Some(offset);
        let offset = offset.clone();
        let follows = move |found: &ObjectMeta| ready(is_inside && found.location > offset);
        self.list(prefix).try_filter(follows).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let depth = prefix.map_or(0, |prefix| prefix.parts().count()) + 1;
        let all: Vec<_> = self.list(prefix).try_collect().await?;
        let (objects, deeper): (Vec<_>, Vec<_>) =
            all.into_iter().partition(|object| object.location.parts().count() == depth);
        let mut paths = self.world.store.faults.lock().delete_markers.clone();
        paths.retain(|path| prefix.is_none_or(|prefix| path.prefix_matches(prefix)));
        paths.retain(|path| path.parts().count() > depth);
        paths.extend(deeper.into_iter().map(|object| object.location));
        let folders: BTreeSet<Path> =
            paths.iter().map(|path| path.parts().take(depth).collect()).collect();
        Ok(ListResult {
            common_prefixes: Vec::from_iter(folders),
            objects,
            extensions: Default::default(),
        })
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(Error::NotSupported { source: "the protocol makes no multipart uploads".into() })
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(Error::NotSupported { source: "the protocol makes no copies".into() })
    }
}

impl fmt::Display for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the simulated store")
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
