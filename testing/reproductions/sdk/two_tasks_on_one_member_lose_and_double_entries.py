"""Two tasks that call `process` on one Python member store one entry's result twice and another's never.

A worker has a slow handler, so it starts a second `member.process(bill)` on the same member, a moment after the first. The package
means to refuse that ("another thread or task is waiting on this object"), but holds its lock only while it reads or commits, and not
while the handler runs. Each task's commit then covers whatever entry the other was given last. With `threads` it is the blocking
client and two threads. No call fails until the backlog is empty, and the damage is stored by then.
With `control` each task joins as a member of its own.

Promise: 14, "each entry counts in exactly one result"; `process`, "Only one of its outputs is stored". No page forbids sharing a member.
Cause: `begin_work` and `finish_work` lock the member separately (python/src/group.rs:102 and 112), and `finish_work` does not check
that the member's uncommitted entries are still those that this handler had. Rust's `&mut self` rules it out.
"""
import asyncio
import collections
import itertools
import sys
import time

import sennit
import sennit.aio
from dev_rig import DevCluster
from script import CONTROL, background, judge, say

ORDERS = 12
errors = []


async def with_tasks(cluster):
    client = await sennit.aio.connect(cluster.file, region="east")
    orders, invoices = await client.topic("orders"), await client.topic("invoices")
    first = await client.session().join_group("billing", orders, follow=False)
    second = await client.session().join_group("billing", orders, follow=False) if CONTROL else first

    async def bill(order):
        await asyncio.sleep(0.4)
        return sennit.Output(invoices, order.data)

    async def work(member, delay):
        await asyncio.sleep(delay)
        await member.process(bill)

    errors.extend(filter(None, await asyncio.gather(work(first, 0), work(second, 0.2), return_exceptions=True)))


def with_threads(cluster):
    client = cluster.connect()
    orders, invoices = client.topic("orders"), client.topic("invoices")
    first = client.session().join_group("billing", orders, follow=False)
    second = client.session().join_group("billing", orders, follow=False) if CONTROL else first

    def bill(order):
        time.sleep(0.4)
        return sennit.Output(invoices, order.data)

    def work(member, delay):
        time.sleep(delay)
        try:
            member.process(bill)
        except Exception as error:
            errors.append(error)

    for thread in [background(work, first, 0), background(work, second, 0.2)]:
        thread.join()


def case():
    with DevCluster(lanes=3) as cluster:
        client = cluster.connect()
        orders, invoices, session = client.create_topic("orders", 4), client.create_topic("invoices", 1), client.session()
        for number in range(ORDERS):
            session.append(orders, str(number))
        with_threads(cluster) if "threads" in sys.argv[1:] else asyncio.run(with_tasks(cluster))
        assert client.describe_group("billing").lag_entries == 0, errors
        billed = collections.Counter(int(entry.data) for entry in session.read(invoices))
        never = list(itertools.filterfalse(billed.get, range(ORDERS)))
        twice = [number for number, count in billed.items() if count > 1]
        say(f"the group has no lag; never billed: {never}; billed twice: {twice}; errors: {errors}")
        return bool(never or twice)


judge(case, seconds=120)
