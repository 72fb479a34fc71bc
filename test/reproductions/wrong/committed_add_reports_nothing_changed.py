"""P76, P107, G1: a `project add` that says "nothing was changed" has shared nothing.

Replies from the leader of `access` to the owner's site stall, so the addition commits without its core knowing. Then the machine
with that core and the agent crashes. The client repeats the request at another core, which must return the first result, or at least
must not say that nothing was changed.

With --control the core and the agent crash before the command.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

MAX_ATTEMPT_COUNT = 3


def run_scenario() -> None:
    with start_federation() as federation:
        time.sleep(12)  # The leaders are rebalanced after the start.
        leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][0]["leader"]
        member_site, *owner_sites = (site for site in federation.sites if site != leader)
        for site in owner_sites[:MAX_ATTEMPT_COUNT]:  # The leader of the collection's shard must be at another site.
            name, project = f"survey-{site}", f"study-{site}"
            federation.run_command("publish", federation.write_files(name, {"a": b"confidential"}), "--name", name, site=site)
            federation.run_command("protect", f"{name}:", site=site)
            federation.run_command("project", "create", project, site=site)
            federation.run_command("grant", project, f"researcher@{member_site}", site=site)

            def is_shared() -> bool:
                return federation.run_command("stat", f"{project}:{name}/a", site=member_site, check=False).returncode == 0

            def kill_nodes() -> None:
                federation.inject_fault("kill", f"{site}-agent")
                federation.inject_fault("kill", f"{site}-core")

            if IS_CONTROL:
                kill_nodes()
            else:
                federation.inject_fault("partition", leader, "--from", site, "--one-way")
            with federation.start_command("project", "add", project, f"{name}:", "--timeout", "15s", site=site) as addition:
                is_triggered = IS_CONTROL or wait_until(is_shared, 3, 0.02)
                if is_triggered and not IS_CONTROL:
                    kill_nodes()
                federation.inject_fault("heal")
                _, stderr = addition.communicate(timeout=120)
            if is_triggered:
                result = federation.run_command("cat", f"{project}:{name}/a", site=member_site, check=False)
                check_promise(
                    result.returncode != 0 or b"nothing was changed" not in stderr,
                    f"a member read {result.stdout!r}, but project add exited with code {addition.returncode}: {stderr!r}",
                )
                return
        raise RuntimeError("no addition committed while the link was stalled")


run_reproduction(run_scenario)
