"""Measures the rate from which report.py derives the limit."""

from __future__ import annotations

import socket
import time

from environment import HOSTS, MACHINE_INDEX, MACHINES_PER_SITE, SITE_COUNT, run_concurrently, wait_for_all_machines, write_record

PORT = 7500
CONNECTIONS_PER_PEER = 4
WARM_UP_SECONDS = 4
MEASURED_SECONDS = 8


def measure_plain_tcp() -> None:
    """Record the payload rate that this machine receives while each machine sends to one at every other site."""
    listener, sizes = socket.create_server(("0.0.0.0", PORT), backlog=256), []
    listener.settimeout(30)
    wait_for_all_machines("plain-tcp")
    start = time.time() + WARM_UP_SECONDS
    end = start + MEASURED_SECONDS

    def receive_bytes(_: int) -> None:
        with listener.accept()[0] as connection:
            while (data := connection.recv(1 << 18)) and time.time() < end:
                sizes.append(len(data) if time.time() > start else 0)

    def send_bytes(number: int) -> None:
        host = HOSTS[(MACHINE_INDEX + (1 + number % (SITE_COUNT - 1)) * MACHINES_PER_SITE) % len(HOSTS)]
        with socket.create_connection((host, PORT), 30) as connection:
            try:
                while time.time() < end:
                    connection.sendall(bytes(1 << 16))
            except ConnectionError:
                pass  # The receiver closes at the end of the measurement.

    connection_count = CONNECTIONS_PER_PEER * (SITE_COUNT - 1)
    run_concurrently(lambda number: (receive_bytes, send_bytes)[number % 2](number // 2), range(2 * connection_count))
    write_record(operation="plain-tcp", start=start, bytes_per_second=sum(sizes) / MEASURED_SECONDS)
