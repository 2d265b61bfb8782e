//! Messages as frames. A large message is cut into many, and takes turns with the others.
//!
//! ```text
//! length: u32 | kind: u8 | call: u64 | bytes of the message that follow this frame: u64 | bytes
//! ```
//!
//! Numbers are big-endian. Frames of an unknown kind are skipped.

use std::{collections::VecDeque, io, time::Duration};

use bytes::{Buf, BufMut, Bytes};
use futures::{Stream, StreamExt};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::mpsc::UnboundedReceiver,
    time::timeout,
};
use tokio_util::codec::LengthDelimitedCodec;

use crate::Channel;

const HEAD_BYTES: usize = 17;
const MAX_BODY_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A request, or its reply.
    Data,
    /// A reply that is an error.
    Failure,
    /// The caller no longer waits.
    Cancel,
    /// Sent back at once.
    Ping,
}

pub struct Frame {
    pub kind: Option<Kind>,
    pub call: u64,
    pub bytes_left: usize,
    pub bytes: Bytes,
}

/// A message on its way out.
pub struct Message {
    kind: Kind,
    call: u64,
    chunks: VecDeque<Bytes>,
}

pub enum Order {
    Send(Message),
    /// Drops what is still unsent of a call's message.
    Withdraw(u64),
}

impl Order {
    pub fn send(kind: Kind, call: u64, chunks: Vec<Bytes>) -> Self {
        Self::Send(Message { kind, call, chunks: chunks.into() })
    }
}

impl Message {
    /// Returns whether that was the last frame.
    fn put_frame(&mut self, out: &mut Vec<u8>) -> bool {
        let total: usize = self.chunks.iter().map(Bytes::len).sum();
        let mut length = total.min(MAX_BODY_BYTES);
        out.reserve(size_of::<u32>() + HEAD_BYTES + length);
        out.put_u32((HEAD_BYTES + length) as u32);
        out.put_u8(self.kind as u8);
        out.put_u64(self.call);
        out.put_u64((total - length) as u64);
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.len() <= length) {
            out.put_slice(&chunk);
            length -= chunk.len();
        }
        let rest = self.chunks.front_mut();
        rest.map(|chunk| out.put_slice(&chunk.split_to(length))).is_none()
    }
}

/// Sends until there can be no more orders. Messages that are ready together share a packet.
/// It fails if one packet is not taken within `max_stall`.
pub async fn send(
    mut writer: impl AsyncWrite + Unpin,
    channel: Channel,
    mut orders: UnboundedReceiver<Order>,
    max_stall: Duration,
) -> io::Result<()> {
    let sent = metrics::counter!("treering_peer_sent_bytes_total", "channel" => channel.name());
    // Only one message is begun at a time, so that of many large ones each is soon complete.
    let mut small = VecDeque::<Message>::new();
    let mut large = VecDeque::<Message>::new();
    loop {
        let is_idle = small.is_empty() && large.is_empty();
        let first = if is_idle { orders.recv().await } else { None };
        if is_idle && first.is_none() {
            return Ok(());
        }
        for order in first.into_iter().chain(std::iter::from_fn(|| orders.try_recv().ok())) {
            match order {
                Order::Send(message) => {
                    let bytes: usize = message.chunks.iter().map(Bytes::len).sum();
                    if bytes <= MAX_BODY_BYTES { &mut small } else { &mut large }.push_back(message)
                }
                Order::Withdraw(call) => {
                    small.retain(|message| message.call != call);
                    large.retain(|message| message.call != call);
                }
            }
        }
        // Not kept between rounds, since a node may have a thousand connections.
        let mut out = Vec::new();
        while out.len() < MAX_BODY_BYTES
            && let Some(mut message) = small.pop_front()
        {
            message.put_frame(&mut out);
        }
        large.pop_front_if(|message| message.put_frame(&mut out));
        sent.increment(out.len() as u64);
        let write = async {
            writer.write_all(&out).await?;
            writer.flush().await
        };
        timeout(max_stall, write).await??;
    }
}

pub fn receive(reader: impl AsyncRead) -> impl Stream<Item = io::Result<Frame>> {
    let mut codec = LengthDelimitedCodec::builder();
    codec.max_frame_length(HEAD_BYTES + MAX_BODY_BYTES).new_read(reader).map(|frame| {
        let mut bytes = frame?.freeze();
        let kinds = [Kind::Data, Kind::Failure, Kind::Cancel, Kind::Ping];
        let kind = kinds.get(usize::from(bytes.try_get_u8()?)).copied();
        let call = bytes.try_get_u64()?;
        let bytes_left = bytes.try_get_u64()? as usize;
        Ok(Frame { kind, call, bytes_left, bytes })
    })
}

impl Frame {
    /// The whole message, if this frame ends it. Otherwise the frame is added to `earlier`.
    pub fn join(self, earlier: &mut Vec<u8>) -> io::Result<Option<Bytes>> {
        if earlier.is_empty() && self.bytes_left == 0 {
            return Ok(Some(self.bytes));
        }
        earlier.try_reserve_exact(self.bytes_left.saturating_add(self.bytes.len()))?;
        earlier.put_slice(&self.bytes);
        Ok((self.bytes_left == 0).then(|| std::mem::take(earlier).into()))
    }
}
