//! Many calls at once over one upgraded connection, for the flow of writes between two nodes.
//!
//! A frame is its length, a call's number, and a request or its reply, which may come in any
//! order. As an HTTP request, each of these small messages would cost more than its records do.

use std::{
    collections::HashMap,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::{Buf, BufMut, Bytes};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    runtime::Handle,
    sync::{mpsc, oneshot},
};
use tokio_util::{codec::LengthDelimitedCodec, task::AbortOnDropHandle};

/// A larger request would hold up the others, and leave a large buffer behind.
pub const MAX_REQUEST_BYTES: usize = 1 << 20;
/// A reply can be larger than its request, if it has an error for each of many tiny parts.
const MAX_FRAME_BYTES: usize = 64 << 20;
const NUMBER_BYTES: usize = 8;
/// A pipe that has owed a reply this long, and sent none, takes no new calls. After a partition
/// TCP may pause for many seconds, while a new connection works at once.
const SUSPECT_AFTER: Duration = Duration::from_secs(1);
/// How long a peer is believed to have no pipes.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq)]
pub enum Failure {
    /// The peer is of version 0.1.0, or a proxy on the way allows no upgrade. Nothing was sent.
    Declined,
    Broken(String),
}

/// The calling end. Dropping it closes the connection.
pub struct Pipe {
    calls: Arc<Mutex<Calls>>,
    outgoing: mpsc::UnboundedSender<Vec<u8>>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Calls {
    last_number: u64,
    waiting: HashMap<u64, oneshot::Sender<Bytes>>,
    /// When the first call was made since the last reply.
    silent_since: Option<Instant>,
    end: Option<(Failure, Instant)>,
}

impl Pipe {
    /// Takes calls at once, and sends them when `connection` is made.
    pub fn open<C: AsyncRead + AsyncWrite + Send>(
        runtime: &Handle,
        connection: impl Future<Output = Result<C, Failure>> + Send + 'static,
    ) -> Self {
        let (calls, (outgoing, queued)) =
            (Arc::<Mutex<Calls>>::default(), mpsc::unbounded_channel());
        let shared = calls.clone();
        let task = runtime.spawn(async move {
            let carried = async { Ok(carry(connection.await?, queued, &shared).await) };
            let failure = carried.await.map_or_else(|failure| failure, Failure::Broken);
            let mut calls = shared.lock();
            calls.end = Some((failure, Instant::now()));
            calls.waiting.clear();
        });
        Self { calls, outgoing, _task: AbortOnDropHandle::new(task) }
    }

    /// Whether new calls should come here rather than to a new pipe.
    pub fn is_current(&self) -> bool {
        let calls = self.calls.lock();
        match &calls.end {
            None => calls.silent_since.is_none_or(|since| since.elapsed() < SUSPECT_AFTER),
            Some((Failure::Declined, at)) => at.elapsed() < ASK_AGAIN_AFTER,
            Some((Failure::Broken(_), _)) => false,
        }
    }

