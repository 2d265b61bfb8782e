"""A store of several machines, one of which lies behind a narrow or distant link."""

import asyncio
import contextlib
import threading
import time
from collections.abc import Awaitable, Callable

from lab import Lab, until_ok

PIECE_BYTES = 32 << 10
FIRST_WINDOW_BYTES = 64 << 10


class Link:
    """Set its fields at any time. Zero is no limit."""

    def __init__(self, target: int):
        self.target = target
        self.bytes_per_second = 0.0
        # A new connection takes one trip for its handshake, and one each time that its window doubles.
        self.trip_seconds = 0.0
        self.carried_bytes = 0
        self.free_at = 0.0
        loop = asyncio.new_event_loop()
        server = loop.run_until_complete(asyncio.start_server(self.join, "127.0.0.1", backlog=2048))
        self.port: int = server.sockets[0].getsockname()[1]
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def join(self, near_in: asyncio.StreamReader, near_out: asyncio.StreamWriter) -> None:
        await asyncio.sleep(self.trip_seconds)
        window = FIRST_WINDOW_BYTES
        unanswered = 0

        async def upward(size: int) -> None:
            nonlocal window, unanswered
            unanswered += size
            if unanswered > window:
                unanswered -= window
                window *= 2
                await asyncio.sleep(self.trip_seconds)

        async def downward(size: int) -> None:
            nonlocal unanswered
            self.carried_bytes += size
            if unanswered:
                unanswered = 0
                await asyncio.sleep(self.trip_seconds)

        with contextlib.suppress(OSError):
            far_in, far_out = await asyncio.open_connection("127.0.0.1", self.target)
            ways = [self.pump(near_in, far_out, upward), self.pump(far_in, near_out, downward)]
            await asyncio.gather(*ways)

    async def pump(
        self,
        source: asyncio.StreamReader,
        sink: asyncio.StreamWriter,
        travel: Callable[[int], Awaitable[None]],
    ) -> None:
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while piece := await source.read(PIECE_BYTES):
                if self.bytes_per_second:
                    now = time.monotonic()
                    self.free_at = max(self.free_at, now) + len(piece) / self.bytes_per_second
                    await asyncio.sleep(self.free_at - now)
                await travel(len(piece))
                sink.write(piece)
                await sink.drain()


def spread_the_store(lab: Lab, machines: int) -> Link:
    """Replaces the lab's store, and returns the link to one of the new one's machines."""
    ports = [lab.listen("store", "--memory", "--latency=20ms..200ms") for _ in range(machines)]
    for port in ports:
        until_ok(port, "/_stats")
    link = Link(ports.pop())
    lab.env["AWS_ENDPOINT"] = ",".join(f"http://127.0.0.1:{port}" for port in [*ports, link.port])
    return link
