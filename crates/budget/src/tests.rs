use std::{
    cell::Cell,
    future::pending,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    time::{Duration, Instant},
};

use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use tokio::{
    runtime::Builder,
    sync::{Semaphore, oneshot},
    task::yield_now,
    time::sleep,
};

use super::*;

const MIB: u64 = 1 << 20;

fn budget(config: Config) -> Budget {
    Budget::start(config, Handle::current()).unwrap()
}

fn query(budget: &Budget, used_millis: u64) -> Account {
    budget.query(Rank { used: Duration::from_millis(used_millis), ..Rank::default() })
}

/// Computes for about so many milliseconds.
async fn compute(polls: u64) {
    for _ in 0..polls {
        let started = Instant::now();
        while started.elapsed() < Duration::from_millis(1) {}
        yield_now().await;
    }
}

/// Keeps a class's one thread in one poll, until the sender is dropped.
async fn block(account: &Account) -> std::sync::mpsc::Sender<()> {
    let (release, released) = std::sync::mpsc::channel();
    let (start, started) = oneshot::channel();
    account.spawn(async move { (start.send(()), released.recv()) }).detach();
    started.await.unwrap();
    release
}

async fn eventually(condition: impl Fn() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < Duration::from_secs(30));
        sleep(Duration::from_millis(2)).await;
    }
}

#[tokio::test]
async fn rules_go_first_then_the_least_used_and_tenants_take_turns() {
    let budget = budget(Config::default());
    let order = Arc::new(Mutex::new(Vec::new()));
    let _no_spare_thread = block(&query(&budget, 1000)).await;
    let release = block(&query(&budget, 0)).await;
    budget.with_queue(|queue| queue.end_turn(Class::Cheap, true, Duration::from_secs(1)));
    let ranks = [(0, false, 60), (0, false, 10), (0, false, 0), (0, true, 300), (7, false, 90)];
    let tasks = ranks.map(|(tenant, is_rule, used)| {
        let rank = Rank { tenant, is_rule, used: Duration::from_millis(used), ..Rank::default() };
        let order = order.clone();
        budget.query(rank).spawn(async move { order.lock().push((used, is_rule)) })
    });
    drop(release);
    join_all(tasks).await;
    assert_eq!(*order.lock(), [(90, false), (300, true), (0, false), (10, false), (60, false)]);
}

#[tokio::test]
async fn a_class_does_not_wait_for_a_lower_one_and_none_starves() {
    let budget = budget(Config::default());
    let accounts = [Class::Takeover, Class::Flush, Class::Compaction].map(|c| budget.background(c));
    let [takeover, flush, compaction] = accounts;
    let accounts = [takeover, flush, query(&budget, 0), query(&budget, 1000), compaction];
    // A cheap query that blocks is soon counted as a heavy one.
    for blocked in [0, 1, 3, 4] {
        let _release = block(&accounts[blocked]).await;
        for (_, other) in accounts.iter().enumerate().filter(|(index, _)| *index != blocked) {
            other.spawn(compute(3)).await;
        }
    }
}

#[tokio::test]
async fn a_query_that_does_not_yield_holds_up_no_cheap_one() {
    let budget = budget(Config::default());
    let _release = block(&query(&budget, 0)).await;
    query(&budget, 0).spawn(compute(3)).await;
}

