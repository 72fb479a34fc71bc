"""P123, B24, B22: a file that the AWS CLI reports as downloaded is one version of its object.

A CONNECT proxy, which leaves no trace in a request, receives a whole reply, closes its connection to the gateway,
passes on a part of the reply, and closes the client's connection after the project is updated.
Trigger: a second job lists the object with the same S3 key before the CLI repeats its GET. --control omits that.
"""
import contextlib
import os
import socket
import subprocess
import threading
import urllib.parse

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OLD_SIZE, FORWARDED_SIZE, NEW_SIZE = 4_000_000, 2_000_000, 300_000
is_received, is_updated = threading.Event(), threading.Event()


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    size = 0
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            size += len(data)
            if size < FORWARDED_SIZE:
                destination.sendall(data)
            elif size > OLD_SIZE:
                source.settimeout(1)
    if size > OLD_SIZE:
        source.shutdown(socket.SHUT_RDWR)
        is_received.set()
        is_updated.wait(120)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_WR)


def run_proxy(listener: socket.socket, address: tuple[str, int]) -> None:
    while True:
        client, server = listener.accept()[0], socket.create_connection(address)
        with client.makefile("rb") as header:
            while header.readline().strip():
                pass
        client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        for ends in (client, server), (server, client):
            threading.Thread(target=forward_bytes, args=ends, daemon=True).start()


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        old_content, new_content = os.urandom(OLD_SIZE), os.urandom(NEW_SIZE)
        federation.run_command("publish", federation.write_files("survey", {"a": old_content}), "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        keys = federation.run_json("s3", "credentials", site="site01")
        host, port = urllib.parse.urlsplit(keys["endpoint"]).netloc.split(":")
        listener = socket.create_server((host, 0))
        threading.Thread(target=run_proxy, args=(listener, (host, int(port))), daemon=True).start()
        command = ["aws", "--endpoint-url", keys["endpoint"], "s3"]
        environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")} | {
            "AWS_ACCESS_KEY_ID": keys["access_key_id"], "AWS_SECRET_ACCESS_KEY": keys["secret_access_key"], "AWS_CA_BUNDLE": keys["ca_file"],
            "AWS_DEFAULT_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true", "no_proxy": "",
            "https_proxy": f"http://{host}:{listener.getsockname()[1]}",
        }
        output_directory = federation.create_output_directory()
        with subprocess.Popen([*command, "sync", "--no-progress", "s3://study/survey/", str(output_directory)], env=environment) as download:
            try:
                if not is_received.wait(90):
                    raise RuntimeError("the proxy did not receive the object within 90 s")
                federation.write_files("survey", {"a": new_content})
                federation.run_command("project", "update", "study", site="site01")
                if not IS_CONTROL:
                    subprocess.run([*command, "ls", "s3://study/survey/"], env=environment, timeout=120, check=True)
                is_updated.set()
                download.wait(timeout=120)
            finally:
                download.kill()
        if download.returncode == 0:
            content = (output_directory / "a").read_bytes()
            check_promise(content in (old_content, new_content), f"aws s3 sync exited with code 0, and its {len(content)} bytes are neither version")


run_reproduction(run_scenario)
