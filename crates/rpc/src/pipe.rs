//! The two ends of one connection. Replies come in any order.

use std::{
    io,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::HashMap;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{AbortHandle, abortable},
    stream::FuturesUnordered,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    runtime::Handle,
    sync::{mpsc, oneshot},
};
use tokio_util::task::AbortOnDropHandle;
use treering_core::{Charge, Error, Query, Result, budget::Lock, wire};

use crate::{
    Channel,
    frame::{self, Frame, Kind, Order},
};

/// A pipe that has owed a reply this long is sent a ping. If that has no answer either after as
/// long, the pipe takes no new calls. The kernel ends a broken connection sooner, but cannot see past a
/// proxy. Both together outlast a write's deadline, so that a busy peer is not sent new connections.
const SILENCE: Duration = Duration::from_millis(2500);
/// No call has this number.
const PING: u64 = 0;

/// The calling end. Dropping it closes the connection.
pub struct Pipe {
    calls: Arc<Lock<Calls>>,
    orders: mpsc::UnboundedSender<Order>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Calls {
    last_number: u64,
    waiting: HashMap<u64, Waiting>,
    /// Since the last frame came: when the first call was made, and when a ping was sent.
    silent_since: Option<Instant>,
    pinged_at: Option<Instant>,
    end: Option<Error>,
}

struct Waiting {
    reply: oneshot::Sender<Result<Bytes>>,
    received: Vec<u8>,
    charge: Charge,
}

/// Tells the other end, unless its call has been answered.
struct CancelOnDrop<'a>(&'a Pipe, u64);

impl Pipe {
    /// Takes calls at once, and sends them when `connection` to `peer` is made.
    pub fn open<C: AsyncRead + AsyncWrite + Send>(
        runtime: &Handle,
        peer: String,
        channel: Channel,
        connection: impl Future<Output = anyhow::Result<C>> + Send + 'static,
    ) -> Self {
        let calls = Arc::<Lock<Calls>>::default();
        let (orders, queued) = mpsc::unbounded_channel();
        let shared = calls.clone();
        let cancels = orders.clone();
        let task = runtime.spawn(async move {
            let carry = async {
                let (reader, writer) = tokio::io::split(connection.await?);
                let take = async |frame| shared.lock().take(frame, &cancels);
                tokio::select! {
                    sent = frame::send(writer, channel, queued, Duration::MAX) => sent?,
                    received = frame::receive(reader).try_for_each(take) => received?,
                }
                anyhow::Ok("the connection was closed".to_owned())
            };
            let cause = carry.await.unwrap_or_else(|error| format!("{error:#}"));
            let error = Error::Unavailable(format!("node {peer}: {cause}"));
            let mut calls = shared.lock();
            calls.waiting.drain().for_each(|(_, call)| _ = call.reply.send(Err(error.clone())));
            calls.end = Some(error);
        });
        Self { calls, orders, _task: AbortOnDropHandle::new(task) }
    }

    pub fn is_closed(&self) -> bool {
        self.calls.lock().end.is_some()
    }

    /// Whether new calls should come here rather than to a new pipe.
    pub fn is_current(&self) -> bool {
        let mut calls = self.calls.lock();
        let is_overdue = |since: Option<Instant>| since.is_some_and(|at| at.elapsed() > SILENCE);
        if calls.pinged_at.is_none() && is_overdue(calls.silent_since) {
            calls.pinged_at = Some(Instant::now());
            _ = self.orders.send(Order::send(Kind::Ping, PING, Vec::new()));
        }
        calls.end.is_none() && !is_overdue(calls.pinged_at)
    }

    /// A large reply counts against `query` while it arrives.
    pub async fn call(&self, request: Vec<Bytes>, query: &Query) -> Result<Bytes> {
        let (reply, replied) = oneshot::channel();
        let number = {
            let calls = &mut *self.calls.lock();
            calls.end.clone().map_or(Ok(()), Err)?;
            calls.last_number += 1;
            let waiting = Waiting { reply, received: Vec::new(), charge: Charge::new(query) };
            calls.waiting.insert(calls.last_number, waiting);
            calls.silent_since.get_or_insert_with(Instant::now);
            calls.last_number
        };
        let _cancel = CancelOnDrop(self, number);
        _ = self.orders.send(Order::send(Kind::Data, number, request));
        replied.await.unwrap_or_else(|_| Err(Error::Unavailable("this node is stopping".into())))
    }
}

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        let Self(pipe, number) = *self;
        let unanswered = pipe.calls.lock().waiting.remove(&number);
        if unanswered.is_some() {
            cancel(&pipe.orders, number);
        }
    }
}

