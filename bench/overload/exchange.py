"""Values and barriers that the machines of one benchmark share. Nothing is authenticated, so use a test network."""

from __future__ import annotations

import http.client
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

PORT = 7499
CONNECT_TIMEOUT_SECONDS = 120
values: dict[str, bytes] = {}
arrival_counts: Counter[str] = Counter()
condition = threading.Condition()


class Handler(BaseHTTPRequestHandler):
    def do_PUT(self) -> None:
        value = self.read_body()
        with condition:
            values[self.path] = value
            condition.notify_all()
        self.send_body(b"")

    def do_GET(self) -> None:
        with condition:
            condition.wait_for(lambda: self.path in values)
        self.send_body(values[self.path])

    def do_POST(self) -> None:
        machine_count = int(self.read_body())
        with condition:
            arrival_counts[self.path] += 1
            condition.notify_all()
            condition.wait_for(lambda: arrival_counts[self.path] >= machine_count)
        self.send_body(b"")

    def read_body(self) -> bytes:
        return self.rfile.read(int(self.headers["Content-Length"]))

    def send_body(self, body: bytes) -> None:
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class Server(ThreadingHTTPServer):
    request_queue_size = 1024


class Client:
    def __init__(self, host: str) -> None:
        self.host = host

    def put_value(self, key: str, value: bytes) -> None:
        self.send_request("PUT", key, value)

    def wait_for_value(self, key: str) -> bytes:
        return self.send_request("GET", key, None)

    def wait_at_barrier(self, name: str, machine_count: int) -> None:
        self.send_request("POST", name, str(machine_count).encode())

    def send_request(self, method: str, key: str, body: bytes | None) -> bytes:
        connection, deadline = http.client.HTTPConnection(self.host, PORT), time.time() + CONNECT_TIMEOUT_SECONDS
        while connection.sock is None:
            try:
                connection.connect()
            except OSError:  # The server may start later.
                if time.time() > deadline:
                    raise
                time.sleep(0.5)
        connection.request(method, f"/{key}", body)
        return connection.getresponse().read()


if __name__ == "__main__":
    Server(("0.0.0.0", PORT), Handler).serve_forever()
