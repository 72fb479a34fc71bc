"""Expected: no node panics, a full disk only refuses writes, and a lost stat cache costs only a hashing pass. Here an agent that
is started while its state directories are full logs "discarding an unusable stat cache", and then panics with "integer divide by
zero" or "assignment to entry in nil map". Until a supervisor restarts it, its originals cannot be fetched and its schedules do not run.

Kind: other (crash)

Trigger: the disk of the agent's state directories fills, so that a compaction of the stat cache fails, and the agent is restarted,
as by a reboot. With --control, space is freed before the start. Needs root, for tmpfs mounts.

Cause: openDatabase (internal/server/agent/statcache/cache.go) continues after pebble.Open has failed to write its OPTIONS file.
Open has registered the database with its compaction scheduler by then, and its error path closes the file cache without
unregistering it (inferred), so the scheduler starts the pending compaction on the closed cache. Fix to try: pass an own
CompactionScheduler and unregister it after a failed Open, or let manifestFS absorb the errors of the OPTIONS file too.
"""
import contextlib
import re

from _runbooks import MIB, enter_mount_namespace, move_to_tmpfs, require, set_free_bytes
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE = "site01"
FILE_COUNT = 5000


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        disks = [federation.get_site_directory(SITE) / name / "agent" for name in ("metadata1", "metadata2")]
        with move_to_tmpfs(federation, disks, 32 * MIB):
            root = federation.write_files("survey", {f"file{index:05d}": b"%d" % index for index in range(FILE_COUNT)})
            federation.run_command("publish", root, "--name", "survey", site=SITE)

            def has_cache_tables() -> bool:
                return any(path.stat().st_size > 100_000 for disk in disks for path in disk.glob("cache-v*/*.sst"))

            require(wait_until(has_cache_tables, 60), "the agent did not flush its stat cache")
            federation.run_command("publish", root, "--name", "survey", site=SITE)
            for disk in disks:
                set_free_bytes(disk, 64 << 10)
            for round_index in range(20):
                federation.write_files("survey", {"file00000": b"round %d" % round_index})
                federation.run_command("publish", root, "--name", "survey", site=SITE)
                if wait_until(lambda: "no space left" in federation.read_log(f"{SITE}-agent"), 2):
                    break
            federation.inject_fault("kill", f"{SITE}-agent")
            for disk in disks:
                set_free_bytes(disk, 32 * MIB if IS_CONTROL else 0)
            with contextlib.suppress(RuntimeError):
                federation.inject_fault("start", f"{SITE}-agent")

            def find_panic() -> re.Match[str] | None:
                return re.search(r"^panic: .*", federation.read_log(f"{SITE}-agent"), re.MULTILINE)

            wait_until(find_panic, 10)
            panic = find_panic()
            check_promise(not panic, f"the agent ended with {panic and panic[0]!r}")


enter_mount_namespace()
run_reproduction(run_scenario)
