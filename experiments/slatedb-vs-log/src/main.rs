//! Measures SlateDB against a pipelined put-if-absent log. README.md lists the modes.

mod sim;
use bytes::Bytes;
use futures::{
    future::join_all,
    stream::{self, FuturesOrdered},
    StreamExt, TryStreamExt,
};
use object_store::{
    memory::InMemory, path::Path, ObjectStore, ObjectStoreExt, PutMode, PutPayload,
};
use sim::*;
use slatedb::{config::*, *};
use std::{
    sync::{
        atomic::{AtomicU64, Ordering::*},
        Arc, LazyLock, Mutex,
    },
    time::Duration,
};
use tokio::{
    sync::{mpsc, oneshot},
    time::{sleep, sleep_until, timeout, Instant},
};
#[global_allocator]
static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
pub fn env<T: std::str::FromStr>(k: &str, d: T) -> T {
    std::env::var(k).ok().and_then(|v| v.parse().ok()).unwrap_or(d)
}
fn ms(n: u64) -> Duration {
    Duration::from_millis(n)
}
fn cpu2() -> (f64, f64) {
    let mut r: libc::rusage = unsafe { std::mem::zeroed() };
    unsafe { libc::getrusage(0, &mut r) };
    let f = |t: libc::timeval| t.tv_sec as f64 + t.tv_usec as f64 / 1e6;
    (f(r.ru_utime), f(r.ru_stime))
}
fn cpu() -> f64 {
    let c = cpu2();
    c.0 + c.1
}
fn rss() -> f64 {
    std::fs::read_to_string("/proc/self/statm")
        .unwrap()
        .split(' ')
        .nth(1)
        .unwrap()
        .parse::<f64>()
        .unwrap()
        * 4096.
        / 1e6
}
fn q(v: &mut Vec<f64>, p: f64) -> f64 {
    if v.is_empty() {
        return f64::NAN;
    }
    v.sort_by(|a, b| a.total_cmp(b));
    v[((v.len() - 1) as f64 * p).round() as usize]
}
fn s3(port: u16, retries: usize) -> Arc<dyn ObjectStore> {
    Arc::new(
        object_store::aws::AmazonS3Builder::new()
            .with_endpoint(format!("http://127.0.0.1:{port}"))
            .with_client_options(
                object_store::ClientOptions::new()
                    .with_allow_http(true)
                    .with_timeout(ms(120000))
                    .with_connect_timeout(ms(30000)),
            )
            .with_region("us-east-1")
            .with_bucket_name("spike")
            .with_access_key_id("spikeuser")
            .with_secret_access_key("spikesecret")
            .with_retry(object_store::RetryConfig { max_retries: retries, ..Default::default() })
            .build()
            .unwrap(),
    )
}
fn mem() -> Arc<dyn ObjectStore> {
    match env("S3", 0u16) {
        0 => Arc::new(InMemory::new()),
        p => Arc::new(object_store::prefix::PrefixStore::new(
            s3(p, 3),
            format!("r{}", fastrand::u32(..)),
        )),
    }
}
static POOL: LazyLock<Bytes> = LazyLock::new(|| {
    let mut v = vec![0u8; 16 << 20];
    fastrand::fill(&mut v);
    v.into()
});
fn val(n: usize) -> Bytes {
    let o = fastrand::usize(..POOL.len() - n);
    POOL.slice(o..o + n)
}
fn key(i: u64) -> Bytes {
    Bytes::copy_from_slice(&i.to_be_bytes())
}
fn tuned(fl: u64) -> Settings {
    let mut s = Settings::default();
    s.flush_interval = Some(ms(fl));
    s.l0_max_ssts = 64;
    s.l0_max_ssts_per_key = 64;
    s.l0_sst_size_bytes = env("L0", 64usize) << 20;
    let c = s.compactor_options.as_mut().unwrap();
    c.poll_interval = ms(1000);
    c.enable_trivial_move = env("TRIV", 0) == 1;
    let w = c.worker.as_mut().unwrap();
    w.compactions_poll_interval = ms(1000);
    w.bytes_to_fetch = 8 << 20;
    if env("ZSTD", 0) == 1 {
        w.compression_codec = Some(CompressionCodec::Zstd);
        s.compression_codec = Some(CompressionCodec::Zstd)
    }
    if env("NOCOMP", 0) == 1 {
        s.compactor_options = None;
        s.l0_max_ssts = 10000;
        s.l0_max_ssts_per_key = 10000
    }
    s
}
async fn open(p: &str, s: &Sim, set: Settings) -> Db {
    Db::builder(p, s.os()).with_settings(set).build().await.unwrap()
}
async fn mt(db: &Db) {
    db.flush_with_options(FlushOptions { flush_type: FlushType::MemTable }).await.unwrap()
}
/// Flush the memtable, then wait until no SST traffic has been seen for 6 s (60 s at most).
async fn drain(db: &Db, s: &Sim) {
    mt(db).await;
    let n = || {
        s.0.c
            .lock()
            .unwrap()
            .iter()
            .filter(|(k, _)| k.1 == "compacted")
            .map(|(_, v)| v.0)
            .sum::<u64>()
    };
    for _ in 0..10 {
        let a = n();
        sleep(ms(6000)).await;
        if n() == a {
            return;
        }
    }
    println!("(compaction not drained)")
}
fn by(c: &Counts, k: &'static str) -> (u64, u64) {
    c.get(&("PUT", k)).copied().unwrap_or_default()
}
async fn key_per_sample() {
    let s = Sim::new(mem());
    let mut b = Db::builder("db", s.os()).with_settings(if env("DEF", 0) == 1 {
        Settings::default()
    } else {
        tuned(100)
    });
    if env("DEF", 0) == 0 {
        b = b
            .with_filter_policies(vec![])
            .with_sst_block_size(SstBlockSize::Block64Kib)
            .with_db_cache_disabled()
    }
    let db = Arc::new(b.build().await.unwrap());
    s.take();
    let (c0, t0) = (cpu(), Instant::now());
    let next = Arc::new(AtomicU64::new(0));
    let tm = env("TIMEMAJOR", 0) == 1;
    let secs = env("SECS", 45);
    let nb = env("N", 40u64) * 500;
    let mut l: Vec<f64> = join_all((0..env("INFL", 256)).map(|_| {
        let (db, next) = (db.clone(), next.clone());
        tokio::spawn(async move {
            let mut l = vec![];
            while t0.elapsed().as_secs() < secs {
                let n = next.fetch_add(1, Relaxed);
                if n >= nb {
                    break;
                }
                let mut w = WriteBatch::new();
                let ts = 1_800_000_000_000 + n / 250 * 6000;
                for i in 0..2000 {
                    let id = n % 250 * 2000 + i;
                    let mut k = [0u8; 16];
                    let (x, y) =
                        if tm { (ts, id) } else { (id.wrapping_mul(0x9E3779B97F4A7C15), ts) };
                    k[..8].copy_from_slice(&x.to_be_bytes());
                    k[8..].copy_from_slice(&y.to_be_bytes());
                    w.put(k, (fastrand::u32(..10000) as f64).to_le_bytes())
                }
                let t = Instant::now();
                db.write(w).await.unwrap().await_durable().await.unwrap();
                l.push(t.elapsed().as_secs_f64() * 1e3)
            }
            l
        })
    }))
    .await
    .into_iter()
    .flat_map(|r| r.unwrap())
    .collect();
    let (w, c1, n) = (t0.elapsed().as_secs_f64(), cpu() - c0, l.len() as f64 * 2000.);
    drain(&db, &s).await;
    let c2 = cpu() - c0;
    let c = s.take();
    println!("samples={n} wall={w:.1} per_s={:.0} cpu_ingest={c1:.1} cpu_total={c2:.1} sys={:.1} per_cpu_s={:.0} p50={:.0} p99={:.0} B/sample wal={:.1} sst={:.1} rss={:.0} | {}",n/w,cpu2().1,n/c2,q(&mut l,0.5),q(&mut l,0.99),by(&c,"wal").1 as f64/n,by(&c,"compacted").1 as f64/n,rss(),show(&c,1.))
}
// ---- bare log
type Req = (Bytes, oneshot::Sender<()>);
fn slot(n: u64) -> Path {
    format!("db/wal/{n:020}").into()
}
async fn put_slot(s: Sim, n: u64, p: PutPayload, hdr: Bytes, hedge: u64) -> bool {
    let (s1, p1) = (s.clone(), p.clone());
    let mut h =
        tokio::spawn(
            async move { s1.put_opts(&slot(n), p1, PutMode::Create.into()).await.is_ok() },
        );
    if hedge == 0 {
        return h.await.unwrap();
    }
    if let Ok(r) = timeout(ms(hedge), &mut h).await {
        return r.unwrap();
    }
    // AlreadyExists on a hedge may be our twin or a fence: read the header to tell.
    let s1 = s.clone();
    let mut h2 = tokio::spawn(async move {
        s1.put_opts(&slot(n), p, PutMode::Create.into()).await.is_ok()
            || s1.get_range(&slot(n), 0..16).await.map(|b| b == hdr).unwrap_or(false)
    });
    tokio::select! {r=&mut h=>r.unwrap()||h2.await.unwrap(),r=&mut h2=>r.unwrap()}
}
fn log(s: Sim, every: u64, hedge: u64, acked: Arc<AtomicU64>) -> mpsc::UnboundedSender<Req> {
    let (tx, mut rx) = mpsc::unbounded_channel::<Req>();
    tokio::spawn(async move {
        let mut tick = tokio::time::interval(ms(every));
        let mut fl = FuturesOrdered::new();
        let mut n = 0u64;
        loop {
            tokio::select! {
            _=tick.tick(),if fl.len()<16=>{let hdr=Bytes::from(fastrand::u128(1..).to_le_bytes().to_vec());let mut parts=vec![hdr.clone()];let mut w=vec![];
             while let Ok((b,a))=rx.try_recv(){parts.push([(b.len() as u32).to_le_bytes(),crc32fast::hash(&b).to_le_bytes()].concat().into());parts.push(b);w.push(a)}
             if !w.is_empty(){let f=put_slot(s.clone(),n,parts.into_iter().collect(),hdr,hedge);n+=1;fl.push_back(async move{(f.await,w)})}}
            Some((ok,w))=fl.next()=>{if !ok{return}acked.fetch_add(1,SeqCst);for a in w{let _=a.send(());}}}
        }
    });
    tx
}
#[derive(Clone)]
enum W {
    Db(Arc<Db>),
    Log(mpsc::UnboundedSender<Req>),
}
impl W {
    async fn put(&self, k: u64, v: Bytes) -> bool {
        match self {
            W::Db(d) => match d.put_bytes(key(k), v).await {
                Ok(h) => h.await_durable().await.is_ok(),
                _ => false,
            },
            W::Log(t) => {
                let (a, b) = oneshot::channel();
                t.send((v, a)).is_ok() && b.await.is_ok()
            }
        }
    }
}
type Acks = Arc<Mutex<Vec<(u64, f64, usize)>>>;
/// Open loop, Poisson arrivals, latency from the scheduled time. size 0 = log-uniform 50 KB..2 MB.
async fn load(w: W, mbs: f64, size: usize, secs: f64, acks: Acks) {
    let mean = if size == 0 { 1.95e6 / 40f64.ln() } else { size as f64 };
    let t0 = Instant::now();
    let (mut t, mut i) = (0., 0u64);
    let mut hs = vec![];
    loop {
        t += -(1. - fastrand::f64()).ln() * mean / (mbs * 1e6);
        if t > secs {
            break;
        }
        let at = t0 + Duration::from_secs_f64(t);
        sleep_until(at).await;
        let n = if size == 0 { (5e4 * 40f64.powf(fastrand::f64())) as usize } else { size };
        let (w, a) = (w.clone(), acks.clone());
        i += 1;
        hs.push(tokio::spawn(async move {
            if w.put(i, val(n)).await {
                a.lock().unwrap().push((i, at.elapsed().as_secs_f64() * 1e3, n))
            }
        }))
    }
    join_all(hs).await;
}
async fn batches(slate: bool) {
    let s = Sim::new(mem());
    let (fl, mbs, secs) = (env("FL", 100), env("MBS", 5.), env("SECS", 60.));
    val(1);
    let w = if slate {
        W::Db(Arc::new(
            Db::builder("db", s.os())
                .with_settings(tuned(fl))
                .with_db_cache_disabled()
                .build()
                .await
                .unwrap(),
        ))
    } else {
        W::Log(log(s.clone(), fl, env("HEDGE", 0), Default::default()))
    };
    s.take();
    let c0 = cpu2();
    let acks = Acks::default();
    load(w.clone(), mbs, env("SIZE", 0), secs, acks.clone()).await;
    let c1 = s.0.c.lock().unwrap().clone();
    if let W::Db(d) = &w {
        drain(d, &s).await
    }
    let c = s.take();
    let cp = cpu2();
    let a = acks.lock().unwrap();
    let b = a.iter().map(|x| x.2).sum::<usize>() as f64;
    let mut l = a.iter().map(|x| x.1).collect();
    println!("n={} MB/s={:.1} p50={:.0} p99={:.0} walPUT/s={:.1} PUT/s={:.1} req/s={:.1} cpu/GB={:.2} (user {:.2}) amp={:.2} max_wal_inflight={} | {}",a.len(),b/secs/1e6,q(&mut l,0.5),q(&mut l,0.99),by(&c1,"wal").0 as f64/secs,puts(&c1).0 as f64/secs,total(&c1) as f64/secs,(cp.0+cp.1-c0.0-c0.1)/b*1e9,(cp.0-c0.0)/b*1e9,puts(&c).1 as f64/b,s.0.max_infl.load(SeqCst),show(&c1,secs))
}
fn rep(name: &str, r: &[(f64, Counts)]) {
    let mut t = r.iter().map(|x| x.0).collect();
    let mut n = r.iter().map(|x| total(&x.1) as f64).collect();
    let mut c = Counts::new();
    for x in r {
        for (k, v) in &x.1 {
            c.entry(*k).or_default().0 += v.0
        }
    }
    println!(
        "{name}: trials={} s med={:.2} min={:.2} max={:.2} req med={} | {}",
        r.len(),
        q(&mut t, 0.5),
        q(&mut t, 0.),
        q(&mut t, 1.),
        q(&mut n, 0.5),
        show(&c, r.len() as f64)
    )
}
async fn par<T: Send + 'static, F: std::future::Future<Output = T> + Send + 'static>(
    n: usize,
    f: impl Fn() -> F,
) -> Vec<T> {
    join_all((0..n).map(|_| tokio::spawn(f()))).await.into_iter().map(|r| r.unwrap()).collect()
}
async fn reader(m: Arc<dyn ObjectStore>, mode: DbReaderMode, skip: bool) -> (f64, Counts) {
    let s = Sim::new(m);
    let t = Instant::now();
    let r = DbReader::builder("db", s.os())
        .with_reader_mode(mode)
        .with_options(DbReaderOptions { skip_wal_replay: skip, ..Default::default() })
        .build()
        .await
        .unwrap();
    assert!(r.get(key(7)).await.unwrap().is_some());
    let o = (t.elapsed().as_secs_f64(), s.take());
    s.freeze(true);
    o
}
async fn missing(db: &Db, s: &Sim, acks: &Acks) -> usize {
    s.0.fast.store(true, SeqCst);
    let ks: Vec<u64> = acks.lock().unwrap().iter().map(|x| x.0).collect();
    let mut m = 0;
    for k in ks {
        if db.get(key(k)).await.unwrap().is_none() {
            m += 1
        }
    }
    m
}
/// LIST, then seal: put a fence in `width` slots at once from the first hole. The lowest fence ends the log.
async fn seal(s: &Sim, width: u64) -> Option<u64> {
    s.put_opts(&"db/owner/2".into(), "x".into(), PutMode::Create.into()).await.unwrap();
    let l: Vec<_> = s.list(Some(&"db/wal".into())).try_collect().await.unwrap();
    let mut n =
        l.iter().enumerate().take_while(|(i, m)| m.location == slot(*i as u64)).count() as u64;
    let t = Instant::now();
    while t.elapsed() < ms(20000) {
        let r = join_all((n..n + width).map(|i| async move {
            s.put_opts(&slot(i), vec![0u8; 16].into(), PutMode::Create.into()).await.is_ok()
        }))
        .await;
        if let Some(i) = r.iter().position(|x| *x) {
            return Some(n + i as u64);
        }
        n += width
    }
    None
}
async fn replay(s: &Sim, end: u64) {
    stream::iter(0..end)
        .map(|i| {
            let s = s.clone();
            async move { crc32fast::hash(&s.get(&slot(i)).await.unwrap().bytes().await.unwrap()) }
        })
        .buffer_unordered(64)
        .count()
        .await;
}
async fn takeover(which: &str) {
    let (fl, mbs, n) = (env("FL", 100), env("MBS", 1.), env("N", 10));
    match which {
        "new" => {
            rep(
                "create",
                &par(20, || async {
                    let s = Sim::new(mem());
                    let t = Instant::now();
                    let _d = open("db", &s, Settings::default()).await;
                    (t.elapsed().as_secs_f64(), s.take())
                })
                .await,
            );
            rep(
                "create, no compactor/gc",
                &par(20, || async {
                    let s = Sim::new(mem());
                    let t = Instant::now();
                    let _d = open(
                        "db",
                        &s,
                        Settings {
                            compactor_options: None,
                            garbage_collector_options: None,
                            ..Default::default()
                        },
                    )
                    .await;
                    (t.elapsed().as_secs_f64(), s.take())
                })
                .await,
            );
            rep(
                "log create (owner PUT)",
                &par(20, || async {
                    let s = Sim::new(mem());
                    let t = Instant::now();
                    s.put_opts(&"db/owner/1".into(), "x".into(), PutMode::Create.into())
                        .await
                        .unwrap();
                    (t.elapsed().as_secs_f64(), s.take())
                })
                .await,
            );
            let m = Arc::new(InMemory::new());
            let s = Sim::new(m.clone());
            let db = open("db", &s, Settings::default()).await;
            for i in 0..2000 {
                db.put_bytes(key(i), val(10000)).await.unwrap();
            }
            db.close().await.unwrap();
            rep(
                "reader default, flushed db",
                &par(20, || reader(Arc::new(m.fork()), DbReaderMode::ManagedCheckpoint, false))
                    .await,
            );
            rep(
                "reader FollowLatest, flushed db",
                &par(20, || reader(Arc::new(m.fork()), DbReaderMode::FollowLatest, false)).await,
            );
            rep(
                "reader FollowLatest skip_wal, flushed db",
                &par(20, || reader(Arc::new(m.fork()), DbReaderMode::FollowLatest, true)).await,
            );
        }
        "crash" => {
            let m = Arc::new(InMemory::new());
            let s = Sim::new(m.clone());
            let set = move || Settings {
                l0_sst_size_bytes: 512 << 20,
                flush_interval: Some(ms(fl)),
                ..Default::default()
            };
            let db = Arc::new(open("db", &s, set()).await);
            let acks = Acks::default();
            load(W::Db(db.clone()), mbs, 50000, 60., acks.clone()).await;
            s.freeze(true);
            let c = s.take();
            println!("wal={:?} sst={:?}", by(&c, "wal"), by(&c, "compacted"));
            rep(
                "reopen",
                &par(5, || {
                    let (s, acks) = (Sim::new(Arc::new(m.fork())), acks.clone());
                    async move {
                        let t = Instant::now();
                        let db = open("db", &s, set()).await;
                        let o = (t.elapsed().as_secs_f64(), s.take());
                        assert_eq!(missing(&db, &s, &acks).await, 0);
                        s.freeze(true);
                        o
                    }
                })
                .await,
            );
            rep(
                "reader FollowLatest on 60 s WAL",
                &par(5, || reader(Arc::new(m.fork()), DbReaderMode::FollowLatest, false)).await,
            );
        }
        "live" => {
            let r = par(n, || async move {
                let m = mem();
                let s = Sim::new(m.clone());
                let set = || Settings {
                    flush_interval: Some(ms(fl)),
                    manifest_poll_interval: ms(env("POLL", 1000)),
                    ..Default::default()
                };
                let db = Arc::new(open("db", &s, set()).await);
                let acks = Acks::default();
                let h = tokio::spawn(load(W::Db(db), mbs, 50000, 100., acks.clone()));
                sleep(ms(5000 + fastrand::u64(..1000))).await;
                let s2 = Sim::new(m);
                let t = Instant::now();
                let db = open("db", &s2, set()).await;
                let o = (t.elapsed().as_secs_f64(), s2.take());
                sleep(ms(2000)).await;
                h.abort();
                (o, missing(&db, &s2, &acks).await, {
                    let n = acks.lock().unwrap().len();
                    n
                })
            })
            .await;
            println!(
                "acked={} missing={}",
                r.iter().map(|x| x.2).sum::<usize>(),
                r.iter().map(|x| x.1).sum::<usize>()
            );
            rep("live takeover", &r.into_iter().map(|x| x.0).collect::<Vec<_>>())
        }
        "log" => {
            let (width, crash) = (env("WIDTH", 16), env("CRASH", 0) == 1);
            let r = par(n, || async move {
                let m = mem();
                let s = Sim::new(m.clone());
                let ak = Arc::new(AtomicU64::new(0));
                let h = tokio::spawn(load(
                    W::Log(log(s.clone(), fl, 0, ak.clone())),
                    mbs,
                    50000,
                    100.,
                    Default::default(),
                ));
                sleep(ms(if crash { 60000 } else { 5000 } + fastrand::u64(..1000))).await;
                if crash {
                    s.freeze(true)
                }
                let s2 = Sim::new(m);
                let t = Instant::now();
                let Some(end) = seal(&s2, width).await else {
                    h.abort();
                    return None;
                };
                let o1 = (t.elapsed().as_secs_f64(), s2.0.c.lock().unwrap().clone());
                replay(&s2, end).await;
                let o2 = (t.elapsed().as_secs_f64(), s2.take());
                s.freeze(false);
                sleep(ms(2000)).await;
                h.abort();
                Some((o1, o2, ak.load(SeqCst).saturating_sub(end)))
            })
            .await;
            let r: Vec<_> = r.into_iter().flatten().collect();
            println!(
                "not sealed in 20 s={} slots acked past the fence={}",
                n - r.len(),
                r.iter().map(|x| x.2).sum::<u64>()
            );
            rep("seal", &r.iter().map(|x| x.0.clone()).collect::<Vec<_>>());
            rep("seal+replay", &r.iter().map(|x| x.1.clone()).collect::<Vec<_>>())
        }
        _ => panic!(),
    }
}
async fn idle(which: &str) {
    let m = mem();
    let s = Sim::new(m.clone());
    s.0.fast.store(true, SeqCst);
    let db = open("seed", &s, Settings::default()).await;
    db.put(b"k", b"v").await.unwrap();
    db.close().await.unwrap();
    drop(db);
    let cp = admin::Admin::builder("seed", s.os())
        .build()
        .create_detached_checkpoint(&Default::default())
        .await
        .unwrap()
        .id;
    for o in m.list(None).try_collect::<Vec<_>>().await.unwrap() {
        for i in 0..200 {
            m.copy(&o.location, &o.location.as_ref().replacen("seed", &format!("d{i}"), 1).into())
                .await
                .unwrap()
        }
    }
    s.0.fast.store(false, SeqCst);
    let r0 = rss();
    let _h: Vec<Box<dyn std::any::Any>> = join_all((0..200).map(|i| {
        let s = s.clone();
        async move {
            let p = format!("d{i}");
            let b: Box<dyn std::any::Any> = match which {
                "db" => Box::new(open(&p, &s, Settings::default()).await),
                "dbquiet" => Box::new(
                    Db::builder(p, s.os())
                        .with_db_cache_disabled()
                        .with_settings(Settings {
                            manifest_poll_interval: ms(30000),
                            compactor_options: None,
                            garbage_collector_options: None,
                            ..Default::default()
                        })
                        .build()
                        .await
                        .unwrap(),
                ),
                _ => Box::new(
                    DbReader::builder(p, s.os())
                        .with_reader_mode(match which {
                            "reader" => DbReaderMode::ManagedCheckpoint,
                            "follow" => DbReaderMode::FollowLatest,
                            _ => DbReaderMode::Checkpoint(cp),
                        })
                        .build()
                        .await
                        .unwrap(),
                ),
            };
            b
        }
    }))
    .await;
    sleep(ms(8000)).await;
    s.take();
    let c0 = cpu();
    sleep(ms(60000)).await;
    let c = s.take();
    println!(
        "req/s each={:.3} total={:.0} rss0={r0:.0} rss={:.0} MB each={:.2} cores={:.3} | {}",
        total(&c) as f64 / 12000.,
        total(&c) as f64 / 60.,
        rss(),
        (rss() - r0) / 200.,
        (cpu() - c0) / 60.,
        show(&c, 12000.)
    )
}
async fn zombie(which: String) {
    let secs = env("SECS", 40u64);
    for during in [env("DURING", 0) == 1] {
        let r = par(50, || {
            let which = which.clone();
            async move {
                let m = mem();
                let s1 = Sim::new(m.clone());
                let w1 = W::Db(Arc::new(open("db", &s1, Settings::default()).await));
                let acks = Acks::default();
                for i in 0..5 {
                    assert!(w1.put(i, val(100)).await);
                    acks.lock().unwrap().push((i, 0., 0))
                }
                sleep(ms(fastrand::u64(..1000))).await;
                s1.freeze(true);
                let t = Instant::now();
                let early = during.then(|| {
                    let w = w1.clone();
                    tokio::spawn(async move { w.put(1000, val(100)).await })
                });
                let s2 = Sim::new(m.clone());
                let db2 = Arc::new(open("db", &s2, Settings::default()).await);
                for r in 0..3 {
                    for i in 0..3 {
                        let k = 100 + r * 10 + i;
                        assert!(W::Db(db2.clone()).put(k, val(100)).await);
                        acks.lock().unwrap().push((k, 0., 0))
                    }
                    mt(&db2).await
                }
                sleep_until(t + ms(secs * 1000 - 5000)).await;
                let sh = Some(GarbageCollectorDirectoryOptions {
                    interval: None,
                    min_age: ms(1000),
                    dry_run: false,
                });
                let mut o = GarbageCollectorOptions::default();
                if which != "default" {
                    o.manifest_options = sh;
                    o.wal_options = sh;
                    o.compacted_options = sh;
                    o.compactions_options = sh
                }
                if which == "fence" {
                    o.wal_fence_options = sh
                }
                let sg = Sim::new(m.clone());
                GarbageCollectorBuilder::new("db", sg.os())
                    .with_options(o)
                    .build()
                    .run_gc_once()
                    .await;
                let gc = sg.take();
                let del = |k| gc.get(&("DEL", k)).map(|x| x.0).unwrap_or(0);
                sleep_until(t + ms(secs * 1000)).await;
                s1.freeze(false);
                let late = Acks::default();
                if let Some(h) = early {
                    if h.await.unwrap() {
                        late.lock().unwrap().push((1000, 0., 0))
                    }
                }
                let W::Db(d1) = &w1 else { panic!() };
                let mut err = String::new();
                for k in 1001..1050 {
                    match async { d1.put_bytes(key(k), val(100)).await?.await_durable().await }
                        .await
                    {
                        Ok(_) => late.lock().unwrap().push((k, 0., 0)),
                        Err(e) => {
                            err = e.to_string();
                            break;
                        }
                    }
                }
                db2.close().await.unwrap();
                let s3 = Sim::new(m);
                let db3 = open("db", &s3, Settings::default()).await;
                let n = late.lock().unwrap().len();
                (
                    n,
                    missing(&db3, &s3, &late).await,
                    missing(&db3, &s3, &acks).await,
                    del("wal"),
                    del("manifest"),
                    err,
                )
            }
        })
        .await;
        println!("trials={} w1_acked_after_wake={} of_those_missing={} trials_with_loss={} other_acked_missing={} gc_deleted wal={} manifest={} errors={:?}",r.len(),r.iter().map(|x|x.0).sum::<usize>(),r.iter().map(|x|x.1).sum::<usize>(),r.iter().filter(|x|x.1>0).count(),r.iter().map(|x|x.2).sum::<usize>(),r.iter().map(|x|x.3).sum::<u64>(),r.iter().map(|x|x.4).sum::<u64>(),r.iter().map(|x|x.5.clone()).collect::<std::collections::BTreeSet<_>>())
    }
}
async fn servers(which: &str) {
    let port = env("PORT", 19000u16);
    let cl: Vec<_> = (0..32).map(|_| s3(port, 0)).collect();
    let run = fastrand::u32(..);
    let t = Instant::now();
    if which == "race" {
        for cas in [false, true] {
            let t = Instant::now();
            let (mut rounds, mut one, mut multi, mut zero, mut wrong, mut maxw) =
                (0, 0, 0, 0, 0, 0);
            let mut errs = std::collections::BTreeMap::<String, u32>::new();
            for r in 0..1000 {
                if t.elapsed().as_secs() > 90 {
                    break;
                }
                rounds += 1;
                let p: Path =
                    if cas { format!("r{run}/cas") } else { format!("r{run}/k{r}") }.into();
                let mode = if cas {
                    if r == 0 {
                        cl[0].put(&p, "seed".into()).await.unwrap();
                    }
                    let m = cl[0].get(&p).await.unwrap().meta;
                    PutMode::Update(object_store::UpdateVersion { e_tag: m.e_tag, version: None })
                } else {
                    PutMode::Create
                };
                let bar = Arc::new(tokio::sync::Barrier::new(32));
                let pad = env("PAD", 1000);
                let res = join_all(cl.iter().enumerate().map(|(i, c)| {
                    let (c, p, mode, bar) = (c.clone(), p.clone(), mode.clone(), bar.clone());
                    tokio::spawn(async move {
                        let b = Bytes::from(format!("{r}-{i}-{}", "x".repeat(pad)));
                        bar.wait().await;
                        c.put_opts(&p, b.clone().into(), mode.into()).await.map(|_| b)
                    })
                }))
                .await;
                let mut win = vec![];
                for x in res {
                    match x.unwrap() {
                        Ok(b) => win.push(b),
                        Err(
                            object_store::Error::AlreadyExists { .. }
                            | object_store::Error::Precondition { .. },
                        ) => {}
                        Err(e) => {
                            let s = e.to_string();
                            *errs
                                .entry(s.rsplit(" - ").next().unwrap().chars().take(90).collect())
                                .or_default() += 1
                        }
                    }
                }
                maxw = maxw.max(win.len());
                match win.len() {
                    0 => zero += 1,
                    1 => {
                        one += 1;
                        if cl[0].get(&p).await.unwrap().bytes().await.unwrap() != win[0] {
                            wrong += 1
                        }
                    }
                    _ => multi += 1,
                }
            }
            println!("{} rounds={rounds} exactly_one={one} multi={multi} zero={zero} max_winners={maxw} wrong_body={wrong} other_errors={errs:?} {:.0}s",if cas{"If-Match"}else{"If-None-Match"},t.elapsed().as_secs_f64())
        }
        let r = cl[0]
            .put_opts(
                &format!("r{run}/absent").into(),
                "x".into(),
                PutMode::Update(object_store::UpdateVersion {
                    e_tag: Some("\"abc\"".into()),
                    version: None,
                })
                .into(),
            )
            .await;
        println!("If-Match on absent key accepted={}", r.is_ok());
    } else {
        let sc = || {
            let s = std::fs::read_to_string(format!("/proc/{}/stat", env("SPID", 0))).unwrap();
            let v: Vec<_> = s.split(' ').collect();
            (v[13].parse::<f64>().unwrap() + v[14].parse::<f64>().unwrap()) / 100.
        };
        val(1);
        let (s0, c0, t) = (sc(), cpu(), t.max(Instant::now()));
        let nx = Arc::new(AtomicU64::new(0));
        let mut l: Vec<f64> = join_all(cl.into_iter().map(|c| {
            let nx = nx.clone();
            tokio::spawn(async move {
                let mut l = vec![];
                loop {
                    let i = nx.fetch_add(1, SeqCst);
                    if i >= 4000 || t.elapsed().as_secs() >= 20 {
                        return l;
                    }
                    let t = Instant::now();
                    if c.put_opts(
                        &format!("r{run}/o{i}").into(),
                        val(1_000_000).into(),
                        PutMode::Create.into(),
                    )
                    .await
                    .is_ok()
                    {
                        l.push(t.elapsed().as_secs_f64() * 1e3)
                    } else {
                        println!("put failed")
                    }
                }
            })
        }))
        .await
        .into_iter()
        .flat_map(|r| r.unwrap())
        .collect();
        let (w, n) = (t.elapsed().as_secs_f64(), l.len() as f64);
        println!("n={n} wall={w:.1} PUT/s=MB/s={:.0} p50={:.0} p99={:.0} server_cores={:.1} server_cpu/GB={:.2} client_cpu/GB={:.2}",n/w,q(&mut l,0.5),q(&mut l,0.99),(sc()-s0)/w,(sc()-s0)/n*1e3,(cpu()-c0)/n*1e3)
    }
}
/// Like race, but PAR keys are raced at once (each by K clients), for servers whose losers wait on a lock.
async fn parallel_race(cas: bool) {
    let (port, k, n) = (env("PORT", 19000u16), env("K", 32usize), env("N", 1000u64));
    let cl: Arc<Vec<_>> = Arc::new((0..k).map(|_| s3(port, 0)).collect());
    let run = fastrand::u32(..);
    let t0 = Instant::now();
    let par = env("PAR", 4u64);
    let chk = s3(port, 5);
    let r: Vec<(usize, usize, bool, f64, f64)> = stream::iter(0..n)
        .take_while(|_| std::future::ready(t0.elapsed().as_secs() < env("SECS", 200)))
        .map(|r| {
            let cl = cl.clone();
            let chk = chk.clone();
            tokio::spawn(async move {
                if r < par {
                    sleep(ms(r * 20)).await
                }
                let p: Path = format!("r{run}/k{r}").into();
                let mode = if cas {
                    let e = chk.put(&p, "seed".into()).await.unwrap().e_tag;
                    PutMode::Update(object_store::UpdateVersion { e_tag: e, version: None })
                } else {
                    PutMode::Create
                };
                let bar = Arc::new(tokio::sync::Barrier::new(k));
                let t = Instant::now();
                let res = join_all(cl.iter().enumerate().map(|(i, c)| {
                    let (c, p, mode, bar) = (c.clone(), p.clone(), mode.clone(), bar.clone());
                    tokio::spawn(async move {
                        let b = Bytes::from(format!("{r}-{i}-{}", "x".repeat(1000)));
                        bar.wait().await;
                        c.put_opts(&p, b.clone().into(), mode.into())
                            .await
                            .map(|_| (b, t.elapsed().as_secs_f64()))
                    })
                }))
                .await;
                let el = t.elapsed().as_secs_f64();
                let (mut win, mut err) = (vec![], 0);
                for x in res {
                    match x.unwrap() {
                        Ok(b) => win.push(b),
                        Err(
                            object_store::Error::AlreadyExists { .. }
                            | object_store::Error::Precondition { .. },
                        ) => {}
                        Err(_) => err += 1,
                    }
                }
                let wrong =
                    win.len() == 1 && chk.get(&p).await.unwrap().bytes().await.unwrap() != win[0].0;
                (win.len(), err, wrong, el, win.first().map(|w| w.1).unwrap_or(0.))
            })
        })
        .buffer_unordered(par as usize)
        .map(|x| x.unwrap())
        .collect()
        .await;
    println!("cas={cas} rounds={} exactly_one={} multi={} zero={} wrong_body={} other_errors={} round_s_med={:.3} winner_s_med={:.3} wall={:.0}",r.len(),r.iter().filter(|x|x.0==1).count(),r.iter().filter(|x|x.0>1).count(),r.iter().filter(|x|x.0==0).count(),r.iter().filter(|x|x.2).count(),r.iter().map(|x|x.1).sum::<usize>(),q(&mut r.iter().map(|x|x.3).collect(),0.5),q(&mut r.iter().map(|x|x.4).collect(),0.5),t0.elapsed().as_secs_f64());
    if cas {
        println!(
            "If-Match on absent key accepted={}",
            chk.put_opts(
                &format!("r{run}/absent").into(),
                "x".into(),
                PutMode::Update(object_store::UpdateVersion {
                    e_tag: Some("\"abc\"".into()),
                    version: None
                })
                .into()
            )
            .await
            .is_ok()
        )
    }
}
async fn zombie_log() {
    for del_fence in [false, true] {
        let r = par(50, || async move {
            let m = mem();
            let s = Sim::new(m.clone());
            let ak = Arc::new(AtomicU64::new(0));
            let h = tokio::spawn(load(
                W::Log(log(s.clone(), 100, 0, ak.clone())),
                0.1,
                1000,
                30.,
                Default::default(),
            ));
            sleep(ms(2000 + fastrand::u64(..1000))).await;
            s.freeze(true);
            let s2 = Sim::new(m.clone());
            let end = seal(&s2, 16).await.unwrap();
            replay(&s2, end).await;
            for o in m.list(Some(&"db/wal".into())).try_collect::<Vec<_>>().await.unwrap() {
                if del_fence || o.location != slot(end) {
                    m.delete(&o.location).await.unwrap()
                }
            }
            sleep(ms(3000)).await;
            s.freeze(false);
            sleep(ms(3000)).await;
            h.abort();
            ak.load(SeqCst).saturating_sub(end)
        })
        .await;
        println!(
            "delete_fence={del_fence} trials=50 trials_with_loss={} slots={}",
            r.iter().filter(|x| **x > 0).count(),
            r.iter().sum::<u64>()
        )
    }
}
fn main() {
    let v: Vec<String> = std::env::args().collect();
    let x = v.get(2).cloned().unwrap_or_default();
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(env("TH", 4))
        .enable_all()
        .build()
        .unwrap()
        .block_on(async {
            match &*v[1] {
                "key-per-sample" => key_per_sample().await,
                "slatedb-batches" => batches(true).await,
                "log-batches" => batches(false).await,
                "takeover" => takeover(&x).await,
                "idle" => idle(&x).await,
                "servers" => servers(&x).await,
                "zombie" => zombie(x).await,
                "parallel-race" => parallel_race(x == "cas").await,
                "zombie-log" => zombie_log().await,
                other => panic!("unknown mode {other}: see README.md"),
            };
            std::process::exit(0)
        })
}