#[tokio::test]
async fn heavy_queries_have_only_their_floor_while_writes_use_every_core() {
    let write_threads = WriteThreads::default();
    let mut writes = tokio::runtime::Builder::new_multi_thread();
    write_threads.watch(&mut writes, 2);
    let writes = writes.build().unwrap();
    let budget = budget(Config { cores: 2, write_threads, ..Config::default() });
    // Asleep and not computing, so that the outcome does not depend on the machine's cores.
    let share_of_a_thread = async || {
        let nap = || async {
            let mut asleep = Duration::ZERO;
            for _ in 0..10 {
                let started = Instant::now();
                std::thread::sleep(Duration::from_millis(10));
                asleep += started.elapsed();
                yield_now().await;
            }
            asleep
        };
        let started = Instant::now();
        let naps = join_all([(); 4].map(|()| query(&budget, 1000).spawn(nap()))).await;
        naps.into_iter().sum::<Duration>().div_duration_f64(started.elapsed())
    };
    sleep(Duration::from_millis(500)).await;
    let idle = share_of_a_thread().await;
    let is_over = Arc::new(AtomicBool::new(false));
    let busy = Arc::new(AtomicUsize::new(0));
    for count in 1..=2 {
        let is_over = is_over.clone();
        let started = busy.clone();
        writes.spawn(async move {
            started.fetch_add(1, SeqCst);
            while !is_over.load(SeqCst) {
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        eventually(|| busy.load(SeqCst) == count).await;
    }
    sleep(Duration::from_millis(500)).await;
    let crowded = share_of_a_thread().await;
    budget.observe_machine(MachineUse { unused_cores: 2.0, ..MachineUse::default() });
    let beside_waits = share_of_a_thread().await;
    assert!(
        beside_waits > 1.0,
        "{beside_waits} of a thread beside writes that leave the cores idle"
    );
    is_over.store(true, SeqCst);
    writes.shutdown_background();
    assert!(
        idle > 1.0 && (0.01..0.3).contains(&crowded),
        "{idle} of a thread alone, {crowded} beside writes"
    );
}

#[tokio::test]
async fn where_the_kernel_puts_writes_first_queries_get_a_thread_for_every_core() {
    let write_threads = WriteThreads::default();
    // Its threads never start, and so count as busy.
    write_threads.watch(&mut Builder::new_multi_thread(), 6);
    let budget = budget(Config { cores: 4, write_threads, ..Config::default() });
    budget.observe_machine(MachineUse {
        unused_cores: 0.0,
        is_main_user: true,
        has_every_cpu: true,
    });
    sleep(Duration::from_millis(300)).await;
    let all_at_once = join_all([(); 4].map(async |()| block(&query(&budget, 1000)).await));
    tokio::time::timeout(Duration::from_secs(30), all_at_once).await.expect("some got no thread");
}

thread_local! {
    static IS_LOWERED: Cell<bool> = const { Cell::new(false) };
}

#[tokio::test]
async fn what_writes_do_not_wait_for_has_a_lower_priority_unless_other_programs_would_gain() {
    let write_threads = WriteThreads::default();
    let lower_priority = || IS_LOWERED.set(true);
    let config =
        Config { write_threads: write_threads.clone(), lower_priority, ..Config::default() };
    let budget = budget(config);
    let [takeover, flush, compaction] =
        [Class::Takeover, Class::Flush, Class::Compaction].map(|class| budget.background(class));
    let accounts = [takeover, flush, query(&budget, 0), query(&budget, 1000), compaction];
    let are_lowered = async || {
        let mut found = Vec::new();
        for account in &accounts {
            found.push(account.spawn(async { IS_LOWERED.get() }).await);
        }
        found
    };
    let until_found = async |expected: [bool; 5]| {
        let look = async {
            while are_lowered().await != expected {
                sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), look).await.expect("other threads ran them")
    };
    assert_eq!(are_lowered().await, [false; 5]);
    budget.observe_machine(MachineUse { is_main_user: true, ..MachineUse::default() });
    until_found([false, true, true, true, true]).await;
    // Its threads never start, and so count as busy.
    write_threads.watch(&mut Builder::new_multi_thread(), 3);
    until_found([false, false, true, true, true]).await;
}

fn alike(used_millis: u64) -> Rank {
    let topic = Topic { shape: 1, text: 1 };
    Rank { used: Duration::from_millis(used_millis), topic, ..Rank::default() }
}

#[tokio::test]
async fn a_flood_waits_for_room_and_what_got_room_is_never_stopped() {
    let budget = budget(Config::default());
    let mut flood = Vec::new();
    for _ in 0..4 {
        budget.room(alike(0)).await;
        let account = budget.query(alike(100_000));
        flood.push(tokio::spawn(async move {
            let task = account.clone();
            account.run(async move { task.in_kept_room(compute(u64::MAX)).await }).await
        }));
        yield_now().await;
    }
    let mut next = Box::pin(budget.room(alike(0)));
    assert_eq!((&mut next).now_or_never(), None);
    budget.room(Rank::default()).await;
    assert_eq!(query(&budget, 0).run(compute(5)).await, Ok(()));
    assert_eq!((&mut next).now_or_never(), None);
    assert!(flood.iter().all(|run| !run.is_finished()));

    flood[0].abort();
    next.await;
    flood.iter().for_each(|run| run.abort());
    eventually(|| budget.credit() == Credit { tasks: 16, ..Credit::default() }).await;
}

#[tokio::test]
async fn a_query_takes_room_while_it_waits_for_the_link_and_none_while_it_waits_for_others() {
    let budget = budget(Config { link_bytes: MIB, ..Config::default() });
    let waits = Vec::from_iter((0..100).map(|_| query(&budget, 0).spawn(pending::<()>())));
    query(&budget, 100).spawn(async {}).await;
    eventually(|| budget.credit().tasks == 16).await;
    let fetch = |_| query(&budget, 0).spawn(download(MIB, pending::<()>()));
    let fetches = Vec::from_iter((0..3).map(fetch));
    sleep(Duration::from_millis(200)).await;
    eventually(|| budget.credit().tasks == 12).await;
    drop((waits, fetches));
    eventually(|| budget.credit().tasks == 16).await;
}

#[tokio::test]
async fn tasks_that_begin_by_waiting_do_not_let_in_the_whole_line() {
    let budget = budget(Config::default());
    let _busy = block(&query(&budget, 1000)).await;
    let mut tasks = Vec::new();
    while tasks.len() < 20 && budget.room(alike(0)).now_or_never().is_some() {
        let account = budget.query(alike(0));
        let mut task = Box::pin(async move { account.in_kept_room(pending::<()>()).await });
        assert_eq!((&mut task).now_or_never(), None);
        tasks.push(task);
    }
    assert_eq!(tasks.len(), 4);
    drop(tasks);
    assert!(budget.room(alike(0)).now_or_never().is_some());
}

#[tokio::test]
async fn memory_is_short_once_queries_hold_half_of_theirs_or_less_than_that_is_left() {
    let headroom = Headroom::default();
    let config = Config { query_bytes: 320 * MIB, headroom: headroom.clone(), ..Config::default() };
    let budget = budget(config);
    let waiting = Vec::from_iter((0..20).map(|_| query(&budget, 0)));
    waiting.iter().for_each(|account| account.hold(8 * MIB).unwrap());
    assert!(!budget.is_short_of_memory());
    waiting[0].hold(1).unwrap();
    assert!(budget.is_short_of_memory());
    waiting[0].release(1);
    headroom.set(160 * MIB + 1);
    assert!(!budget.is_short_of_memory());
    headroom.set(160 * MIB);
    assert!(budget.is_short_of_memory());
}

#[tokio::test]
async fn a_task_of_one_poll_can_tell_what_it_has_used() {
    let account = query(&budget(Config::default()), 0);
    let task = account.clone();
    let told = account.spawn(async move {
        task.charge_poll();
        task.rank().unwrap().used
    });
    assert!(told.await > Duration::ZERO);
}

#[tokio::test]
async fn of_too_many_unlike_heavy_queries_the_youngest_are_stopped() {
    let budget = budget(Config::default());
    let heavy: Vec<_> = (0..40).map(|_| query(&budget, 100_000)).collect();
    let mut runs: Vec<_> = heavy.iter().map(|q| Box::pin(q.run(compute(u64::MAX)))).collect();
    runs.iter_mut().for_each(|run| assert!(run.now_or_never().is_none()));
    assert_eq!(join_all(runs.split_off(32)).await, [Err(Refusal::Cores); 8]);
    assert!(runs.iter_mut().all(|run| run.now_or_never().is_none()));
}

#[tokio::test]
async fn writes_and_cheap_queries_together_stop_no_flush_or_takeover() {
    let write_threads = WriteThreads::default();
    let mut writes = Builder::new_multi_thread();
    write_threads.watch(&mut writes, 3);
    let budget = budget(Config { cores: 4, write_threads, ..Config::default() });
    let naps = |count: usize| async move {
        for _ in 0..count {
            std::thread::sleep(Duration::from_millis(15));
            yield_now().await;
        }
    };
    let _queries = query(&budget, 0).spawn(naps(usize::MAX));
    for (class, least) in [(Class::Takeover, 0.5), (Class::Flush, 0.15)] {
        let started = Instant::now();
        let short_naps = async {
            let mut asleep = Duration::ZERO;
            for _ in 0..500 {
                let started = Instant::now();
                std::thread::sleep(Duration::from_millis(1));
                asleep += started.elapsed();
                yield_now().await;
            }
            asleep
        };
        let asleep = budget.background(class).spawn(short_naps).await;
        let share = asleep.div_duration_f64(started.elapsed());
        assert!(share > least, "{class:?} had {share} of a thread");
    }
}

#[tokio::test]
async fn cheap_queries_keep_one_of_four_cores_while_writes_want_all() {
    let write_threads = WriteThreads::default();
    let mut writes = Builder::new_multi_thread();
    write_threads.watch(&mut writes, 6);
    // Its threads never start, and so count as busy.
    let budget = budget(Config { cores: 4, write_threads, ..Config::default() });
    let started = Instant::now();
    let naps = async {
        let mut asleep = Duration::ZERO;
        for _ in 0..200 {
            let started = Instant::now();
            std::thread::sleep(Duration::from_millis(10));
            asleep += started.elapsed();
            yield_now().await;
        }
        asleep
    };
    let share = query(&budget, 0).spawn(naps).await.div_duration_f64(started.elapsed());
    assert!(share > 0.5, "{share} of a thread");
}

#[tokio::test]
async fn dropping_a_query_stops_its_tasks_however_late_their_place() {
    let budget = budget(Config::default());
    let token = Arc::new(());
    let heavy = query(&budget, 1000);
    let held = token.clone();
    let (start, started) = oneshot::channel();
    let mut run = Box::pin(heavy.run(async {
        _ = spawn(async move { (held, start.send(()), pending::<()>().await) }).await;
    }));
    assert!((&mut run).now_or_never().is_none());
    started.await.unwrap();
    let _release = block(&query(&budget, 1000)).await;
    drop(run);
    eventually(|| Arc::strong_count(&token) == 1).await;
}

#[tokio::test]
async fn younger_large_queries_pause_and_then_give_their_memory_up() {
    let budget = budget(Config { query_bytes: 320 * MIB, ..Config::default() });
    let [old, young, small] = [(); 3].map(|()| query(&budget, 0));
    assert_eq!((old.hold(100 * MIB), young.hold(100 * MIB)), (Ok(()), Ok(())));
    assert_eq!((young.class(), small.class()), (Class::Heavy, Class::Cheap));
    let mut paused = young.spawn(async {});
    old.spawn(compute(20)).await;
    assert!((&mut paused).now_or_never().is_none());

    assert_eq!(young.hold(200 * MIB), Err(Refusal::Memory));
    assert_eq!((young.hold(0), old.hold(200 * MIB)), (Ok(()), Ok(())));
    assert_eq!(young.hold(0), Err(Refusal::Memory));
    young.release(100 * MIB);
    assert_eq!(small.hold(10 * MIB), Ok(()));
    assert_eq!(budget.query_bytes(), 310 * MIB);
}

#[tokio::test]
async fn as_the_process_fills_heavy_queries_are_stopped_first() {
    let headroom = Headroom::default();
    let budget = budget(Config { headroom: headroom.clone(), ..Config::default() });
    headroom.set(100 * MIB);
    assert_eq!(query(&budget, 1000).run(pending::<()>()).await, Err(Refusal::Headroom));
    assert_eq!(query(&budget, 0).hold(MIB), Ok(()));
    headroom.set(0);
    assert_eq!(query(&budget, 0).hold(1), Err(Refusal::Headroom));
}

#[tokio::test]
#[expect(clippy::disallowed_methods, reason = "the shared downloads never end")]
async fn a_heavy_query_fills_the_link_only_to_its_window_and_a_cheap_one_passes_it() {
    let budget = budget(Config { link_bytes: 4 * MIB, ..Config::default() });
    let started = Arc::new(AtomicUsize::new(0));
    let get = || {
        let started = started.clone();
        download(MIB, async move { (started.fetch_add(1, SeqCst), pending::<()>().await) })
    };
    let heavy = query(&budget, 1000);
    let mut gets: Vec<_> = (0..20).map(|_| get().map(drop).boxed().shared()).collect();
    let all = heavy.spawn(join_all(gets.clone()));
    eventually(|| started.load(SeqCst) == 4).await;
    assert_eq!(query(&budget, 0).spawn(download(MIB, async { 7 })).await, 7);
    assert_eq!(started.load(SeqCst), 4);

    let joined = query(&budget, 0).spawn(gets.pop().unwrap());
    eventually(|| started.load(SeqCst) == 5).await;
    drop((all, joined, gets));
    assert_eq!(heavy.spawn(download(64 * MIB, async { 8 })).await, 8);
}

#[tokio::test]
async fn the_window_grows_on_a_clear_link_and_is_cut_when_a_queue_stands() {
    let budget = budget(Config { link_bytes: 64 * MIB, ..Config::default() });
    let gets = (0..200).map(|_| download(MIB, pending::<()>()));
    let mut gets = join_all(gets).boxed();
    let (sent, all_sent) = oneshot::channel();
    let _task = query(&budget, 0).spawn(async move {
        _ = (futures::poll!(&mut gets), sent.send(()));
        gets.await
    });
    all_sent.await.unwrap();
    let after = |count, millis| {
        (0..count).for_each(|_| budget.observe_link(Duration::from_millis(millis)));
        budget.download_window_bytes() / MIB
    };
    assert_eq!([after(0, 0), after(10, 1), after(1, 50), after(10, 1)], [32, 64, 32, 35]);
}

#[tokio::test]
async fn cold_queries_leave_no_queue_on_a_slow_link() {
    // What a link of 22 MB/s carries while the store takes its 110 ms to answer.
    let budget = budget(Config::default());
    let link_bytes = 22_000 * 110;
    let started = Arc::new(AtomicUsize::new(0));
    let gets = (0..200).map(|_| {
        let started = started.clone();
        download(MIB / 4, async move { (started.fetch_add(1, SeqCst), pending::<()>().await) })
    });
    let _task = query(&budget, 1000).spawn(join_all(gets));
    eventually(|| started.load(SeqCst) as u64 * MIB / 4 == budget.download_window_bytes()).await;
    budget.observe_store(22e6);
    for _ in 0..6 {
        budget.observe_link(Duration::from_millis(80));
        sleep(Duration::from_millis(260)).await;
    }
    let window_bytes = budget.download_window_bytes();
    assert!(window_bytes <= link_bytes, "writes queue behind {window_bytes} bytes of reads");
}

#[tokio::test]
async fn the_reads_of_writes_are_bounded_too_and_fewer_while_bodies_trickle() {
    let write_threads = WriteThreads::default();
    let mut writes = Builder::new_multi_thread();
    write_threads.watch(&mut writes, 1);
    let budget = budget(Config { write_threads, ..Config::default() });
    let writes = writes.build();
    let writes = writes.unwrap();
    let started = Arc::new(AtomicUsize::new(0));
    let answers = Arc::new(Semaphore::new(0));
    for _ in 0..1000 {
        let started = started.clone();
        let answers = answers.clone();
        writes.spawn(download(12_500, async move {
            started.fetch_add(1, SeqCst);
            answers.acquire().await.unwrap().forget();
        }));
    }
    let settles_at = async |count| {
        eventually(|| started.load(SeqCst) >= count).await;
        sleep(Duration::from_millis(100)).await;
        assert_eq!(started.load(SeqCst), count);
    };
    settles_at(256).await;
    for _ in 0..8 {
        budget.observe_store(1000.0);
        sleep(Duration::from_millis(260)).await;
    }
    answers.add_permits(256);
    settles_at(256 + 16).await;
    writes.shutdown_background();
}

#[tokio::test]
async fn the_oldest_query_finishes_while_newcomers_take_all_that_they_can() {
    let budget = budget(Config::default());
    let old = query(&budget, 50);
    let newcomers = (0..8).map(|_| async {
        loop {
            query(&budget, 0).spawn(compute(2)).await;
        }
    });
    tokio::select! {
        biased;
        _ = join_all(newcomers) => unreachable!(),
        finished = old.run(compute(20)) => assert_eq!(finished, Ok(())),
    }
}

#[tokio::test]
async fn a_query_does_not_pause_for_ever_behind_one_that_is_stuck() {
    let budget = budget(Config { query_bytes: 320 * MIB, ..Config::default() });
    let [stuck, young] = [(); 2].map(|()| query(&budget, 0));
    assert_eq!((stuck.hold(100 * MIB), young.hold(100 * MIB)), (Ok(()), Ok(())));
    young.spawn(async {}).await;
    assert_eq!((stuck.hold(0), young.hold(0)), (Ok(()), Err(Refusal::Memory)));
}

#[tokio::test]
async fn a_refused_charge_crowds_out_nobody_and_an_unsent_reply_does() {
    let budget = budget(Config { query_bytes: 320 * MIB, ..Config::default() });
    let [other, refused] = [(); 2].map(|()| query(&budget, 0));
    assert_eq!((other.hold(100 * MIB), refused.hold(100 * MIB)), (Ok(()), Ok(())));
    assert_eq!(refused.hold(200 * MIB), Err(Refusal::Memory));
    assert_eq!((other.hold(120 * MIB), refused.hold(0)), (Ok(()), Ok(())));
    other.release(220 * MIB);
    refused.release(100 * MIB);
    assert_eq!(budget.query_bytes(), 0);

    let whole = 300 * MIB as usize;
    let unsent = budget.hold_until_sent(vec![0; whole].into()).slice(whole - 10..);
    assert_eq!(query(&budget, 0).hold(30 * MIB), Err(Refusal::Memory));
    drop(unsent);
    assert_eq!(budget.query_bytes(), 0);
}

#[tokio::test]
async fn work_that_counts_nothing_more_is_stopped_when_the_headroom_runs_out() {
    let headroom = Headroom::default();
    let budget = budget(Config { headroom: headroom.clone(), ..Config::default() });
    let large = query(&budget, 0);
    large.hold(320 * MIB).unwrap();
    let work = async move {
        headroom.set(250 * MIB);
        pending::<()>().await
    };
    assert_eq!(large.run(work).await, Err(Refusal::Headroom));
}

#[tokio::test]
async fn a_flush_leaves_most_of_one_core_to_cheap_queries() {
    let budget = budget(Config::default());
    let polls = Arc::new(AtomicUsize::new(0));
    // Asleep and not computing, so that the outcome does not depend on the machine's cores.
    let nap = || async {
        std::thread::sleep(Duration::from_millis(3));
        yield_now().await;
    };
    let counted = polls.clone();
    let _flush = budget.background(Class::Flush).spawn(async move {
        loop {
            nap().await;
            counted.fetch_add(1, SeqCst);
        }
    });
    let beside_300 = query(&budget, 0).spawn(async move {
        let before = polls.load(SeqCst);
        for _ in 0..300 {
            nap().await;
        }
        polls.load(SeqCst) - before
    });
    let flushed = beside_300.await;
    assert!((10..220).contains(&flushed), "{flushed}");
}
