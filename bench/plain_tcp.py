"""Moves bytes over plain TCP connections, as the reference of busy_links.sh.

plain_tcp.py receive                 serves until it is terminated
plain_tcp.py send BYTE_COUNT HOST... sends the bytes in equal parts to the hosts, and waits until all have arrived
"""

import asyncio
import sys

PORT = 8500
CONNECTIONS_PER_HOST = 5
CHUNK = bytes(256 << 10)


async def receive_bytes(reader, writer):
    byte_count = 0
    while data := await reader.read(len(CHUNK)):
        byte_count += len(data)
    writer.write(str(byte_count).encode())
    writer.close()


async def send_bytes(host, byte_count):
    reader, writer = await asyncio.open_connection(host, PORT)
    for offset in range(0, byte_count, len(CHUNK)):
        writer.write(CHUNK[: byte_count - offset])
        await writer.drain()
    writer.write_eof()
    received_count = int(await reader.read())
    if received_count != byte_count:
        sys.exit(f"{host} received {received_count} bytes, expected {byte_count}")


async def run_command(command, byte_count=0, *hosts):
    if command == "receive":
        await (await asyncio.start_server(receive_bytes, "0.0.0.0", PORT, limit=len(CHUNK))).serve_forever()
    hosts *= CONNECTIONS_PER_HOST
    await asyncio.gather(*(send_bytes(host, int(byte_count) // len(hosts)) for host in hosts))


asyncio.run(run_command(*sys.argv[1:]))
