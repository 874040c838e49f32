"""One link inside a region passes only small packets, as after a change of MTU. A connection stalls at its first large one (BUG-3587).

The bug: no lasting detour begins, so atomic appends between the two heads fail. With `control`, the link passes nothing at all.
"""
import asyncio
import os
import time

import sennit
from cut_rig import CutCluster, Relays
from plain_rig import run

ENDS, limit = {"east-1", "east-4"}, [1 << 30]


class LossyRelays(Relays):
    def add(self, a, b, port, target):
        async def pump(reader, writer):
            is_stalled = False
            try:
                while data := await reader.read(65536):
                    is_stalled |= len(data) > limit[0]
                    if not is_stalled:
                        writer.write(data)
                        await writer.drain()
            except OSError:
                pass
            writer.close()

        async def serve(reader, writer):
            try:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target)
            except OSError:
                return writer.close()
            await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

        self.servers[a, b] = [None, serve, port]
        self.listen()


def scenario(is_control):
    cluster = CutCluster({"east": 6}, lanes=6, relayed=lambda a, b: {a, b} == ENDS, relays=LossyRelays())
    heads = [it["head"] for it in cluster.status()["lanes"]]
    shards = [heads.index(it) for it in sorted(ENDS)]
    limit[0] = 0 if is_control else 1400
    session, failures, began = cluster.connect("east", timeout=4).session(), 0, time.monotonic()
    while (at := time.monotonic() - began) < 30:
        try:
            session.append(shards, os.urandom(4000))
            atomic = "ok"
        except sennit.SennitError as error:
            atomic = type(error).__name__
        took = time.monotonic() - began - at
        try:
            code = cluster.http("east-1", f"/v1/append?shards={shards[1]}", os.urandom(4000), timeout=4)[0]
        except OSError:
            code = "timeout"
        print(f"{at:.0f} s: atomic {atomic} in {took:.1f} s, HTTP {code}")
        failures += at > 12 and (atomic, code) != ("ok", 200)
        time.sleep(1)
    print("status:", cluster.status()["problems"])
    return failures


run(scenario, seconds=285)
