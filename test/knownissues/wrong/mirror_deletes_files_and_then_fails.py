"""Expected (P266; docs/reference/fetch.md, Mirrors): a mirror deletes nothing after a failure, or "if the source is gone".

Kind: wrong. `fetch --mirror` deletes raw/old, which the listed version lacks, and then fails.

Triggers, during the last transfer (with --control, before the fetch starts):
  removed    `project remove` of the mirrored PATH; exit code 3
  recreated  the untagged project is deleted, and another one with its name is created and granted
  outage     all cores are killed, so the lookup times out; exit code 4. This case holds

Cause: removeUnlisted (internal/fetch/mirror.go) stops only if its lookup fails. It ignores the project's ID and version
in the answer. checkCurrentVersion (internal/fetch/directory.go) notices those after the deletions.
"""
import os
import signal
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE, READER_SITE = "site01", "site02"
CREATE_PROJECT = ["project create {name}-paper", "project add {name}-paper {name}:", "grant {name}-paper researcher@site02"]
CASES: dict[str, list[str]] = {"removed": ["project remove {name}-paper {name}/raw"], "recreated": ["project delete {name}-paper", *CREATE_PROJECT], "outage": []}


def run_scenario() -> None:
    violations = []
    with start_federation(site_count=5) as federation:
        def run_as_owner(name: str, *commands: str) -> None:
            for command in commands:
                federation.run_command(*command.format(name=name).split(), site=OWNER_SITE)

        def apply_trigger(name: str) -> None:
            run_as_owner(name, *CASES[name])
            for site in federation.sites if name == "outage" else []:
                federation.inject_fault("kill", f"{site}-core")

        federation.inject_fault("set-link", READER_SITE, 2)
        for name in CASES:
            root, output_directory = federation.write_files(name, {"raw/old": os.urandom(99), "raw/keep": b"keep"}), federation.create_output_directory()
            run_as_owner(name, f"publish {root} --name {name}", *CREATE_PROJECT)
            arguments = ("fetch", f"{name}-paper:{name}/raw", output_directory, "--mirror", "--timeout", "8s")
            federation.run_command(*arguments, site=READER_SITE)
            (root / "raw/old").unlink()
            federation.write_files(name, {"raw/new": os.urandom(1_300_000)})
            run_as_owner(name, "protect {name}:", "project update {name}-paper")
            if IS_CONTROL:
                apply_trigger(name)
            with federation.start_command(*arguments, site=READER_SITE) as process:
                if not IS_CONTROL:
                    time.sleep(2.5)  # The transfer takes about 5 s.
                    process.send_signal(signal.SIGSTOP)
                    try:
                        assert any(output_directory.rglob("old")), "the fetch ended early"
                        apply_trigger(name)
                    finally:
                        process.send_signal(signal.SIGCONT)
                start_time = time.monotonic()
                _, error_output = process.communicate(timeout=90)
            is_deleted = not any(output_directory.rglob("old"))
            print(f"{name}: exit code {process.returncode} after {time.monotonic() - start_time:.0f} s, deleted {is_deleted}: {error_output.decode()[-300:]!r}")
            if process.returncode and is_deleted:
                violations.append(f"{name}: the mirror deleted raw/old and exited {process.returncode}")
    check_promise(not violations, "; ".join(violations))


run_reproduction(run_scenario)