fn cancel(orders: &mpsc::UnboundedSender<Order>, call: u64) {
    _ = orders.send(Order::Withdraw(call));
    _ = orders.send(Order::send(Kind::Cancel, call, Vec::new()));
}

impl Calls {
    fn take(&mut self, frame: Frame, orders: &mpsc::UnboundedSender<Order>) -> io::Result<()> {
        self.silent_since = None;
        self.pinged_at = None;
        let (call, Some(kind @ (Kind::Data | Kind::Failure))) = (frame.call, frame.kind) else {
            return Ok(());
        };
        let Some(waiting) = self.waiting.get_mut(&call) else { return Ok(()) };
        let is_large = frame.bytes_left > 0 && waiting.received.is_empty();
        let reply = if is_large && let Err(no_room) = waiting.charge.add(frame.bytes_left) {
            cancel(orders, call);
            Err(no_room)
        } else {
            match frame.join(&mut waiting.received)? {
                None => return Ok(()),
                Some(bytes) if kind == Kind::Data => Ok(bytes),
                Some(bytes) => wire::decode_tagged(&bytes).and_then(Err),
            }
        };
        if let Some(waiting) = self.waiting.remove(&call) {
            drop(waiting.charge);
            _ = waiting.reply.send(reply);
        }
        Ok(())
    }
}

