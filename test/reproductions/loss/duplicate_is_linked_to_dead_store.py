"""B20, B18, P2: from the time that `protect` reports a file as saved, it survives the loss of any two sites.

Trigger: the new file has the content of a saved file, one of whose stores has failed without its core and is not yet
marked down. With --control, `protect` starts once `status` shows the loss. A refusal of `protect` is accepted.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation() as federation:
        content = os.urandom(2_000_000)
        federation.run_command("publish", federation.write_files("survey", {"old": content}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        stripe = federation.list_rows("stripe", "list", site="site01", role="admin")[0]
        store_site, *lost_sites = sorted({fragment["site"] for fragment in stripe["fragments"]})[-3:]
        federation.write_files("survey", {"new": content})
        federation.inject_fault("kill", f"{store_site}-store")
        if IS_CONTROL:
            assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["stripes"]["degraded"], 70)
        if federation.run_command("protect", "survey:new", site="site01", check=IS_CONTROL).returncode:
            return
        for site in lost_sites:
            federation.inject_fault("destroy", site)
        result = federation.run_command("cat", "survey:new", "--source", "durable", "--timeout", "25s", site="site01", check=False)
        check_promise(result.stdout == content, f"protect exited with code 0, and cat with code {result.returncode}: {result.stderr[:200]!r}")


run_reproduction(run_scenario)
