"""Stands between Kafka's clients and brokers, to alter or lose what Produce and Metadata carry."""

import socket
import struct
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress

from wire import METADATA, PRODUCE

# Returns the frame to pass on, or None to close the connection.
Edit = Callable[[bytes], bytes | None]


def relay(source: socket.socket, sink: socket.socket, edit: Edit) -> None:
    with suppress(OSError), source.makefile("rb") as frames:
        while (length := frames.read(4)) and (frame := edit(frames.read(int.from_bytes(length)))):
            sink.sendall(struct.pack(">i", len(frame)) + frame)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


@contextmanager
def proxied(
    brokers: Iterable[str], edit_request: Edit = bytes, edit_answer: Edit = bytes, edit_metadata: Edit = bytes
) -> Iterator[str]:
    """Yields a bootstrap address. Metadata names a proxy in place of each broker."""

    def serve(client: socket.socket, port: int) -> None:
        keys: dict[bytes, int] = {}

        def on_request(frame: bytes) -> bytes | None:
            key = keys[frame[4:8]] = int.from_bytes(frame[:2])
            return edit_request(frame) if key == PRODUCE else frame

        def on_answer(frame: bytes) -> bytes | None:
            key = keys.pop(frame[:4])
            if key == METADATA:
                for real, listener in listeners.items():
                    frame = frame.replace(*(b"127.0.0.1" + it.to_bytes(4) for it in [real, listener.getsockname()[1]]))
                return edit_metadata(frame)
            return edit_answer(frame) if key == PRODUCE else frame

        with client, socket.create_connection(("127.0.0.1", port)) as broker:
            threading.Thread(target=relay, args=(client, broker, on_request), daemon=True).start()
            relay(broker, client, on_answer)

    def accept(port: int) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=serve, args=(listeners[port].accept()[0], port), daemon=True).start()

    with ExitStack() as stack:
        ports = [int(address.split(":")[1]) for address in brokers]
        listeners = {port: stack.enter_context(socket.create_server(("127.0.0.1", port + 1000))) for port in ports}
        for port, listener in listeners.items():
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=accept, args=(port,), daemon=True).start()
        yield f"127.0.0.1:{listeners[ports[0]].getsockname()[1]}"
