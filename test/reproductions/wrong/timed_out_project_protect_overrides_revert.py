"""P30, B23, G1: a `protect PROJECT:` that timed out does not replace the version that a later one has saved.

The link from the owner's site to the leader of `durability` stalls during `protect PROJECT:`, which gives up with exit code 4. The
file returns to the project's saved version and mtime, and `project update` and `protect PROJECT:` exit with code 0 through another core. When the link recovers,
`--snapshot 0` must still restore the later version.

With --control the link recovers before the edit.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

MAX_ATTEMPT_COUNT = 1 if IS_CONTROL else 3


def run_scenario() -> None:
    with start_federation(settings="round_trip_ms = 150") as federation:
        site_order = [site["name"] for site in federation.run_json("status", site="site01", role="admin")["sites"]]

        def get_group(site: str) -> dict[str, object]:
            return dict(federation.run_json("core", "status", site=site, role="admin")["groups"][1])

        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The stall must begin between the protect's two log entries.
            time.sleep(12)  # The leaders are rebalanced after a start.
            leader = str(get_group("site01")["leader"])
            site = site_order[(site_order.index(leader) + 1) % len(site_order)]
            name, project = f"survey{attempt_index}", f"study{attempt_index}"
            root = federation.write_files(name, {"a": b"version 2"})
            os.utime(root / "a", (1e9, 1e9))
            federation.run_command("publish", root, "--name", name, site=site)
            federation.run_command("project", "create", project, site=site)
            federation.run_command("project", "add", project, f"{name}:", site=site)
            federation.run_command("protect", f"{project}:", site=site)
            federation.write_files(name, {"a": b"version 1"})
            federation.run_command("protect", f"{name}:", site=site)
            federation.run_command("project", "update", project, site=site)
            time.sleep(3)

            start_index = get_group(leader)["applied_index"]
            with federation.start_command("protect", f"{project}:", "--timeout", "3s", site=site) as abandoned:
                wait_until(lambda: get_group(leader)["applied_index"] != start_index, 10, 0.005)
                federation.inject_fault("partition", site, "--from", leader, "--one-way")
                abandoned.communicate(timeout=60)
            print(f"attempt {attempt_index + 1}: the first protect exited with code {abandoned.returncode}")
            federation.inject_fault("kill", f"{site}-core")
            if IS_CONTROL:
                federation.inject_fault("heal")
                time.sleep(2)
            federation.write_files(name, {"a": b"version 2"})
            os.utime(root / "a", (1e9, 1e9))
            federation.run_command("project", "update", project, site=site)
            federation.run_command("protect", f"{project}:", site=site)
            earlier = federation.run_command("cat", f"{name}:a", "--snapshot", 0, site=site)
            federation.inject_fault("heal")
            time.sleep(3)
            federation.inject_fault("start", f"{site}-core")

            result = federation.run_command("cat", f"{name}:a", "--snapshot", 0, site=site)
            check_promise(
                result.stdout == b"version 2",
                f"--snapshot 0 returned {earlier.stdout!r} after the last protect, and {result.stdout!r} once the link had recovered",
            )


run_reproduction(run_scenario)
