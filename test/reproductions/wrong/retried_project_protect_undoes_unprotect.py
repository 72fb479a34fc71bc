"""P107, P33, P34: the automatic retry of a finished `protect PROJECT:` must not cancel the release of a later `unprotect`.

The replies to the protect pass through a proxy that delays them. The proxy resets its connections once the file is saved, and accepts
none until `unprotect`, which does not use it, has exited with code 0. With --control the protect names the collection.
"""
import asyncio
import re
import shutil
import threading

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

REPLY_DELAY_SECONDS = 1.0


class DelayingProxy:
    """Forwards TCP connections to upstream_address, and delays the replies by REPLY_DELAY_SECONDS."""

    def __init__(self, upstream_address: tuple[str, int]) -> None:
        self.upstream_address = upstream_address
        self.is_offline = False
        self.writers: list[asyncio.StreamWriter] = []
        self.loop = asyncio.new_event_loop()
        self.loop.set_exception_handler(lambda *_: None)
        server = self.loop.run_until_complete(asyncio.start_server(self.handle_connection, "127.0.0.1", 0))
        self.port = server.sockets[0].getsockname()[1]
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_seconds: float) -> None:
        def write_data(data: bytes) -> None:
            if not writer.is_closing():
                writer.write(data)

        while data := await reader.read(65536):
            self.loop.call_later(delay_seconds, write_data, data)
        self.loop.call_later(delay_seconds, writer.close)

    async def handle_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self.is_offline:
            writer.transport.abort()
            return
        self.writers.append(writer)
        upstream_reader, upstream_writer = await asyncio.open_connection(*self.upstream_address)
        self.writers.append(upstream_writer)
        await asyncio.gather(self.copy_stream(reader, upstream_writer, 0), self.copy_stream(upstream_reader, writer, REPLY_DELAY_SECONDS))

    def reset_connections(self) -> None:
        def abort_writers() -> None:
            for writer in self.writers:
                writer.transport.abort()

        self.is_offline = True
        self.loop.call_soon_threadsafe(abort_writers)


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {"participants.csv": b"confidential\n"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")

        profile = federation.work_directory / "delayed-profile"
        shutil.copytree(federation.sites["site01"]["user_profile"], profile)
        settings_path = profile / "profile.toml"
        settings = settings_path.read_text()
        host, port = re.findall(r"^proxy = .http://([^:]+):(\d+)", settings, re.MULTILINE)[0]
        proxy = DelayingProxy((host, int(port)))
        other_settings = re.sub(r"^(no_)?proxy = .*\n", "", settings, flags=re.MULTILINE)
        settings_path.write_text(f"proxy = 'http://127.0.0.1:{proxy.port}'\n{other_settings}")

        def has_field(name: str) -> bool:
            return bool(federation.run_json("stat", "survey:participants.csv", site="site01").get(name))

        with federation.start_command("--profile", profile, "protect", "survey:" if IS_CONTROL else "study:") as protect:
            try:
                if not wait_until(lambda: has_field("durable"), 60, 0.01):
                    raise RuntimeError("protect did not commit within 60 s")
                proxy.reset_connections()
                federation.run_command("unprotect", "survey:", site="site01")
                check_promise(has_field("delete_after"), "the copy is not released directly after unprotect")
                proxy.is_offline = False
                protect.communicate(timeout=90)
            finally:
                protect.kill()
        check_promise(has_field("delete_after"), f"the retry of protect (exit code {protect.returncode}) cancelled the later release")


run_reproduction(run_scenario)
