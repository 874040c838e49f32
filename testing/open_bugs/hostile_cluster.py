"""A private `sennit dev` with TLS and tokens, calls to its HTTP port, and enough of the native protocol for a hostile client."""
import contextlib, http.client, json, socket, ssl, struct
import threading, time, tomllib

from dev_rig import DevCluster


class Dev(DevCluster):
    command_timeout_s = 120

    def __init__(self, *args, regions="east", nodes=3):
        super().__init__("--tls", *args, regions=regions, nodes=nodes, port=0, ready_s=60)
        self.conf = tomllib.loads(self.file.read_text())
        self.id, self.lanes = int(self.conf["id"], 16), self.conf["lanes"]
        self.tls = ssl.create_default_context(cafile=self.dir / "authority.pem")

    def add_token(self, name, *grants):
        token = self.must("token", "add", name, *grants).strip()
        time.sleep(1.5)
        return token

    def connection(self, node, timeout=20):
        host, port = self.nodes[node]["http"].rsplit(":", 1)
        return http.client.HTTPSConnection(host, int(port), context=self.tls, timeout=timeout)

    def http(self, node, method, path, body=None, token=None, headers=None, timeout=20):
        """Returns the status and the body. The status is 0 if there was no answer."""
        connection = self.connection(node, timeout)
        try:
            connection.request(method, path, body, {"Authorization": "Bearer " + (token or self.token), **(headers or {})})
            response = connection.getresponse()
            data = response.read()
        except Exception as error:
            return 0, repr(error)
        finally:
            connection.close()
        try:
            return response.status, json.loads(data)
        except ValueError:
            return response.status, data

    def log(self, node):
        return open(f"{self.dir}/{node}/node.log", errors="replace").read()


# The encoding of crates/wire.

VERSION, PONG = 9, 1


def v(*numbers):
    out = bytearray()
    for number in numbers:
        while number >= 128:
            out.append(number & 127 | 128)
            number >>= 7
        out.append(number)
    return bytes(out)


def sized(data): return v(len(data)) + data
def vec(items): items = list(items); return v(len(items)) + b"".join(items)


TABLE = []
for value in range(256):
    for _ in range(8):
        value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    TABLE.append(value)


def crc(data):
    value = 0xFFFFFFFF
    for byte in data:
        value = TABLE[(value ^ byte) & 255] ^ value >> 8
    return value ^ 0xFFFFFFFF


def frame(message): return struct.pack("<II", len(message), crc(message)) + message


class Native:
    """A client's connection to one node."""

    def __init__(self, dev, node, token, timeout=30):
        host, port = dev.nodes[node]["address"].rsplit(":", 1)
        self.socket = dev.tls.wrap_socket(socket.create_connection((host, int(port)), timeout), server_hostname=node)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file, conf = self.socket.makefile("rb"), dev.conf
        layout = v(conf["shards"], conf["lanes"], conf["max_entry_bytes"], conf.get("stagger", 0), 0)
        self.send(v(VERSION, VERSION, dev.id) + layout + v(dev.nodes[node]["id"], 0, 1) + sized(token.encode()))
        assert (greeting := self.receive())[0] == 0, greeting
        self.expect(PONG)

    def send(self, message):
        self.socket.sendall(frame(message))

    def receive(self):
        while True:
            prefix = self.file.read(8)
            if len(prefix) < 8:
                raise ConnectionError("the node closed the connection")
            length = struct.unpack("<I", prefix[:4])[0]
            message = self.file.read(length & 0xFFFFFF if length >> 31 else length)
            if not length >> 31:  # The others are signals about the connection.
                return message

    def expect(self, *kinds):
        while (message := self.receive())[0] not in kinds:
            pass
        return message

    def close(self):
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.file.close()
        self.socket.close()


class Appender(threading.Thread):
    """Another token's appends over HTTP, one at a time, to each of these shards in turn."""

    def __init__(self, dev, node, token, shards):
        super().__init__(daemon=True)
        self.dev, self.node, self.token, self.shards, self.results, self.is_done = dev, node, token, shards, [], False
        self.start()

    def run(self):
        while not self.is_done:
            began, shard = time.time(), self.shards[len(self.results) % len(self.shards)]
            status, body = self.dev.http(self.node, "POST", f"/v1/append?shards={shard}", "x", self.token)
            self.results.append((status, time.time() - began, body))
            time.sleep(0.02)

    def stop(self):
        """Returns how many there were, how many failed, and the longest time."""
        self.is_done = True
        self.join()
        return len(self.results), sum(it[0] != 200 for it in self.results), max(it[1] for it in self.results)
