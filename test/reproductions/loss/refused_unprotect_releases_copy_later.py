"""P33, P107, P4: an `unprotect` that was refused with exit code 3 does not release the copy later.

The link between the owner's site and the leader of `durability` stalls, and the site's core crashes during `unprotect`.
The command fails over, and exits with code 3 because a tag holds the version. The owner then deletes the tag. When the
link recovers, the first attempt must not be applied as well: a retained snapshot still has the file.

With --control the link does not stall.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

RETENTION_SECONDS = 5


def run_scenario() -> None:
    with start_federation(site_count=8, settings=f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"') as federation:
        def list_leaders() -> list[str]:
            time.sleep(12)  # The leaders are rebalanced after a start.
            return [group["leader"] for group in federation.run_json("core", "status", site="site01", role="admin")["groups"]]

        while (leaders := list_leaders())[0] == leaders[1]:  # An unprotect first commits a mark in `access`.
            federation.inject_fault("kill", f"{leaders[0]}-core")
            time.sleep(3)
            federation.inject_fault("start", f"{leaders[0]}-core")
        site, content = next(name for name in federation.sites if name not in leaders), os.urandom(100_000)
        federation.run_command("publish", federation.write_files("survey", {"a": content}), "--name", "survey", site=site)
        federation.run_command("protect", "survey:", site=site)
        federation.run_command("project", "create", "study", site=site)
        federation.run_command("project", "add", "study", "survey:a", site=site)
        federation.run_command("project", "tag", "study", "one", site=site)
        time.sleep(2)

        if not IS_CONTROL:
            federation.inject_fault("partition", site, "--from", leaders[1])
        with federation.start_command("unprotect", "survey:a", site=site) as release:
            time.sleep(1.5)
            federation.inject_fault("kill", f"{site}-core")
            refusal = release.communicate(timeout=90)[1]
        assert release.returncode == 3, f"unprotect exited with code {release.returncode}, expected 3: {refusal!r}"
        federation.run_command("project", "tag", "study", "one", "--delete", site=site)
        federation.inject_fault("heal")
        time.sleep(2)
        federation.inject_fault("start", f"{site}-core")

        time.sleep(RETENTION_SECONDS + 10)
        result = federation.run_command("cat", "survey:a", "--snapshot", 1, "--source", "durable", site=site, check=False)
        check_promise(
            result.stdout == content,
            f"the only unprotect exited with code 3 ({refusal!r}), but cat exited with code {result.returncode}: {result.stderr!r}",
        )


run_reproduction(run_scenario)
