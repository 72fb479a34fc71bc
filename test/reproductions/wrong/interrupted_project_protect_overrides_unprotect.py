"""P33, P34, G1: a `protect PROJECT:` that was interrupted does not cancel the release of a later `unprotect`.

A project's released file is protected again. The link from the owner's site to the leader of `durability` stalls during that
command, and then the machine with the client, the agent and the core crashes. `unprotect` exits with code 0 through another core.
When the link recovers, the abandoned protect must not cancel that release, nor apply its `--retain-until`.

With --control the link recovers before the `unprotect`, and the protect has no `--retain-until`.
"""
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
            federation.run_command("publish", federation.write_files(name, {"a": b"version 1"}), "--name", name, site=site)
            federation.run_command("protect", f"{name}:", site=site)
            federation.run_command("project", "create", project, site=site)
            federation.run_command("project", "add", project, f"{name}:", site=site)
            federation.run_command("unprotect", f"{name}:", site=site)
            time.sleep(3)

            start_index = get_group(leader)["applied_index"]
            retention = () if IS_CONTROL else ("--retain-until", "2100-01-01")
            with federation.start_command("protect", f"{project}:", *retention, site=site) as abandoned:
                wait_until(lambda: get_group(leader)["applied_index"] != start_index, 10, 0.005)
                federation.inject_fault("partition", site, "--from", leader, "--one-way")
                time.sleep(3)
                federation.inject_fault("kill", f"{site}-agent")
                abandoned.kill()
            federation.inject_fault("kill", f"{site}-core")
            if IS_CONTROL:
                federation.inject_fault("heal")
                time.sleep(2)
            release = federation.run_command("unprotect", f"{name}:", site=site, check=False)
            print(f"attempt {attempt_index + 1}: unprotect exited with code {release.returncode}")
            federation.inject_fault("heal")
            time.sleep(3)
            federation.inject_fault("start", site)

            pending_count = federation.run_json("status", site=leader, role="admin")["pending_deletions"]["file_count"]
            repeated = federation.run_command("unprotect", f"{name}:", site=site, check=False)
            check_promise(
                release.returncode != 0 or pending_count > 0 and repeated.returncode == 0,
                f"unprotect exited with code 0, but {pending_count} deletions were pending once the link had recovered, "
                f"and another unprotect exited with code {repeated.returncode}: {repeated.stderr!r}",
            )


run_reproduction(run_scenario)
