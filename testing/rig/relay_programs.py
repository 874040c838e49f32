"""TCP relays that run as processes of their own, so that a script's load cannot slow them."""

import json
import os
import subprocess
import sys

from script import children

# It forwards each LISTEN:TARGET of its arguments. Stopping its process is a split in which no connection closes.
FORWARDER = """
import asyncio, sys
async def pipe(reader, writer):
    try:
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    writer.close()
async def main():
    for pair in sys.argv[1:]:
        listen, target = map(int, pair.split(":"))
        async def serve(reader, writer, target=target):
            try:
                other = await asyncio.open_connection("127.0.0.1", target)
            except OSError:
                return writer.close()
            await asyncio.gather(pipe(reader, other[1]), pipe(other[0], writer))
        await asyncio.start_server(serve, "127.0.0.1", listen)
    await asyncio.Event().wait()
asyncio.run(main())
"""

# It takes orders on its input: listen, rate and cut. A cut resets the link's connections, and refuses new ones.
SWITCHBOARD = """
import asyncio, json, sys
async def main():
    cut, writers, loop = set(), {}, asyncio.get_running_loop()
    rate, free_at = 0, 0
    async def pipe(reader, writer):
        nonlocal free_at
        try:
            while data := await reader.read(1 << 15):
                if rate and len(data) > 4096:
                    free_at = max(free_at, loop.time() - 0.01) + len(data) / rate
                    await asyncio.sleep(free_at - loop.time())
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        writer.close()
    def serve(pair, port):
        async def handle(reader, writer):
            try:
                if pair in cut:
                    raise OSError
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            except OSError:
                await asyncio.sleep(0.5)
                return writer.close()
            if pair in cut:
                return writer.close(), far_writer.close()
            writers.setdefault(pair, set()).update((writer, far_writer))
            await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer))
            writers[pair] -= {writer, far_writer}
        return handle
    while line := await loop.run_in_executor(None, sys.stdin.readline):
        order, *rest = json.loads(line)
        if order == "listen":
            await asyncio.start_server(serve(tuple(rest[0]), rest[3]), rest[1], rest[2], reuse_address=True)
        elif order == "rate":
            rate = rest[0]
        else:
            cut = set(map(tuple, rest[0]))
            for pair in cut:
                for writer in writers.get(pair, ()):
                    writer.transport.abort()
        print(flush=True)
asyncio.run(main())
"""

# The same for unordered pairs of regions, with no rate. It reads more at a time, and refuses sooner.
REGION_SWITCHBOARD = """
import asyncio, json, sys
async def main():
    cut, writers, loop = set(), {}, asyncio.get_running_loop()
    async def pipe(reader, writer):
        try:
            while data := await reader.read(1 << 16):
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        writer.close()
    def serve(pair, port):
        async def handle(reader, writer):
            try:
                if pair in cut:
                    raise OSError
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            except OSError:
                await asyncio.sleep(0.3)
                return writer.close()
            if pair in cut:
                return writer.close(), far_writer.close()
            writers.setdefault(pair, set()).update((writer, far_writer))
            await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer))
            writers[pair] -= {writer, far_writer}
        return handle
    while line := await loop.run_in_executor(None, sys.stdin.readline):
        order, *rest = json.loads(line)
        if order == "listen":
            await asyncio.start_server(serve(frozenset(rest[0]), rest[2]), "127.0.0.1", rest[1], reuse_address=True)
        else:
            cut = set(map(frozenset, rest[0]))
            for pair in cut:
                for writer in writers.get(pair, ()):
                    writer.transport.abort()
        print(flush=True)
asyncio.run(main())
"""


class Switchboard:
    """$RELAY may name a faster program that takes the same orders."""

    def __init__(self, source: str = SWITCHBOARD) -> None:
        command = source == SWITCHBOARD and os.environ.get("RELAY") or [sys.executable, "-c", source]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        children.append(self.process)

    def tell(self, *order: object) -> None:
        print(json.dumps(order), file=self.process.stdin, flush=True)
        assert self.process.stdout and self.process.stdout.readline(), "the relay has stopped"
