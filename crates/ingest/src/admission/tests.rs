//! Who waits, who is refused, and when.

use futures::{
    FutureExt,
    future::{join_all, try_join_all},
};

use super::*;

fn admission() -> Arc<Admission> {
    Admission::new(10_000, Headroom::default(), (Turns::new(1), 1), 100, Overrides::default())
}

fn permit(admission: &Arc<Admission>, tenant: &str, signal: Signal) -> Permit {
    admission.permit((Tenant::from_stored(tenant), signal), Instant::now())
}

fn storm(admission: &Arc<Admission>, tenant: &str, signal: Signal) -> Vec<Permit> {
    std::iter::repeat_with(|| permit(admission, tenant, signal))
        .map_while(|mut permit| permit.grow(10).is_ok().then_some(permit))
        .collect()
}

#[test]
fn storms_stay_within_the_budget_and_leave_room_for_others() {
    let admission = admission();
    let logs = storm(&admission, "a", Signal::Logs);
    let other = storm(&admission, "b", Signal::Logs);
    let metrics = storm(&admission, "a", Signal::Metrics);
    assert_eq!((logs.len(), other.len(), metrics.len()), (500, 250, 125));
    drop((logs, other, metrics));
    assert_eq!(storm(&admission, "a", Signal::Logs).len(), 500);
}

#[test]
fn one_large_request_at_a_time_gets_through_a_storm_if_the_process_has_room() {
    let admission = admission();
    let _storm = storm(&admission, "a", Signal::Logs);
    let [mut first, mut second] = [(); 2].map(|()| permit(&admission, "a", Signal::Logs));
    first.grow(20_000).unwrap();
    assert!(second.grow(20_000).unwrap_err().is_transient());
    assert_eq!(storm(&admission, "b", Signal::Logs).len(), 250);
    assert!(matches!(first.grow(20_000), Err(Error::Limit(why)) if why.contains("--memory")));
    drop(first);
    admission.headroom.set(19_999);
    assert!(second.grow(20_000).unwrap_err().is_transient());
    second.grow(19_000).unwrap();
}

#[test]
fn a_large_request_that_finds_no_headroom_is_told_to_shrink() {
    let admission = admission();
    admission.headroom.set(100);
    let refusal = |bytes| permit(&admission, "a", Signal::Metrics).grow(bytes).unwrap_err();
    assert!(refusal(20_000).is_transient());
    assert!(refusal(20_000).to_string().contains("smaller batches"));
    assert!(!refusal(200).to_string().contains("smaller batches"));
}

/// The minutes until a request that never finds its memory is refused for good.
async fn minutes_until_413(between_attempts: impl Fn(&Arc<Admission>)) -> Option<u32> {
    let admission = admission();
    for minute in 0..60 {
        // The program and its series leave so much, however long a sender waits.
        admission.headroom.set(15_000);
        let may_retry = |tenant, digest| {
            let mut large = permit(&admission, tenant, Signal::Metrics);
            large.digest = Some(digest);
            large.grow(5000).unwrap();
            large.grow(20_000).unwrap_err().is_transient()
        };
        if !may_retry("a", 1) {
            assert!(may_retry("a", 2) && may_retry("b", 1), "a first attempt was refused for good");
            return Some(minute);
        }
        between_attempts(&admission);
        sleep(Duration::from_secs(60)).await;
    }
    None
}

#[tokio::test(start_paused = true)]
async fn a_large_request_is_refused_for_good_only_once_waiting_has_proved_useless() {
    let other = |headroom, bytes| {
        move |admission: &Arc<Admission>| {
            admission.headroom.set(headroom);
            _ = permit(admission, "b", Signal::Logs).grow(bytes);
        }
    };
    assert_eq!(minutes_until_413(other(15_000, 5000)).await, Some(10));
    assert_eq!(minutes_until_413(other(30_000, 25_000)).await, None, "there is room at times");
    assert_eq!(minutes_until_413(other(0, 100)).await, None, "the node is overloaded");
}

#[tokio::test(start_paused = true)]
async fn flows_take_turns_at_the_cores_and_a_request_that_gets_none_is_refused() {
    let admission = admission();
    let began = Instant::now();
    let served = Lock::new(Vec::new());
    let decode = async |tenant| {
        let mut permit = permit(&admission, tenant, Signal::Logs);
        let _turn = permit.take_turn(|_| Ok(())).await?;
        served.lock().push(tenant);
        sleep(Duration::from_millis(900)).await;
        Result::<_>::Ok(())
    };
    let outcomes = join_all(["a", "a", "a", "a", "a", "b"].map(decode)).await;
    assert_eq!(*served.lock(), ["a", "b", "a", "a", "a"]);
    let refusal = outcomes[4].clone().unwrap_err();
    assert!(refusal.to_string().contains("cores are busy") && began.elapsed() >= MAX_WAIT);
}

