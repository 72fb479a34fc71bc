"""P27, P30: among concurrent protects of a project, an older version never supersedes a newer one.

The agent's own core is paused, so `protect PROJECT:` uses the next site's, whose link to the leader of `durability` then stalls.
The own core returns, an edit is reverted, and `project update` and a second protect exit with code 0 while the first still waits.

With --control the link does not stall.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

MAX_ATTEMPT_COUNT = 1 if IS_CONTROL else 3


def run_scenario() -> None:
    with start_federation(settings="round_trip_ms = 100") as federation:
        site_order = [site["name"] for site in federation.run_json("status", site="site01", role="admin")["sites"]]

        def get_group(site: str) -> dict[str, object]:
            return dict(federation.run_json("core", "status", site=site, role="admin")["groups"][1])

        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The stall must begin between the protect's two log entries.
            time.sleep(12)  # The leaders are rebalanced after a start.
            leader = str(get_group("site01")["leader"])
            site, next_site = (site_order[(site_order.index(leader) + offset) % len(site_order)] for offset in (1, 2))
            name, project = f"survey{attempt_index}", f"study{attempt_index}"
            root = federation.write_files(name, {"a": b"version 2"})
            federation.run_command("publish", root, "--name", name, site=site)
            federation.run_command("project", "create", project, site=site)
            federation.run_command("project", "add", project, f"{name}:", site=site)
            federation.run_command("protect", f"{project}:", site=site)
            backup_path = (root / "a").rename(federation.data_directory / "a.backup")
            federation.write_files(name, {"a": b"version 1"})
            federation.run_command("project", "update", project, site=site)
            federation.inject_fault("pause", f"{site}-core")
            federation.run_command("protect", f"{name}:", site=site)  # The agent learns that its core is silent.
            time.sleep(3)

            def count_audit_bytes() -> int:
                return sum(path.stat().st_size for path in federation.get_site_directory(next_site).glob("*/core/audit/*.audit"))

            byte_count = count_audit_bytes()  # A core records a pin just before it proposes it.
            with federation.start_command("protect", f"{project}:", site=site) as first:
                wait_until(lambda: count_audit_bytes() != byte_count, 20, 0.001)
                if IS_CONTROL:
                    first.wait(timeout=60)
                else:
                    federation.inject_fault("partition", next_site, "--from", leader, "--one-way")
                federation.inject_fault("resume", f"{site}-core")
                backup_path.rename(root / "a")
                federation.run_command("project", "update", project, site=site)
                federation.run_command("protect", f"{project}:", site=site)
                print(f"attempt {attempt_index + 1}: the first protect's exit code after the second is {first.poll()}")
                federation.inject_fault("heal")
                first.communicate(timeout=120)

            content = federation.run_command("cat", f"{name}:a", "--snapshot", 0, site=site).stdout
            check_promise(content == b"version 2", f"the first protect exited with code {first.returncode}, and --snapshot 0 returns {content!r}")


run_reproduction(run_scenario)
