"""P66, P59, P23: after `publish --remove-exclude raw` exits with code 0, only a command that names `raw` excludes it again.

Two jobs of the owner run at once, without any fault: `publish --remove-exclude raw` and `publish --exclude '*.tmp'`. Both exit with
code 0. In either order `raw` is published afterwards, so the next `protect` must save it.

With --control the commands run one after the other.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

MAX_ATTEMPT_COUNT = 10


def run_scenario() -> None:
    with start_federation() as federation:
        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The agent must receive the removal first.
            name = f"survey{attempt_index}"
            root = federation.write_files(name, {"raw/measurements": b"irreplaceable", "results": b"derived", "job.tmp": b""})
            publish = ("publish", root, "--name", name)
            federation.run_command(*publish, "--exclude", "raw", site="site01")

            processes = []
            for options in (("--remove-exclude", "raw"), ("--exclude", "*.tmp")):
                processes.append(federation.start_command(*publish, *options, site="site01"))
                if IS_CONTROL:
                    processes[-1].wait(timeout=120)
            for process in processes:
                _, stderr = process.communicate(timeout=120)
                if process.returncode:
                    raise RuntimeError(f"publish exited with code {process.returncode}: {stderr!r}")

            federation.run_command("protect", f"{name}:", site="site01")
            result = federation.run_command("cat", f"{name}:raw/measurements", "--source", "durable", site="site01", check=False)
            check_promise(
                result.stdout == b"irreplaceable",
                f"both publishes and protect exited with code 0 in attempt {attempt_index + 1}, "
                f"but cat exited with code {result.returncode}: {result.stderr!r}",
            )


run_reproduction(run_scenario)
