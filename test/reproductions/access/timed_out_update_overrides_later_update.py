"""P76, P77, G1: a `project update` that timed out does not take effect after a later one that exited with code 0.

A shared file is overwritten with confidential content by mistake, and a periodic `protect` saves it. The link between the owner's
site and the leader of `access` stalls, and `project update` gives up with exit code 4. The owner restores the file as `cp -p` does,
and `project update` exits with code 0 through another core. When the link recovers, the abandoned update must not pin its version.

With --control the restored file has a new mtime, so the second update has a difference to publish.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

MAX_ATTEMPT_COUNT = 4


def run_scenario() -> None:
    with start_federation() as federation:
        site_order = [site["name"] for site in federation.run_json("status", site="site01", role="admin")["sites"]]
        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The delayed proposal does not arrive in every attempt.
            time.sleep(12)  # The leaders are rebalanced after a start.
            leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][0]["leader"]
            site, member_site = (site_order[(site_order.index(leader) + attempt_index + offset) % len(site_order)] for offset in (1, 2))
            name, project = f"survey{attempt_index}", f"study{attempt_index}"
            root = federation.write_files(name, {"shared/a": b"public"})
            federation.run_command("publish", root, "--name", name, site=site)
            federation.run_command("project", "create", project, site=site)
            federation.run_command("project", "add", project, f"{name}:shared", site=site)
            federation.run_command("grant", project, f"researcher@{member_site}", site=site)
            mtime_nanoseconds = (root / "shared/a").stat().st_mtime_ns
            federation.write_files(name, {"shared/a": b"confidential"})
            federation.run_command("protect", f"{name}:", site=site)

            federation.inject_fault("partition", site, "--from", leader)
            abandoned = federation.run_command("project", "update", project, "--timeout", "2s", site=site, check=False)
            print(f"attempt {attempt_index + 1}: the first update exited with code {abandoned.returncode}")
            if abandoned.returncode != 4:
                federation.inject_fault("heal")
                continue
            federation.inject_fault("kill", f"{site}-core")
            federation.write_files(name, {"shared/a": b"public"})
            if not IS_CONTROL:
                os.utime(root / "shared/a", ns=(mtime_nanoseconds, mtime_nanoseconds))
            federation.run_command("project", "update", project, site=site)
            earlier = federation.run_command("cat", f"{project}:{name}/shared/a", site=member_site, check=False)
            federation.inject_fault("heal")
            time.sleep(2)
            federation.inject_fault("start", f"{site}-core")

            result = federation.run_command("cat", f"{project}:{name}/shared/a", site=member_site, check=False)
            check_promise(
                result.stdout != b"confidential",
                f"after the file was restored, project update exited with code 0 and the member read {earlier.stdout!r}, "
                f"but once the link had recovered the member read {result.stdout!r}",
            )


run_reproduction(run_scenario)