/// Answers calls until the caller closes the connection, or takes no reply for `max_stall`.
pub async fn serve<F: Future<Output = Result<Bytes>>>(
    connection: impl AsyncRead + AsyncWrite,
    channel: Channel,
    max_stall: Duration,
    answer: impl Fn(Bytes) -> F,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(connection);
    let (orders, queued) = mpsc::unbounded_channel();
    let answering = async {
        let mut frames = pin!(frame::receive(reader));
        let mut replies = FuturesUnordered::new();
        let mut arriving = HashMap::<u64, Vec<u8>>::default();
        let mut running = HashMap::<u64, AbortHandle>::default();
        loop {
            let frame = tokio::select! {
                biased;
                Some((call, reply)) = replies.next() => {
                    running.remove(&call);
                    _ = orders.send(match reply {
                        Ok(Ok(bytes)) => Order::send(Kind::Data, call, vec![bytes]),
                        Ok(Err(error)) => {
                            Order::send(Kind::Failure, call, vec![wire::encode_tagged(&error)])
                        }
                        Err(_) => continue,
                    });
                    continue;
                }
                frame = frames.try_next() => frame?,
            };
            let Some(frame @ Frame { kind, call, .. }) = frame else { return Ok(()) };
            match kind {
                Some(Kind::Data) => {
                    let mut earlier = arriving.remove(&call).unwrap_or_default();
                    let Some(request) = frame.join(&mut earlier)? else {
                        arriving.insert(call, earlier);
                        continue;
                    };
                    let (reply, handle) = abortable(answer(request));
                    running.insert(call, handle);
                    replies.push(reply.map(move |reply| (call, reply)));
                }
                Some(Kind::Cancel) => {
                    arriving.remove(&call);
                    running.remove(&call).inspect(AbortHandle::abort);
                    _ = orders.send(Order::Withdraw(call));
                }
                Some(Kind::Ping) => _ = orders.send(Order::send(Kind::Ping, call, Vec::new())),
                Some(Kind::Failure) | None => {}
            }
        }
    };
    tokio::select! { biased; ended = answering => ended, sent = frame::send(writer, channel, queued, max_stall) => sent }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::{
        io::{AsyncWriteExt, DuplexStream, duplex},
        time::{sleep, timeout},
    };
    use treering_core::QueryLimits;

    use super::*;

    fn pipe() -> (Pipe, DuplexStream) {
        let (near, far) = duplex(1000);
        (Pipe::open(&Handle::current(), "peer".into(), Channel::Control, ready(Ok(near))), far)
    }

    /// Echoes requests, fails short ones, and never answers empty ones, for which it holds a token.
    fn echo() -> (Pipe, Arc<()>) {
        let (pipe, far) = pipe();
        let tokens = Arc::new(());
        let shared = Arc::downgrade(&tokens);
        tokio::spawn(serve(far, Channel::Control, Duration::MAX, move |request: Bytes| {
            let token = shared.upgrade();
            async move {
                let _token = token;
                match request.len() {
                    0 => pending().await,
                    1 => Err(Error::Overloaded("busy".into())),
                    _ => Ok(request),
                }
            }
        }));
        (pipe, tokens)
    }

    #[tokio::test]
    async fn each_call_gets_its_own_reply_while_an_earlier_one_waits() {
        let (pipe, _) = echo();
        let query = Query::default();
        let mut stuck = Box::pin(pipe.call(Vec::new(), &query));
        assert_eq!((&mut stuck).now_or_never(), None);
        let echo = async |fill: u8| {
            let half = Bytes::from(vec![fill; usize::from(fill) << 12]);
            let request = vec![half.clone(), Bytes::new(), half];
            assert_eq!(pipe.call(request.clone(), &query).await, Ok(request.concat().into()));
        };
        futures::future::join_all((1..70).map(echo)).await;
        let refusal = pipe.call(vec!["?".into()], &query).await;
        assert_eq!(refusal, Err(Error::Overloaded("busy".into())));
    }

    #[tokio::test]
    async fn a_small_call_passes_a_large_one() {
        let (pipe, _) = echo();
        let query = Query::default();
        tokio::select! {
            biased;
            _ = pipe.call(vec![vec![0; 4 << 20].into()], &query) => panic!("it had to wait"),
            small = pipe.call(vec!["small".into()], &query) => assert_eq!(small, Ok("small".into())),
        }
        assert!(pipe.call(vec!["again".into()], &query).await.is_ok());
    }

    #[tokio::test]
    async fn dropping_a_call_stops_its_handler() {
        let (pipe, tokens) = echo();
        let query = Query::default();
        let mut stuck = Box::pin(pipe.call(Vec::new(), &query));
        assert_eq!((&mut stuck).now_or_never(), None);
        let handlers = async || {
            for _ in 0..2 {
                pipe.call(vec!["echo".into()], &query).await.unwrap();
            }
            Arc::strong_count(&tokens) - 1
        };
        assert_eq!(handlers().await, 1);
        drop(stuck);
        assert_eq!(handlers().await, 0);
    }

    #[tokio::test]
    async fn a_reply_that_its_query_cannot_hold_is_not_taken() {
        let limits = QueryLimits { memory_bytes: 1 << 20, ..QueryLimits::default() };
        let (pipe, _) = echo();
        let query = Query::new(Default::default(), limits);
        let reply = pipe.call(vec![vec![0; 2 << 20].into()], &query).await;
        assert!(matches!(reply, Err(Error::Limit(_))));
        assert!(pipe.call(vec![vec![0; 900 << 10].into()], &query).await.is_ok());
    }

    #[tokio::test]
    async fn the_replies_of_a_caller_that_stops_reading_are_dropped() {
        let (near, far) = duplex(1000);
        let (orders, queued) = mpsc::unbounded_channel();
        _ = orders.send(Order::send(Kind::Data, 1, vec!["call".into()]));
        tokio::spawn(frame::send(near, Channel::Control, queued, Duration::MAX));
        let reply = Bytes::from(vec![0; 1 << 20]);
        let served =
            serve(far, Channel::Control, Duration::from_millis(50), |_| ready(Ok(reply.clone())));
        let ended = timeout(Duration::from_secs(20), served).await.expect("it kept the reply");
        assert_eq!(ended.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert!(reply.is_unique());
    }

    #[tokio::test]
    async fn a_closed_or_garbled_connection_fails_its_calls() {
        for noise in [&[][..], &[0, 0, 0, 3, 1, 2, 3], &[255; 4], &[0, 0, 1, 0, 9]] {
            let (pipe, mut far) = pipe();
            far.write_all(noise).await.unwrap();
            far.shutdown().await.unwrap();
            let reply = pipe.call(Vec::new(), &Query::default()).await;
            assert!(matches!(reply, Err(Error::Unavailable(_))) && !pipe.is_current());
        }
    }

    #[tokio::test]
    async fn a_silent_pipe_is_replaced_and_one_with_a_slow_call_is_not() {
        let (silent, _far) = pipe();
        let (slow, _) = echo();
        let query = Query::default();
        let pipes = [&silent, &slow];
        let mut calls = pipes.map(|pipe| Box::pin(pipe.call(Vec::new(), &query)));
        calls.iter_mut().for_each(|call| assert_eq!(call.now_or_never(), None));
        for expected in [[true, true], [false, true]] {
            sleep(SILENCE * 11 / 10).await;
            assert_eq!(pipes.map(Pipe::is_current), expected);
        }
    }
}
