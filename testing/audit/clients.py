"""The load. Each role is a thread, and each run of this file is a process of them that can be killed or frozen."""

import itertools
import json
import os
import signal
import sys
import threading
import time
import traceback
from collections import deque
from contextlib import suppress
from pathlib import Path
from random import Random

import sennit
from applications import Programs
from cluster import REGIONS, Cluster
from adapters import CommandLine, Http, ClientState, Python, from_python, listed, outcome_of
from disputes import Disputes
from ledgers import Bookkeeping
from record import Recorder

# Few shards, so that clients meet. They cover every lane, and some share one.
SHARDS = [*range(20), 35, 199, 398, 399]
EVERY_SHARD = list(range(400))
TELLERS_SHARD = 5
WRITER_WINDOW = 24
FLOOD_BYTES = 100_000


def ask_writer(writer, number, shards):
    """None if the number is too old to be remembered."""
    try:
        return writer.was_committed(number, shards)
    except sennit.WriterError as error:
        if "too old" not in str(error):
            raise


class Role(Programs, Bookkeeping, Disputes):
    def __init__(self, folder, recorder, seed, name, region):
        self.folder, self.recorder, self.name, self.region = folder, recorder, name, region
        self.cluster = Cluster(folder / "cluster")
        self.random = Random(f"{seed} {name}")
        self.numbers = itertools.count()

    def running(self, pause_s=0.0):
        time.sleep(self.random.uniform(0, 2 * pause_s))
        return not (self.folder / "stop").exists()

    def adapters(self, regions):
        addresses = lambda region: json.loads((self.folder / "http.json").read_text())[region]
        return [adapter for region in regions for adapter in (
            Python(self.cluster, region), Http(self.cluster, addresses, region, self.random),
            CommandLine(self.cluster, region),
        )]

    def entry(self):
        """A name, and a payload that begins with it. A few are large, and a few are not UTF-8."""
        name = f"{self.name}.{next(self.numbers)}"
        size = self.random.choices([0, 90, 20_000], [50, 949, 1])[0]
        tail = b"\xff" if self.random.random() < 0.05 else b""
        return name, f"{name} {self.random.randbytes(size).hex()}".encode() + tail

    def shards(self, atomic_share):
        width = self.random.choice([2, 2, 3, 3, 5, 16]) if self.random.random() < atomic_share else 1
        return self.random.sample(SHARDS, width)

    def pipeline(self, rate, atomic_share):
        """Appends through one session at a steady rate, without waiting for answers."""
        adapter = Python(self.cluster, self.region)
        session, waiting, due = adapter.client.session(), deque(), time.monotonic()
        print("ready", flush=True)
        while (running := self.running(0.002)) or waiting:
            due = max(due, time.monotonic() - 0.2)
            while running and due < time.monotonic():
                due += 1 / rate
                (name, data), shards = self.entry(), self.shards(atomic_share)
                self.recorder.send(name, self.name, adapter, shards, data, pipelined=len(shards) == 1)
                waiting.append((name, session.submit(shards, data)))
            while waiting and waiting[0][1].done():
                name, pending = waiting.popleft()
                self.recorder.answer(name, outcome_of(pending.result))

    def flood(self, shard, count):
        """Once told to go, sends large entries to one lane as fast as they are taken."""
        adapter = Python(self.cluster, self.region)
        session, waiting = adapter.client.session(), []
        print("ready", flush=True)
        sys.stdin.readline()
        for _ in range(count):
            name, data = self.entry()
            data += self.random.randbytes(FLOOD_BYTES)
            shards = self.random.choice([[shard]] * 4 + [[shard, shard + 1]])
            self.recorder.send(name, self.name, adapter, shards, data, pipelined=len(shards) == 1)
            waiting.append((name, session.submit(shards, data)))
        for name, pending in waiting:
            self.recorder.answer(name, outcome_of(pending.result))

    def pipe_lines(self):
        adapter, client_state = CommandLine(self.cluster, self.region), ClientState()
        while self.running(0.3):
            entries, shards = [self.entry() for _ in range(30)], self.shards(0.3)
            for name, data in entries:
                self.recorder.send(name, self.name, adapter, shards, data, pipelined=len(shards) == 1)
            for (name, _), outcome in zip(entries, adapter.append_lines(client_state, shards, [data for _, data in entries])):
                self.recorder.answer(name, outcome)

    def trade(self, travels):
        """Reads A to the end, writes B, then writes A: each step by any adapter and, if it travels, in any region."""
        adapters, client_state = self.adapters(REGIONS if travels else [self.region]), ClientState()
        watched = sorted(self.random.sample(SHARDS, 3))
        pick = lambda: self.random.choices(adapters, [6, 3, 1] * (len(adapters) // 3))[0]
        while self.running(0.02):
            self.recorder.read(pick(), client_state, self.name, watched, session=self.name, travels=travels)
            for shards in self.shards(0.3), [self.random.choice(watched)]:
                (name, data), adapter = self.entry(), pick()
                self.recorder.send(name, self.name, adapter, shards, data, travels=travels)
                self.recorder.answer(name, adapter.append(client_state, shards, data))

    def reread(self):
        """Reads to the end again and again with no context, so that only promise 5 keeps it fresh."""
        adapters, client_state = self.adapters([self.region])[:2], ClientState()
        watched = sorted(self.random.sample(SHARDS, self.random.choice([1, 2])))
        while self.running(0.01):
            client_state.context = None
            self.recorder.read(self.random.choice(adapters), client_state, self.name, watched)

    def repeat_keys(self):
        """Repeats each key until it is acknowledged, and again long after with a new client. Another body must fail."""
        adapters, done = self.adapters([self.region]), []

        def attempt(adapter, name, shards, key, data, **how):
            self.recorder.send(name, name, adapter, shards, data)
            outcome = adapter.append(ClientState(), shards, data, key, **how)
            self.recorder.answer(name, outcome)
            assert outcome[0] in ("acknowledged", "unknown"), f"{name} was told {outcome} through {adapter.name}"
            return outcome[1]

        def repeat(adapter, name, shards, key, data):
            attempt(adapter, name, shards, key, data)
            outcome = adapter.append(ClientState(), shards, b"a-repeat's-body", key)
            assert outcome[0] in ("conflict", "unknown"), f"another body under {name}'s key was told {outcome}"

        while self.running(0.03):
            (name, data), shards = self.entry(), self.shards(0.4)
            key = self.random.choice([f"undated:{name}", adapters[0].client.new_key()])
            if self.random.random() < 0.3:
                attempt(adapters[1], name, shards, key, data, hang_up=True)
            while self.running():
                if attempt(self.random.choice(adapters), name, shards, key, data):
                    done.append((name, shards, key, data))
                    # A key that is only a name expires, so these stay well inside its window.
                    repeat(self.random.choice(adapters), *self.random.choice(done[-1000:]))
                    break
                time.sleep(0.05)
        adapter = Python(self.cluster, self.region)
        for keyed in self.random.sample(done[-1000:], min(len(done), 100)):
            repeat(adapter, *keyed)

    def follow(self):
        adapter, client_state = Python(self.cluster, self.region), ClientState()
        while self.running(0.01):
            client_state.context = None
            self.recorder.read(adapter, client_state, self.name, EVERY_SHARD, follow_s=3)

    def witness(self):
        """Retention leaves no whole log to replay at the last, so this reader takes down the region's order as it is made."""
        adapter, client_state, reader = Python(self.cluster, self.region), ClientState(), f"last-{self.region}"
        while not (self.folder / "settled").exists():
            self.recorder.read(adapter, client_state, reader, EVERY_SHARD, follow_s=3)
        assert self.recorder.read(adapter, client_state, reader, EVERY_SHARD), f"{self.region} is healthy, but cannot be read"

    def replay(self):
        """Reads history while faults move it: from the beginning, the oldest entry, a stamp, or the last few."""
        adapter, stamps = Python(self.cluster, self.region), {}
        while self.running(0.2):
            shard, (name, data) = self.random.choice(SHARDS), self.entry()
            self.recorder.send(name, self.name, adapter, [shard], data)
            self.recorder.answer(name, outcome := adapter.append(ClientState(), [shard], data))
            stamps.setdefault(shard, []).append(outcome[1] or "oldest")
            start = self.random.choice(["beginning", "oldest", self.random.choice(stamps[shard]), self.random.randint(1, 500)])
            self.recorder.replay(adapter, name, shard, start)

    def tell(self):
        """Reads a shard, and appends unless it has changed. Each region's tellers compete for one tag."""
        adapter, client_state, newest = Python(self.cluster, self.region), ClientState(), None

        def deliver(entries):
            nonlocal newest
            for data, _, origin, _ in entries:
                if origin == self.region and b"-tell" in (name := data.split(b" ")[0]):
                    newest = name.decode()

        while self.running(0.02):
            if adapter.read(client_state, [TELLERS_SHARD], deliver):
                name, data = self.entry()
                shards = {TELLERS_SHARD, *self.random.sample(SHARDS, self.random.choice([0, 0, 2]))}
                self.recorder.send(name, self.name, adapter, shards, data, guard=("account", newest))

                def append():
                    try:
                        tag = (TELLERS_SHARD, "account")
                        return adapter.client.session().append(shards, data, tag=tag, unless_changed=client_state.bookmark)
                    except sennit.Conflict as error:
                        self.recorder.note("conflict", name=name, stamp=str(error.conflict))
                        raise

                self.recorder.answer(name, outcome_of(append))

    def create_topics(self):
        """All regions create the same name at about the same time, each with its own count of shards."""
        client = Python(self.cluster, self.region).client
        while self.running(0.5):
            name, count = f"topic-{int(time.monotonic()) // 3}", self.random.randint(1, 6)
            self.recorder.note("topic_asked", topic=name, count=count)
            with suppress(sennit.TopicError):
                client.create_topic(name, count)
                self.recorder.note("topic_created", topic=name, count=count)
            with suppress(sennit.TopicError):
                topic, (entry, _) = client.topic(name), self.entry()
                outcome = outcome_of(lambda: client.session().append(topic, entry))[0]
                self.recorder.note("topic_append", topic=name, name=entry, outcome=outcome)

    def roam(self):
        """Carries a bookmark, and no context, between adapters and regions."""
        adapters, client_state = self.adapters(REGIONS), ClientState()
        watched = sorted(self.random.sample(SHARDS, 4))
        while self.running(0.05):
            client_state.context = None
            follow_s = self.random.choice([None, 0.5])
            self.recorder.read(self.random.choice(adapters), client_state, self.name, watched, follow_s, travels=True)

    def tail(self):
        python, _, command_line = self.adapters([self.region])
        while self.running(0.3):
            reader, shards = f"{self.name}.{next(self.numbers)}", sorted(self.random.sample(SHARDS, 2))
            adapter = self.random.choice([python, command_line])
            self.recorder.note("read", reader=reader, adapter=adapter.name, region=self.region, shards=shards, from_end=True)
            if adapter is command_line:
                adapter.stream(["tail", "--shard", listed(shards)], lambda got: self.recorder.deliver(reader, got), 0.7)
                continue
            with suppress(sennit.ReadError, TimeoutError):
                with adapter.client.session().read(shards, start="end", follow=True) as entries:
                    self.recorder.note("opened", reader=reader)
                    for _ in range(20):
                        self.recorder.deliver(reader, map(from_python, entries.batch(2)))

    def write_ledger(self, opening):
        """One opening of a named writer. It fills the holes that the last one left, and ends at its first failure."""
        ledger, adapter = f"ledger-{self.region}", Python(self.cluster, self.region)
        shards_of = lambda number: Random(number).sample(SHARDS, 1 + number % 3)
        try:
            writer = adapter.client.writer(ledger)
            doubtful = range(max(1, writer.next_number - 4 * WRITER_WINDOW), writer.next_number + WRITER_WINDOW)
            told = {number: ask_writer(writer, number, shards_of(number)) for number in doubtful}
        except sennit.WriterError as error:
            print(f"  {self.name}: {error}", file=sys.stderr)
            # A name's first opening must be repeated if another region was out of reach.
            if "has yet to say that it has not used it" in str(error) and self.running(1):
                self.write_ledger(opening)
            return
        self.recorder.note("writer", ledger=ledger, opening=opening, told=list(told.items()), next=writer.next_number)
        print("ready", flush=True)
        holes = [number for number, committed in told.items() if committed is False]
        waiting, failed = deque(), False

        def finish_one():
            name, pending = waiting.popleft()
            outcome = outcome_of(pending.result)
            self.recorder.answer(name, outcome)
            return not outcome[1]

        for number in itertools.chain(holes, itertools.count(doubtful.stop)):
            if failed or not self.running(0.003):
                break
            name, data = self.entry()
            self.recorder.send(name, self.name, adapter, shards_of(number), data, writer=(ledger, opening, number))
            waiting.append((name, writer.submit(number, shards_of(number), data)))
            while waiting and (waiting[0][1].done() or len(waiting) >= WRITER_WINDOW):
                failed |= finish_one()
        while waiting:
            finish_one()


def main(folder, seed, process, region, roles):
    folder, parent = Path(folder), os.getppid()
    recorder = Recorder(folder / "record", process)
    # A shell's background job ignores Ctrl-C, and the commands that it starts must not inherit that.
    signal.signal(signal.SIGINT, signal.SIG_DFL)

    def play(index, role, *arguments):
        try:
            getattr(Role(folder, recorder, seed, f"{process}-{role}{index}", region), role)(*arguments)
        except Exception:
            recorder.note("surprise", what=f"{process} {role}: {traceback.format_exc()}")

    threads = [threading.Thread(target=play, args=(index, *role), daemon=True) for index, role in enumerate(roles)]
    for thread in threads:
        thread.start()
    # The load never outlives the audit that started it.
    while any(thread.is_alive() for thread in threads) and os.getppid() == parent:
        time.sleep(0.05)


if __name__ == "__main__":
    main(*json.loads(sys.argv[1]))
