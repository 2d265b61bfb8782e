"""A link of limited speed between two ports of this machine, which all its connections share.

Usage: narrow_link.py PORT TARGET_PORT UP_BYTES_PER_SECOND DOWN_BYTES_PER_SECOND
Each second it prints the time, the bytes carried up and down so far, and its connections.
"""

import asyncio
import contextlib
import os
import resource
import socket
import sys
import time

PIECE_BYTES = 16 << 10
# Timers are late by about this much, which must not slow the link.
SLACK_SECONDS = 0.01
SPARE_FILES = 100


class Direction:
    """One queue, in which each connection has one piece at a time."""

    def __init__(self, bytes_per_second: int):
        self.rate, self.free_at, self.carried = bytes_per_second, 0.0, 0

    async def pump(self, source: socket.socket, sink: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while piece := await loop.sock_recv(source, PIECE_BYTES):
                now = time.monotonic()
                self.free_at = max(self.free_at, now - SLACK_SECONDS) + len(piece) / self.rate
                if self.free_at > now:
                    await asyncio.sleep(self.free_at - now)
                self.carried += len(piece)
                await loop.sock_sendall(sink, piece)


def narrow_socket() -> socket.socket:
    """With segments and buffers as on a real network, where loopback's would hide megabytes."""
    narrow = socket.socket()
    narrow.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    narrow.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    narrow.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
    narrow.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    narrow.setblocking(False)
    return narrow


async def run(port: int, target: int, up: Direction, down: Direction) -> None:
    loop = asyncio.get_running_loop()
    connections: set[asyncio.Task[None]] = set()

    async def join(near: socket.socket) -> None:
        with near, narrow_socket() as far, contextlib.suppress(OSError):
            await loop.sock_connect(far, ("127.0.0.1", target))
            pumps = [loop.create_task(up.pump(near, far)), loop.create_task(down.pump(far, near))]
            await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
            for pump in pumps:
                pump.cancel()
            await asyncio.wait(pumps)

    async def keep_accepting() -> None:
        listener = narrow_socket()
        listener.bind(("127.0.0.1", port))
        listener.listen(4096)
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        while True:
            # Like a server that is full, it leaves the rest in its backlog.
            while len(connections) * 2 > most - SPARE_FILES:
                await asyncio.sleep(SLACK_SECONDS)
            connection = loop.create_task(join((await loop.sock_accept(listener))[0]))
            connections.add(connection)
            connection.add_done_callback(connections.discard)

    async def keep_reporting() -> None:
        while True:
            print(int(time.time()), up.carried, down.carried, len(connections), flush=True)
            await asyncio.sleep(1 - time.time() % 1)

    await asyncio.gather(keep_accepting(), keep_reporting())


if __name__ == "__main__":
    port, target, up, down = map(int, sys.argv[1:])
    # A link that waits for a core is narrower than it was asked to be.
    with contextlib.suppress(PermissionError):
        os.nice(-10)
    asyncio.run(run(port, target, Direction(up), Direction(down)))
