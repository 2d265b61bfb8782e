//! Requests over a link of limited speed, which its connections share evenly.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{join, join_all, pending};
use object_store::memory::InMemory;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
};
use treering_core::{Error, Result};

use super::{
    Bucket,
    Direction::{self, Down, Up},
    Progress,
    retry::Transfer,
};

const MB: u64 = 1_000_000;
const PIECE: u64 = 16_000;
const LATENCY: Duration = Duration::from_millis(100);

struct Link {
    bucket: Bucket,
    bytes_per_second: u64,
    /// How much of an upload is taken before it has left.
    buffer: u64,
    /// The buffer grows by this much with each piece that leaves.
    buffer_growth: u64,
    turn: Mutex<()>,
    carried: AtomicU64,
}

#[derive(Clone, Copy)]
enum Fault {
    HangsAt(u64),
    BreaksAt(u64),
    /// The milliseconds that pass between pieces.
    Trickles(u64),
}

impl Link {
    fn new(bytes_per_second: u64, timeout_seconds: u64) -> Self {
        let bucket = Bucket::data(Arc::new(InMemory::new()));
        let bucket = bucket.giving_up_after(Duration::from_secs(timeout_seconds));
        let (turn, carried) = Default::default();
        Self { bucket, bytes_per_second, buffer: 400_000, buffer_growth: 0, turn, carried }
    }

    async fn carry(&self, direction: Direction, bytes: u64, fault: Option<Fault>) -> Result<()> {
        let progress = Progress::current().expect("it is an attempt");
        sleep(LATENCY).await;
        progress.begin_body(direction);
        let mut noted = if matches!(direction, Up) { self.buffer.min(bytes) } else { 0 };
        progress.note_bytes(noted);
        for at in (0..bytes).step_by(PIECE as usize) {
            match fault {
                Some(Fault::HangsAt(place)) if at >= place => pending().await,
                Some(Fault::BreaksAt(place)) if at >= place => {
                    return Err(Error::Unavailable("reset".into()));
                }
                Some(Fault::Trickles(millis)) => sleep(Duration::from_millis(millis)).await,
                _ => {}
            }
            let _turn = self.turn.lock().await;
            sleep(Duration::from_micros(PIECE * MB / self.bytes_per_second)).await;
            self.carried.fetch_add(PIECE, Relaxed);
            let piece = (PIECE + self.buffer_growth).min(bytes - noted);
            noted += piece;
            progress.note_bytes(piece);
        }
        progress.end_body();
        Ok(())
    }

    /// The seconds that a request takes, whose first attempts meet `faults`.
    async fn time(&self, transfer: Transfer, faults: &[Fault]) -> f64 {
        let (direction, bytes) = match transfer {
            Transfer::Read(bytes) => (Down, bytes),
            Transfer::Write(bytes) | Transfer::Upload(bytes) => (Up, bytes),
            Transfer::Long => (Down, 20 * MB),
        };
        let began = Instant::now();
        let faults = VecDeque::from(faults.to_vec());
        let faults = parking_lot::Mutex::new(faults);
        let attempt = || self.carry(direction, bytes, faults.lock().pop_front());
        let request = timeout(Duration::from_secs(3600), self.bucket.persist(transfer, attempt));
        request.await.expect("it ends").expect("it is not given up");
        began.elapsed().as_secs_f64()
    }

    fn carried_mb(&self) -> u64 {
        self.carried.load(Relaxed) / MB
    }
}

#[tokio::test(start_paused = true)]
async fn transfers_that_fill_a_link_cross_it_once() {
    for (transfer, count, megabytes, timeout) in [
        (Transfer::Write(8 * MB), 12, 96, u64::MAX),
        (Transfer::Upload(42 * MB), 1, 42, 60),
        (Transfer::Upload(200 * MB), 2, 400, 60),
        (Transfer::Read(7 * MB), 4, 28, 5),
        (Transfer::Read(MB / 4), 256, 64, 5),
        (Transfer::Long, 3, 60, 5),
    ] {
        for speed in [MB / 2, 2 * MB, 4 * MB] {
            let link = Link::new(speed, timeout);
            join_all((0..count).map(|_| link.time(transfer, &[]))).await;
            let carried = link.carried_mb();
            assert!(carried <= megabytes * 11 / 10, "{carried} MB for {megabytes} at {speed}");
            assert!(!link.bucket.is_failing());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn so_do_slots_that_fit_in_their_buffers() {
    // A node's share of a link that many have filled.
    let link = Link::new(MB / 5, u64::MAX);
    let keep_sending = async |lane: u64| {
        sleep(Duration::from_millis(275 * lane)).await;
        for round in 0..20 {
            link.time(Transfer::Write(PIECE * (2 << round.min(3))), &[]).await;
        }
    };
    join_all((0..8).map(keep_sending)).await;
    let needed = 8 * PIECE * (14 + 17 * 16);
    let carried = link.carried.load(Relaxed);
    assert!(carried <= needed * 11 / 10, "{carried} for {needed}");
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_not_copied_while_a_send_buffer_that_has_grown_drains() {
    let link = Link { buffer_growth: PIECE / 2, ..Link::new(MB, u64::MAX) };
    link.time(Transfer::Write(4 * MB), &[]).await;
    assert_eq!(link.carried.load(Relaxed), 4 * MB);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_hangs_is_replaced_at_once() {
    for transfer in [Transfer::Write(MB / 100), Transfer::Write(2 * MB), Transfer::Read(2 * MB)] {
        let usual = Link::new(16 * MB, 5).time(transfer, &[]).await;
        let hung = Link::new(16 * MB, 5).time(transfer, &[Fault::HangsAt(0)]).await;
        assert!(hung < usual + 0.4, "{hung} s, and usually {usual}");
    }
    let link = Link::new(16 * MB, 5);
    assert!(link.time(Transfer::Read(8 * MB), &[Fault::HangsAt(4 * MB)]).await < 1.7);
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_hangs_beside_a_slow_flush_is_replaced_at_once() {
    let link = Link::new(2 * MB, 60);
    let slot = async {
        sleep(Duration::from_secs(5)).await;
        link.time(Transfer::Write(20_000), &[Fault::HangsAt(0)]).await
    };
    let (_, slot) = join(link.time(Transfer::Upload(40 * MB), &[]), slot).await;
    assert!(slot < 0.5, "{slot}");
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_trickles_while_others_do_not_is_replaced() {
    let link = Link::new(16 * MB, 5);
    let others = async {
        for _ in 0..10 {
            link.time(Transfer::Read(MB), &[]).await;
        }
    };
    let (slow, ()) = join(link.time(Transfer::Read(4 * MB), &[Fault::Trickles(100)]), others).await;
    assert!(slow < 1.5, "{slow}");
}

#[tokio::test(start_paused = true)]
async fn a_long_read_that_breaks_is_tried_again() {
    Link::new(MB, 5).time(Transfer::Read(20 * MB), &[Fault::BreaksAt(15 * MB)]).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_is_stored_through_a_proxy_that_hides_its_progress() {
    let link = Link { buffer: u64::MAX, ..Link::new(MB, 60) };
    link.time(Transfer::Upload(42 * MB), &[]).await;
}
