"""A plain cluster with a TCP relay on the links that a script wants to cut."""

import asyncio
import resource
import threading
import time
from asyncio import StreamReader, StreamWriter
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from plain_rig import PlainCluster
from script import PORT

# From one node to another.
Link = tuple[str, str]


class Relays:
    """While a link is cut, nothing passes and no connection closes, as with a pulled cable."""

    def __init__(self) -> None:
        self.cut: set[Link] = set()
        self.delay: dict[Link, float] = {}
        self.servers: dict[Link, list[Any]] = {}
        self.open: dict[Link, list[StreamWriter]] = {}
        self.loop = asyncio.new_event_loop()
        self.loop.set_exception_handler(lambda *_: None)
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def add(self, a: str, b: str, port: int, target: int) -> None:
        async def wait(link: Link) -> None:
            while link in self.cut:
                await asyncio.sleep(0.05)

        async def pump(reader: StreamReader, writer: StreamWriter, link: Link) -> None:
            queue = asyncio.Queue[tuple[float, bytes]](256)

            async def take() -> None:
                while True:
                    try:
                        data = await reader.read(65536)
                    except OSError:
                        data = b""
                    await queue.put((time.monotonic() + self.delay.get(link, 0), data))
                    if not data:
                        return

            taker = asyncio.ensure_future(take())
            try:
                while True:
                    due, data = await queue.get()
                    if due > time.monotonic():
                        await asyncio.sleep(due - time.monotonic())
                    await wait(link)
                    if not data:
                        break
                    writer.write(data)
                    await writer.drain()
            except OSError:
                pass
            taker.cancel()
            writer.close()

        async def serve(reader: StreamReader, writer: StreamWriter) -> None:
            if (a, b) in self.cut:  # The caller gives up after two seconds.
                self.loop.call_later(2.5, writer.close)
                return
            try:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target)
            except OSError:
                return writer.close()
            self.open.setdefault((a, b), []).extend([writer, far_writer])
            await asyncio.gather(pump(reader, far_writer, (a, b)), pump(far_reader, writer, (b, a)))

        self.servers[a, b] = [None, serve, port]
        self.listen()

    def listen(self) -> None:
        for it in self.servers.values():
            it[0] = it[0] or asyncio.run_coroutine_threadsafe(asyncio.start_server(it[1], "127.0.0.1", it[2]), self.loop).result()

    def reject(self, a: str, b: str) -> None:
        """As a firewall that resets a's connections to b, and refuses new ones."""

        async def close() -> None:
            if self.servers[a, b][0]:
                self.servers[a, b][0].close()
            self.servers[a, b][0] = None
            for writer in self.open.pop((a, b), []):
                writer.transport.abort()

        asyncio.run_coroutine_threadsafe(close(), self.loop).result()


class CutCluster(PlainCluster):
    """`relayed(a, b)` says whether a's link to b goes through a relay."""

    command_timeout_s = 100
    listeners = {"http": 100, "kafka": 150}

    def __init__(
        self,
        regions: Mapping[str, int],
        lanes: int = 16,
        relayed: Callable[[str, str], bool] = lambda a, b: False,
        settings: str = "",
        found: Sequence[str] = (),
        relays: Relays | None = None,
    ) -> None:
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        self.relays = relays or Relays()
        free = iter([*range(PORT + 1000, PORT + 1200), *range(PORT + 2000, PORT + 2200)])

        def dial_table(name: str) -> str:
            text = "[dial]\n"
            for other in self.names:
                if other != name and relayed(name, other):
                    self.relays.add(name, other, port := next(free), self.ports[other])
                    text += f'{other} = "127.0.0.1:{port}"\n'
            return text + settings

        super().__init__(regions, lanes, dial_table, found)

    def cut(self, these: Iterable[str], those: Sequence[str]) -> None:
        self.relays.cut |= {link for a in these for b in those for link in ((a, b), (b, a))}

    def heal(self) -> None:
        self.relays.cut = set()
        self.relays.listen()


def opposite(a: str, b: str) -> bool:
    """In a region of six, nodes that are three apart begin with no lane in common."""
    return a[:-1] == b[:-1] and abs(int(a[-1]) - int(b[-1])) == 3
