"""P123, B24, B22: a file that the AWS CLI reports as downloaded is one version of its object.

An HTTP reverse proxy buffers a whole reply, and stays connected to the gateway. The project is updated, a second job
lists the object with the same S3 key, and the first job's connection to the proxy then breaks.
Trigger: the proxy sends the listing on its idle upstream connection. With --control, each client has its own.
"""
import http.client
import http.server
import os
import ssl
import subprocess
import threading
import urllib.parse

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OLD_SIZE, FORWARDED_SIZE, NEW_SIZE = 4_000_000, 2_000_000, 300_000
is_received, is_updated = threading.Event(), threading.Event()


def start_proxy(address: str, ca_file: str) -> int:
    """Return the port of a reverse proxy for the gateway at address."""
    def create_connection() -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(address, context=ssl.create_default_context(cafile=ca_file))

    pooled_connection = create_connection()

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def setup(self) -> None:
            super().setup()
            self.upstream = create_connection() if IS_CONTROL else pooled_connection

        def do_GET(self) -> None:
            self.upstream.request("GET", self.path, headers=dict(self.headers))
            reply = self.upstream.getresponse()
            body = reply.read()
            self.send_response_only(reply.status)
            for name, value in reply.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body[:FORWARDED_SIZE])
            if len(body) > FORWARDED_SIZE:
                is_received.set()
                is_updated.wait(120)
                self.close_connection = True

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        old_content, new_content = os.urandom(OLD_SIZE), os.urandom(NEW_SIZE)
        federation.run_command("publish", federation.write_files("survey", {"a": old_content}), "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        keys = federation.run_json("s3", "credentials", site="site01")
        port = start_proxy(urllib.parse.urlsplit(keys["endpoint"]).netloc, keys["ca_file"])
        command = ["aws", "--endpoint-url", f"http://127.0.0.1:{port}", "s3"]
        environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")} | {
            "AWS_ACCESS_KEY_ID": keys["access_key_id"], "AWS_SECRET_ACCESS_KEY": keys["secret_access_key"],
            "AWS_DEFAULT_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true", "no_proxy": "127.0.0.1",
        }
        output_directory = federation.create_output_directory()
        with subprocess.Popen([*command, "sync", "--no-progress", "s3://study/survey/", str(output_directory)], env=environment) as download:
            try:
                if not is_received.wait(90):
                    raise RuntimeError("the proxy did not receive the object within 90 s")
                federation.write_files("survey", {"a": new_content})
                federation.run_command("project", "update", "study", site="site01")
                subprocess.run([*command, "ls", "s3://study/survey/"], env=environment, timeout=120, check=True)
                is_updated.set()
                download.wait(timeout=120)
            finally:
                download.kill()
        if download.returncode == 0:
            content = (output_directory / "a").read_bytes()
            check_promise(content in (old_content, new_content), f"aws s3 sync exited with code 0, and its {len(content)} bytes are neither version")


run_reproduction(run_scenario)
