"""Every mistake gets an error that says what is wrong, and changes nothing."""

import itertools

import pytest

import sennit

MISTAKES = [
    ("session.append(shard, 17)", TypeError, "data must be bytes or str, not int"),
    ("session.append(shard, None)", TypeError, "not NoneType"),
    ("session.append('3', 'data')", TypeError, "shards must be an int, a Topic or an iterable of them, not str"),
    ("session.append(b'swapped', 'data')", TypeError, "not bytes"),
    ("session.append(3.0, 'data')", TypeError, "not float"),
    ("session.append(-1, 'data')", ValueError, "there is no shard -1"),
    ("session.append([shard, 2**70], 'data')", ValueError, "there is no shard"),
    ("session.append([shard, 400], 'data')", sennit.Refused, "there is no shard 400"),
    ("session.append([], 'data')", sennit.Refused, "1 to 16 shards"),
    ("session.append([shard, shard], 'data')", sennit.Refused, "each once"),
    ("session.append(itertools.repeat(shard), 'data')", sennit.Refused, "1 to 16 shards"),
    ("session.append(shard, bytes(2**20 + 1))", sennit.Refused, "over the limit"),
    ("session.append(shard, 'data', idempotency_key='order-17')", ValueError, "new_key"),
    ("session.append(shard, 'data', idempotency_key='')", ValueError, "empty"),
    ("session.append(shard, 'data', idempotency_key=cluster.connect().new_key()[:20])", ValueError, "damaged"),
    ("session.append(shard, 'data', idempotency_key=cluster.connect(region='far').new_key())", sennit.OutcomeUnknown, "region"),
    ("cluster.connect().writer('careless').append(0, shard, 'data')", sennit.Refused, "rise from 1"),
    ("cluster.connect().writer('careless').append(-1, shard, 'data')", ValueError, "rise from 1"),
    ("session.read([])", sennit.ReadError, "at least one shard"),
    ("session.read(400)", sennit.ReadError, "there is no shard 400"),
    ("session.read(shard, start='newest')", ValueError, "'oldest', 'remains', 'end', an undamaged bookmark"),
    ("session.read(shard, start=session.context)", ValueError, "bookmark"),
    ("session.read(shard, start=session.read(0).bookmark)", sennit.ReadError, "other shards"),
    ("session.read(shard).batch(timeout=float('nan'))", ValueError, "timeout"),
    ("session.follow(session.context[:-2])", ValueError, "not a context"),
    ("sennit.Stamp('yesterday')", ValueError, "a stamp looks like"),
    ("sennit.connect('no/such.toml')", sennit.ConnectError, "cannot read no/such.toml"),
    ("cluster.connect(region='mars')", sennit.ConnectError, "the regions are east, far"),
    ("cluster.connect(timeout=-1)", ValueError, "timeout"),
]


@pytest.mark.parametrize("call, error, message", MISTAKES, ids=[call for call, *_ in MISTAKES])
def test_a_mistake_is_explained_and_appends_nothing(cluster, session, shard, call, error, message):
    with pytest.raises(error, match=message):
        eval(call, dict(cluster=cluster, session=session, shard=shard, sennit=sennit, itertools=itertools))
    assert list(session.read(shard)) == []
