"""The load of drills.py, and its checks.

A drill deletes, loses or adds history on purpose, so no region's whole log can be the yardstick. Clients post entries to
*books*, each a topic's name or a shard's number. The drill reads the books, and notes which posts the promises owe it.
"""

import time
from collections import Counter, defaultdict, deque
from contextlib import suppress
from math import inf

import sennit
from adapters import Python, outcome_of
from safety import clients_meet_no_surprise
from timing import limit

LANES = 16


class Bookkeeping:
    """Roles for clients.py."""

    def post(self, books, rate, size):
        """Appends at a steady rate without waiting, except while the drill holds the load or has ended this process's part."""
        client = Python(self.cluster, self.region).client
        targets = {book: self.connect(book)[1].shards if isinstance(book, str) else [book] for book in books}
        session, waiting, due = client.session(), deque(), time.monotonic()
        print("ready", flush=True)
        while (running := self.running(0.005) and not (self.folder / f"stop-{self.recorder.process}").exists()) or waiting:
            due = max(due, time.monotonic() - 0.2)
            while running and due < time.monotonic() and len(waiting) < 1000 and not (self.folder / "hold").exists():
                due += 1 / rate
                book, name = self.random.choice(books), f"{self.name}.{next(self.numbers)}"
                shard = self.random.choice(targets[book])
                self.recorder.note("posting", name=name, book=book, shard=shard, region=self.region)
                waiting.append((name, session.submit(shard, f"{name} ".encode() + self.random.randbytes(size))))
            while waiting and waiting[0][1].done():
                name, pending = waiting.popleft()
                self.recorder.note("posted", name=name, outcome=outcome_of(pending.result)[0])

    def come_and_go(self, openings, names):
        """Opens one named writer after another. Each appends to every lane, a few times atomically, and is never used again."""
        client = Python(self.cluster, self.region).client
        while openings and self.running():
            ledger, opening = f"{self.name}-{self.random.randrange(names)}", next(self.numbers)
            with suppress(sennit.WriterError):
                writer = client.writer(ledger)
                first = writer.next_number
                self.recorder.note("job", ledger=ledger, opening=opening, first=first)
                shards = lambda lane: [lane, (lane + 1) % LANES] if (opening + lane) % 32 == 0 else [lane]
                pending = [writer.submit(first + lane, shards(lane), f"{ledger}/{opening}/{first + lane}") for lane in range(LANES)]
                outcomes = "".join(outcome_of(each.result)[0][0] for each in pending)
                self.recorder.note("job_done", ledger=ledger, opening=opening, outcomes=outcomes)
                openings -= 1


def read_a_book(recorder, client, where, book, owed_from=0.0, owed_until=inf, start="oldest", may_fail=False):
    """Notes what is left of a book. It must have every post that was sent and acknowledged between the two times."""
    names, error = [], None
    try:
        with client.session().read(client.topic(book) if isinstance(book, str) else book, start=start) as reader:
            while batch := reader.batch():
                names += [entry.data.partition(b" ")[0].decode() for entry in batch]
    except sennit.SennitError as failure:
        error = None if may_fail else repr(failure)
    recorder.note("book", where=where, book=book, names=names, error=error, owed_from=owed_from, owed_until=owed_until)


def posts(record):
    answers = {each["name"]: each for each in record.marks["posted"]}
    for post in record.marks["posting"]:
        answer = answers.get(post["name"], {"outcome": "unknown", "at": inf})
        yield post | {"outcome": answer["outcome"], "answered": answer["at"]}


def books_are_whole(record):
    """1, 6, 10, 17: A book has each post that it is owed, none twice and none that was refused, and a client's posts to a shard in order."""
    by_book = defaultdict(dict)
    for post in posts(record):
        by_book[post["book"]][post["name"]] = post
    for book in record.marks["book"]:
        made, had, who = by_book[book["book"]], set(book["names"]), f"{book['where']}, at {book['at']:.3f}, the book {book['book']}"
        owed = [name for name, post in made.items()
                if post["outcome"] == "acknowledged" and book["owed_from"] <= post["at"] and post["answered"] <= book["owed_until"]]
        lacked = [name for name in owed if name not in had]
        yield book["error"] and f"{who} cannot be read: {book['error']}"
        yield not owed and f"{who} was owed nothing, so the drill shows nothing"
        yield lacked and f"{who} lacks {len(lacked)} of {len(owed)} posts, such as {lacked[0]}"
        yield len(had) != len(book["names"]) and f"{who} has a post twice"
        newest = {}
        for name in book["names"]:
            post = made.get(name)
            if not post or post["outcome"] == "refused":
                yield f"{who} has {name}, which was refused or never sent"
                continue
            chain = name.rpartition(".")[0], post["shard"]
            yield newest.get(chain, 0) > post["at"] and f"{who} has {name} after a later post"
            newest[chain] = post["at"]


def answers_are_as_promised(record):
    """10, 12, 15: A topic's retention, a snapshot's contents and the like are what the drill's own requests made them."""
    for each in record.marks["asked"]:
        yield each["got"] != each["due"] and f"{each['what']} is {each['got']!r}, not {each['due']!r}"


def writers_number_truly(record):
    """6, 7: Each number of a named writer is in the log as its outcome says and at most once, and `next_number` was true."""
    for log in record.marks["jobs_log"]:
        numbers = defaultdict(list)
        for entry in log["entries"]:
            ledger, opening, number = entry.split("/")
            numbers[ledger, int(opening)].append(int(number))
        outcomes = {(each["ledger"], each["opening"]): each["outcomes"] for each in record.marks["job_done"]}
        highest = Counter()
        for job in record.marks["job"]:
            ledger, key = job["ledger"], (job["ledger"], job["opening"])
            yield job["first"] != highest[ledger] + 1 and f"{job} should have begun after {highest[ledger]}"
            for number, outcome in enumerate(outcomes.get(key, "u" * LANES), job["first"]):
                copies = numbers[key].count(number)
                yield not (outcome == "a") <= copies <= (outcome != "r") and f"number {number} of {job} was told {outcome}, and has {copies} copies"
            highest[ledger] = max([highest[ledger], *numbers[key]])


@limit(0.4)
def calm_regions_do_not_stall(record):
    """1: While nothing fails, no append waits for as long as the default `failure_timeout`, however many writers there have been."""
    for calm in record.marks["calm"]:
        for post in posts(record):
            if calm["began"] < post["at"] < calm["at"]:
                yield (post["answered"] - post["at"] if post["outcome"] == "acknowledged" else inf), post["at"], f"the post {post['name']}"


CHECKS = [books_are_whole, answers_are_as_promised, writers_number_truly, calm_regions_do_not_stall, clients_meet_no_surprise]
