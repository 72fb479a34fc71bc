"""P24, P157, P80: a file that becomes unreadable during a fetch fails alone.

One file of a snapshot was released with `unprotect`, and its retention period ends between the listing of a restore and its read of
the stripe. The stores are paused for a few seconds to fix that order; a long restore has the same interval without any fault. The
other files are retained, so the restore must deliver them, or fail as unavailable.

With --withdraw, the owner instead withdraws that file from a tag that a member is fetching.
With --control the file becomes unreadable before the fetch.
"""
import os
import sys
import time

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation, wait_until

RETENTION_SECONDS = 4
WITHDRAWS_FILE = "--withdraw" in sys.argv


def run_scenario() -> None:
    with start_federation(settings=f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"') as federation:
        files = {f"file{index:02d}": os.urandom(10_000) for index in range(20)}
        federation.run_command("publish", federation.write_files("survey", files), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        if WITHDRAWS_FILE:
            federation.run_command("project", "create", "study", site="site01")
            federation.run_command("project", "add", "study", "survey:", site="site01")
            federation.run_command("project", "tag", "study", "v1", site="site01")
            federation.run_command("grant", "study", "researcher@site02", site="site01")
            site, target = "site02", ("study:", "--tag", "v1")
        else:
            federation.run_command("unprotect", "survey:file00", site="site01")
            site, target = "site01", ("survey:", "--snapshot", "1")

        def make_file_unreadable() -> None:
            if WITHDRAWS_FILE:
                federation.run_command("project", "remove", "study", "survey/file00", "--tag", "v1", site="site01")
            else:
                stat = ("ls", "survey:file00", "--versions")
                wait_until(lambda: not any(row.get("delete_after") for row in federation.list_rows(*stat, site="site01")), 30, 0.1)

        if IS_CONTROL:
            make_file_unreadable()
        for name in federation.sites:
            federation.inject_fault("pause", f"{name}-store")
        output_directory = federation.create_output_directory()
        with federation.start_command("fetch", *target, output_directory, "--source", "durable", site=site) as fetch:
            time.sleep(1)
            if not IS_CONTROL:
                make_file_unreadable()
            for name in federation.sites:
                federation.inject_fault("resume", f"{name}-store")
            _, stderr = fetch.communicate(timeout=120)
        file_count = len(hash_tree(output_directory))
        check_promise(
            file_count >= len(files) - 1 or fetch.returncode == 4,
            f"fetch exited with code {fetch.returncode} and delivered {file_count} of the {len(files) - 1} other files: {stderr[-400:]!r}",
        )


run_reproduction(run_scenario)
