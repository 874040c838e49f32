"""What an append reports when its answers are lost. A proxy in front of a real node loses them."""

import threading
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

import pytest

from drivers import record, texts


class Forwarder(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward(self):
        proxy, body = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        is_append = self.path.startswith("/v1/append")
        fate = proxy.fates.pop(0) if is_append and proxy.fates else proxy.later_fate if is_append else "pass"
        if is_append:
            proxy.contexts.append(parse_qs(urlsplit(self.path).query).get("context", []))
        status, answer = 502, b"<html>Bad Gateway</html>"
        if fate == "refuse":
            status, answer = 403, b'{"error":"forbidden","message":"","outcome":"unknown","attempt":"refused","retryable":false}'
        elif fate != "block":
            node = HTTPConnection(proxy.node)
            node.request(self.command, self.path, body, dict(self.headers))
            response = node.getresponse()
            if fate != "garble":
                status, answer = response.status, response.read()
        if fate == "lose":
            self.close_connection = True
            return
        self.send_response(status)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    do_GET = do_POST = forward

    def log_message(self, *_):
        pass


@pytest.fixture
def proxy(cluster):
    """Each append meets the next of its `fates`, and once they are used up its `later_fate`."""
    with ThreadingHTTPServer(("127.0.0.1", 0), Forwarder) as proxy:
        proxy.node, proxy.url = cluster.addresses("east", "http")["east-1"], f"http://127.0.0.1:{proxy.server_port}"
        proxy.fates, proxy.later_fate, proxy.contexts = [], "pass", []
        threading.Thread(target=proxy.serve_forever).start()
        yield proxy
        proxy.shutdown()


@pytest.mark.parametrize("keys", [["ann"], ["ann", "bob"]])
def test_an_append_whose_answers_are_lost_lands_once(connect, proxy, topic, keys):
    client = connect([proxy.url], onlyGivenNodes=True)
    _, bookmark = client.read(topic)
    proxy.fates = ["lose", "garble", "block", "lose"]
    [stamp] = client.stamps(record(topic, "once", *keys, **({"tagKeys": True, "unlessChanged": bookmark} if keys[1:] else {})))
    assert proxy.fates == [] and [it["stamp"] for it in client.read(topic)[0]] == [stamp]


def test_a_refusal_counts_only_if_no_earlier_attempt_is_in_doubt(connect, proxy, topic):
    client = connect([proxy.url], onlyGivenNodes=True)
    proxy.fates = ["refuse", "lose", "refuse"]
    outcomes = [client.append(record(topic, text, "ann"))[0] for text in ["refused", "unknown"]]
    assert [(it["error"], it["outcome"]) for it in outcomes] == [("forbidden", "refused"), ("forbidden", "unknown")]
    assert texts(client.read(topic)[0]) == ["unknown"]


def test_an_append_that_is_never_answered_has_an_unknown_outcome(connect, proxy, topic):
    client = connect([proxy.url], onlyGivenNodes=True, timeoutMs=5000)
    proxy.later_fate = "lose"
    [outcome] = client.append(record(topic, "landed", "ann"))
    assert (outcome["error"], outcome["outcome"]) == ("unreachable", "unknown")
    assert texts(client.read(topic)[0]) == ["landed"]


def test_a_session_sends_one_context_that_covers_its_appends_and_reads(client, connect, proxy, topic):
    proxied = connect([proxy.url], onlyGivenNodes=True)
    expected = [[]]
    for _ in range(3):
        proxied.stamps(record(topic, "mine", "ann"))
        appended = proxied.ask("context")["context"]
        client.stamps(record(topic, "theirs", "bob"))
        proxied.read(topic)
        expected.append([proxied.ask("context")["context"]])
        assert expected[-1] != [appended]
    assert proxy.contexts == expected[:-1]