    pub async fn call(&self, request: &[Bytes]) -> Result<Bytes, Failure> {
        let (sender, reply) = oneshot::channel();
        let number = {
            let calls = &mut *self.calls.lock();
            if let Some((failure, _)) = &calls.end {
                return Err(failure.clone());
            }
            calls.last_number += 1;
            calls.waiting.insert(calls.last_number, sender);
            calls.silent_since.get_or_insert_with(Instant::now);
            calls.last_number
        };
        let mut frame = Vec::new();
        put_frame(&mut frame, number, request);
        _ = self.outgoing.send(frame);
        reply.await.map_err(|_| match &self.calls.lock().end {
            Some((failure, _)) => failure.clone(),
            None => Failure::Broken("this node is stopping".into()),
        })
    }
}

/// Runs the calling end until the connection fails, and says why it did.
async fn carry(
    connection: impl AsyncRead + AsyncWrite,
    mut queued: mpsc::UnboundedReceiver<Vec<u8>>,
    calls: &Mutex<Calls>,
) -> String {
    let (reader, mut writer) = tokio::io::split(connection);
    let sending = async {
        while let Some(frame) = queued.recv().await {
            writer.write_all(&frame).await?;
            writer.flush().await?;
        }
        Ok(())
    };
    let receiving = frames(reader).try_for_each(async |(number, reply)| {
        let mut calls = calls.lock();
        calls.silent_since = None;
        calls.waiting.remove(&number).map(|waiter| waiter.send(reply));
        Ok(())
    });
    let ended: io::Result<()> = tokio::select! { sent = sending => sent, got = receiving => got };
    ended.map_or_else(|error| error.to_string(), |()| "the connection was closed".into())
}

/// Answers calls until the caller closes the connection.
pub async fn serve<F: Future<Output = Bytes>>(
    connection: impl AsyncRead + AsyncWrite,
    answer: impl Fn(Bytes) -> F,
) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(connection);
    let (mut requests, mut replies) = (std::pin::pin!(frames(reader)), FuturesUnordered::new());
    loop {
        tokio::select! {
            biased;
            Some(first) = replies.next() => {
                // The messages of one log slot end together, and share a packet.
                let others = std::iter::from_fn(|| replies.next().now_or_never().flatten());
                let mut out = Vec::new();
                for (number, reply) in std::iter::once(first).chain(others) {
                    put_frame(&mut out, number, &[reply]);
                }
                writer.write_all(&out).await?;
                writer.flush().await?;
            }
            request = requests.try_next() => {
                let Some((number, request)) = request? else { return Ok(()) };
                replies.push(answer(request).map(move |reply| (number, reply)));
            }
        }
    }
}

fn put_frame(out: &mut Vec<u8>, number: u64, chunks: &[Bytes]) {
    let length = NUMBER_BYTES + chunks.iter().map(Bytes::len).sum::<usize>();
    out.reserve(size_of::<u32>() + length);
    out.put_u32(length as u32);
    out.put_u64(number);
    chunks.iter().for_each(|chunk| out.put_slice(chunk));
}

fn frames(reader: impl AsyncRead) -> impl Stream<Item = io::Result<(u64, Bytes)>> {
    let framed = LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_read(reader);
    framed.map(|frame| {
        let mut frame = frame?.freeze();
        Ok((frame.try_get_u64()?, frame))
    })
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::io::{DuplexStream, duplex};

    use super::*;

    fn pipe() -> (Pipe, DuplexStream) {
        let (near, far) = duplex(100);
        (Pipe::open(&Handle::current(), ready(Ok(near))), far)
    }

    #[tokio::test]
    async fn each_call_gets_its_own_reply_while_an_earlier_one_waits() {
        let (pipe, far) = pipe();
        tokio::spawn(serve(far, async |request: Bytes| match request.is_empty() {
            true => pending().await,
            false => request,
        }));
        let mut stuck = Box::pin(pipe.call(&[]));
        assert_eq!((&mut stuck).now_or_never(), None);
        let echo = async |fill: u8| {
            let half = Bytes::from(vec![fill; usize::from(fill) * 50]);
            let request = [half.clone(), half];
            assert_eq!(pipe.call(&request).await, Ok(request.concat().into()));
        };
        futures::future::join_all((1..200).map(echo)).await;
        assert!(pipe.is_current());
    }

    #[tokio::test]
    async fn a_closed_or_garbled_connection_fails_its_calls() {
        for noise in [&[][..], &[0, 0, 0, 3, 1, 2, 3], &[255; 4], &[0, 0, 1, 0, 9]] {
            let (pipe, mut far) = pipe();
            far.write_all(noise).await.unwrap();
            far.shutdown().await.unwrap();
            assert!(matches!(pipe.call(&[]).await, Err(Failure::Broken(_))));
            assert!(!pipe.is_current());
        }
    }

    #[tokio::test]
    async fn a_silent_pipe_is_replaced_and_a_refusal_is_remembered() {
        let (silent, _far) = pipe();
        let declined = ready(Err::<DuplexStream, _>(Failure::Declined));
        let declined = Pipe::open(&Handle::current(), declined);
        assert_eq!(declined.call(&[]).await, Err(Failure::Declined));
        tokio::time::timeout(SUSPECT_AFTER * 11 / 10, silent.call(&[])).await.unwrap_err();
        assert!(!silent.is_current() && declined.is_current());
    }
}
