"""B20, P2: from the time that `protect PROJECT:` reports a file as saved, it survives the loss of any two sites.

The item is superseded, and its copy is released. Trigger: one of its sites has been destroyed but is not yet marked
down. With --control, `protect` starts once `status` shows the loss. A refusal of `protect` is accepted.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=9) as federation:
        def is_degraded_and_writable() -> bool:
            status = federation.run_json("status", site="site01", role="admin")
            return bool(status["stripes"]["degraded"] and status["durable_writes_ready"])

        content = os.urandom(2_000_000)
        federation.run_command("publish", federation.write_files("survey", {"table": content}), "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:table", site="site01")
        federation.run_command("protect", "study:", site="site01")
        federation.run_command("publish", federation.write_files("survey", {"table": b"edited"}), "--name", "survey", site="site01")
        federation.run_command("unprotect", "survey:table", site="site01")
        stripe = federation.list_rows("stripe", "list", site="site01", role="admin")[0]
        leaders = [group["leader"] for group in federation.run_json("core", "status", site="site01", role="admin")["groups"]]
        # An election would delay the protect until the first site is marked down.
        holders = sorted(
            {fragment["site"] for fragment in stripe["fragments"]} - {"site01"}, key=lambda site: (site in leaders[:2], leaders.count(site)))
        federation.inject_fault("destroy", holders[0])
        if IS_CONTROL and not wait_until(is_degraded_and_writable, 70):
            raise RuntimeError("status does not show a degraded stripe and durable_writes_ready after 70 s")
        protect = federation.run_command("protect", "study:", "--timeout", "25s", site="site01", check=False)
        if protect.returncode:
            return
        for site in holders[1:3]:
            federation.inject_fault("destroy", site)
        result = federation.run_command("cat", "study:survey/table", "--timeout", "25s", site="site01", check=False)
        check_promise(
            result.stdout == content,
            f"protect printed {protect.stdout!r}; after the loss of {holders[1:3]}, cat exited with code {result.returncode}: "
            f"{result.stderr[:250]!r}")


run_reproduction(run_scenario)
