"""B20, B21, P2, P3: a file that is saved after a site's loss survives the loss of two more.

One of five sites is destroyed, and `protect` starts afterwards. It must be refused, or its copy must be readable after two more losses.
With --control, `protect` starts 25 s later.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        content = os.urandom(100_000)
        federation.run_command("publish", federation.write_files("survey", {"a": content}), "--name", "survey", site="site01")
        federation.inject_fault("destroy", "site05")
        time.sleep(25 if IS_CONTROL else 0)
        protect = federation.run_command("protect", "survey:", "--timeout", "12s", site="site01", check=False)
        if protect.returncode:
            print(f"protect exited with code {protect.returncode}: {protect.stderr[-300:]!r}")
            return
        for site in ("site03", "site04"):
            federation.inject_fault("destroy", site)
        result = federation.run_command("cat", "survey:a", "--source", "durable", site="site01", check=False)
        check_promise(
            result.stdout == content,
            f"protect printed {protect.stdout + protect.stderr!r}; after two site losses, cat exited with code {result.returncode}: {result.stderr[-300:]!r}",
        )


run_reproduction(run_scenario)