/// Sends a request that decodes to `bytes`, and whose write takes `time`.
async fn write(admission: &Arc<Admission>, bytes: usize, time: Duration) -> Result<()> {
    let mut permit = permit(admission, "a", Signal::Logs);
    permit.grow(bytes / 100)?;
    permit.take_turn(|_| Ok(())).await?;
    permit.grow(bytes)?;
    permit.decoded(bytes);
    sleep(time).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_five_times_the_budget_is_taken_at_the_first_attempt() {
    let admission = admission();
    let burst = (0..100).map(|_| write(&admission, 500, Duration::from_millis(300)));
    assert_eq!(try_join_all(burst).await.map(|all| all.len()), Ok(100));
}

#[tokio::test(start_paused = true)]
async fn a_request_waits_for_full_writers_and_is_refused_with_their_reason_if_they_stay_full() {
    let admission = admission();
    let began = Instant::now();
    let full = Error::Unavailable("a writer is full".into());
    let full_for = |seconds| {
        let full = full.clone();
        let until = began + Duration::from_secs(seconds);
        move |_: &Permit| if Instant::now() < until { Err(full.clone()) } else { Ok(()) }
    };
    permit(&admission, "a", Signal::Logs).take_turn(full_for(3)).await.unwrap();
    assert_eq!(
        permit(&admission, "a", Signal::Logs).take_turn(full_for(60)).await.err(),
        Some(full)
    );
}

#[tokio::test(start_paused = true)]
async fn a_request_with_no_room_to_wait_is_refused_late_while_the_queue_stands() {
    let admission = admission();
    let began = Instant::now();
    let queue = storm(&admission, "a", Signal::Logs);
    permit(&admission, "a", Signal::Logs).delay_refusal().await;
    assert_eq!(began.elapsed(), MAX_WAIT);
    drop(queue);
    assert_eq!(permit(&admission, "a", Signal::Logs).delay_refusal().now_or_never(), Some(()));
}

#[tokio::test(start_paused = true)]
async fn in_a_queue_that_stands_most_requests_start_while_their_senders_still_wait() {
    let admission = admission();
    let waits = Lock::new(Vec::new());
    let send = async |number| {
        sleep(Duration::from_millis(2) * number).await;
        let mut permit = permit(&admission, "a", Signal::Logs);
        if let Ok(_turn) = permit.take_turn(|_| Ok(())).await {
            waits.lock().push(permit.arrived_at.elapsed());
            sleep(Duration::from_millis(10)).await;
        }
    };
    let _ = timeout(Duration::from_secs(10), join_all((0..5000).map(send))).await;
    let fresh = waits.lock().iter().filter(|&&wait| wait < Duration::from_secs(2)).count();
    assert!(fresh > 950, "{fresh} of 1000");
}

#[test]
fn a_tenant_past_its_rate_waits_and_others_do_not() {
    let admission = admission();
    let now = Instant::now();
    let at = |tenant, seconds| {
        let flow = (Tenant::from_stored(tenant), Signal::Logs);
        admission.permit(flow, now + Duration::from_secs(seconds))
    };
    let together = [at("a", 0), at("a", 0)];
    together[0].spend((1500, 0), now).unwrap();
    assert!(together[1].spend((1500, 0), now).unwrap_err().to_string().contains("--tenant-rate"));
    assert!(at("a", 0).grow(1).unwrap_err().to_string().contains("--tenant-rate"));
    at("b", 0).grow(1).unwrap();
    at("a", 6).grow(1).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_body_that_never_fits_while_it_arrives_is_refused_for_good_too() {
    let admission = admission();
    admission.headroom.set(3000);
    let may_retry = async |last_byte| {
        let chunks = [vec![0; 500], vec![0; 4000], vec![last_byte; 4000]].map(Ok::<_, Error>);
        let body = axum::body::Body::from_stream(futures::stream::iter(chunks));
        let permit = &mut permit(&admission, "a", Signal::Logs);
        crate::body::read(body, 1 << 20, permit).await.unwrap_err().is_transient()
    };
    for _ in 0..10 {
        assert!(may_retry(1).await);
        sleep(Duration::from_secs(60)).await;
    }
    assert!(!may_retry(1).await && may_retry(2).await);
}
