"""P107, P66: the automatic retry of a `publish` whose options have committed must not undo a later `publish --exclude`.

The replies to `publish --remove-exclude` pass through a proxy that delays them. The trigger is that the proxy resets its connections
once the file is indexed, and accepts none until `publish --exclude`, which does not use it, has exited with code 0. The control only
delays the replies. With --region the two commands are `publish --region valley` and `publish --region north`.
"""
import asyncio
import re
import shutil
import sys
import threading

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

REPLY_DELAY_SECONDS = 1.0
USES_REGION = "--region" in sys.argv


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
    def get_site_settings(number: int) -> str:
        return "disk_count = 4\nregions = " + ('["valley", "north"]' if number <= 4 else '["valley"]')

    with start_federation(get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"results.csv": b"public\n", "participants.csv": b"confidential\n"})
        publish = ("publish", root, "--name", "survey")
        first_options, second_options = ("--remove-exclude", "participants.csv"), ("--exclude", "participants.csv")
        if USES_REGION:
            first_options, second_options = ("--region", "valley"), ("--region", "north")
        else:
            federation.run_command(*publish, *second_options, site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site03", site="site01")

        profile = federation.work_directory / "delayed-profile"
        shutil.copytree(federation.sites["site01"]["user_profile"], profile)
        settings_path = profile / "profile.toml"
        settings = settings_path.read_text()
        host, port = re.findall(r"^proxy = .http://([^:]+):(\d+)", settings, re.MULTILINE)[0]
        proxy = DelayingProxy((host, int(port)))
        other_settings = re.sub(r"^(no_)?proxy = .*\n", "", settings, flags=re.MULTILINE)
        settings_path.write_text(f"proxy = 'http://127.0.0.1:{proxy.port}'\n{other_settings}")

        def is_indexed() -> bool:
            return federation.run_command("stat", "survey:participants.csv", site="site01", check=False).returncode == 0

        with federation.start_command("--profile", profile, *publish, *first_options) as first:
            try:
                if not wait_until(is_indexed, 60, 0.01):
                    raise RuntimeError("the first publish did not commit within 60 s")
                if not IS_CONTROL:
                    proxy.reset_connections()
                federation.run_command(*publish, *second_options, site="site01")
                check_promise(USES_REGION or not is_indexed(), "the file is indexed directly after publish --exclude")
                proxy.is_offline = False
                first.communicate(timeout=90)
            finally:
                first.kill()

        if USES_REGION:
            federation.run_command("protect", "survey:", site="site01")
            stripes = federation.list_rows("stripe", "list", site="site01", role="admin")
            regions = {stripe["region"] for stripe in stripes}
            sites = sorted({fragment["site"] for stripe in stripes for fragment in stripe["fragments"]})
            check_promise(regions == {"north"}, f"after publish --region north (site01 to site04), protect used {regions} and {sites}")
            return
        federation.run_command("project", "add", "study", "survey:", site="site01")
        result = federation.run_command("cat", "study:survey/participants.csv", site="site03", check=False)
        check_promise(
            result.returncode != 0,
            f"the first publish (exit code {first.returncode}) was applied again after publish --exclude, and a member read {result.stdout!r}",
        )


run_reproduction(run_scenario)
