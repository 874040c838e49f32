"""A real node with TLS and tokens."""

import socket
import subprocess

import pytest
from conftest import BINARY, Cluster, running

import sennit


@pytest.fixture
def address():
    """A port that is bound stays ours. The node can still take it, since this socket never listens."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{holder.getsockname()[1]}"


def test_a_token_allows_what_it_grants_and_no_more(tmp_path, monkeypatch, address):
    subprocess.run([BINARY, "init", "--dir", tmp_path, "--lanes", "2", f"east={address}"], check=True)
    cluster, config = Cluster(tmp_path), tmp_path / "east-1/node.toml"
    token = cluster.run("token", "add", "billing", "--append", "0-9", "--read", "3")
    both, own = "seats,_snapshot.hall", "_snapshot.hall"
    replica = cluster.run("token", "add", "replica", "--append", both, "--read", both, "--trim", own)
    untrimming = cluster.run("token", "add", "untrimming", "--append", both, "--read", both)
    config.write_text(f'http_listen = "127.0.0.1:0"\nkafka_listen = "127.0.0.1:0"\n{config.read_text()}\n[tuning]\nreplicas = 1\nmin_replicas = 1\n')
    with running("node", "--config", config):
        cluster.run("admin", "found", "--token", (tmp_path / "admin.token").read_text().strip())
        session = cluster.connect(token=token, connect_timeout=60).session()
        session.append(3, "granted")
        with pytest.raises(sennit.Refused, match="token"):
            session.append([3, 10], "half granted")
        with pytest.raises(sennit.ReadError, match="token"):
            list(session.read(4))
        with pytest.raises(sennit.ConnectError, match="token"):
            cluster.connect(token="made up")
        monkeypatch.setenv("SENNIT_TOKEN", token)
        assert [entry.data for entry in cluster.connect().session().read(3)] == [b"granted"]
        with pytest.raises(sennit.ConnectError, match="speaks only TLS"):
            sennit.connect(f"sennit://{address}")
        by_url = sennit.connect(f"sennit://{address}?authority={tmp_path}/authority.pem")
        assert [entry.data for entry in by_url.session().read(3)] == [b"granted"]

        def save(token, trim=False):
            client = cluster.connect(token=token)
            seats = client.create_topic("seats", 1, retain="forever")
            client.session().state_machine("hall", seats, {}, lambda *_: None, trim=trim).save_snapshot()

        with pytest.raises(sennit.SnapshotError, match="_snapshot.NAME"):
            save(untrimming)
        save(replica)
        save(replica)
        with pytest.raises(sennit.SnapshotError, match="also trim its shards"):
            save(replica, trim=True)
        with pytest.raises(sennit.GroupError, match="_group.NAME"):
            session.join_group("billing", cluster.connect().topic("seats"))
