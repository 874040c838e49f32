"""What SECURITY.md says of strangers and tokens, tried on a quiet cluster with TLS."""

import json
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request

import interface
import sennit
from interface import expect, lines


def https(cluster, token, path, body=None, method=None):
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    request = urllib.request.Request(f"https://{cluster.status()['nodes'][0]['http']}{path}", body, headers, method=method)
    trust = ssl.create_default_context(cafile=cluster.folder / "authority.pem")
    try:
        response = urllib.request.urlopen(request, timeout=60, context=trust)
    except urllib.error.HTTPError as error:
        response = error
    return response.status, response.read()


def new_token(cluster, name, *grants):
    token = expect(cluster, 0, "token", "add", name, *grants).decode().strip()
    # The document gives every node a second to notice.
    time.sleep(1.5)
    return token


def a_stranger_gets_nothing(cluster):
    for token in None, "t1.guess", cluster.token[:-2] + "xx":
        assert [https(cluster, token, path)[0] for path in ("/healthz", "/readyz", "/openapi.json")] == [200] * 3
        for path, body in ("/metrics", None), ("/v1/read?shards=1", None), ("/v1/append?shards=1", b"stranger"):
            assert https(cluster, token, path, body)[0] == 401, path
        assert not expect(cluster, (1, 2), "--token", token or "", "--timeout", "2s", "append", "--shard", 1, "stranger")
    assert not lines(cluster, "read", "--shard", 1)


def only_tls_1_3_is_spoken(cluster):
    node, old = cluster.status()["nodes"][0], ssl.create_default_context(cafile=cluster.folder / "authority.pem")
    old.maximum_version = ssl.TLSVersion.TLSv1_2
    for host, port in (node[field].split(":") for field in ("address", "http")):
        with socket.create_connection((host, port), 10) as plain:
            plain.sendall(b"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
            assert b"HTTP" not in plain.recv(100)
        try:
            old.wrap_socket(socket.create_connection((host, port), 10), server_hostname=host).close()
        except ssl.SSLError as error:
            assert not isinstance(error, ssl.SSLCertVerificationError), error
        else:
            raise AssertionError(f"port {port} spoke TLS 1.2")


def a_token_gets_only_its_grants(cluster):
    narrow = new_token(cluster, "narrow", "--append", "2,3", "--read", "2")
    expect(cluster, 0, "--token", narrow, "append", "--shard", "2,3", "granted")
    expect(cluster, 0, "append", "--shard", 18, "secret")
    for command in ("append", "--shard", "2,4", "x"), ("read", "--shard", "2,18"), ("admin", "drain", "east-1"):
        assert not expect(cluster, 1, "--token", narrow, *command)
    status, body = https(cluster, narrow, "/v1/append?shards=4", b"x")
    assert (status, json.loads(body)["outcome"], https(cluster, narrow, "/v1/read?shards=18")[0]) == (403, "refused", 403)
    assert [each["data"] for each in lines(cluster, "--token", narrow, "read", "--shard", 2)] == ["granted"]
    assert https(cluster, narrow, "/metrics")[0] == 200 and not lines(cluster, "read", "--shard", 4)


def tokens_share_no_key_or_writer(cluster):
    tokens = [cluster.token, new_token(cluster, "other", "--append", "all")]
    clients = [sennit.connect(cluster.file, token=token) for token in tokens]
    assert len({str(client.session().append(5, "paid", idempotency_key="undated:order-17")) for client in clients * 2}) == 2
    for writer in [client.writer("ledger") for client in clients]:
        writer.submit(1, [6], "mine").result()
    assert len(lines(cluster, "read", "--shard", "5,6")) == 4


def a_revoked_token_is_put_out(cluster):
    token = new_token(cluster, "doomed", "--read", "all", "--append", "all")
    expect(cluster, 0, "--token", token, "append", "--shard", 7, "before")
    command = cluster.command("--token", token, "read", "--shard", 7, "--follow")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as follower:
        try:
            assert b"before" in follower.stdout.readline()
            expect(cluster, 0, "token", "revoke", "doomed")
            time.sleep(1.5)
            expect(cluster, 0, "append", "--shard", 7, "after")
            assert (follower.wait(60), follower.stdout.read()) == (1, b"")
        finally:
            follower.kill()
    assert https(cluster, token, "/v1/append?shards=7", b"late")[0] == 401


PROBES = [
    a_stranger_gets_nothing, only_tls_1_3_is_spoken, a_token_gets_only_its_grants, tokens_share_no_key_or_writer,
    a_revoked_token_is_put_out,
]


def check(folder):
    return interface.check(folder, PROBES, ["--tls", "--regions", "east"])
