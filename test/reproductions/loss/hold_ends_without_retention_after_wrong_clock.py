"""P32, docs/snapshots.md: a copy stays for the retention period after its hold has ended.

The script builds the source with adjustable clocks. Trigger: the copy was released while all clocks were 3 hours
ahead, and is then held by a tag. With --control, the clocks are always right.
"""
import json
import os
import struct
import subprocess
import tempfile
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

RETENTION_SECONDS = 40
PROGRAM = """package main

import (
	"context"
	"fmt"
	"os"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

func main() {
	path, err := sim.BuildClockExecutable(context.Background(), ".", os.Args[1])
	if err != nil {
		panic(err)
	}
	fmt.Print(path)
}
"""


def build_clock_binary(directory: Path) -> str:
    program_path, overlay_path = directory / "main.go", directory / "program.json"
    program_path.write_text(PROGRAM)
    overlay_path.write_text(json.dumps({"Replace": {"cmd/clockbuild/main.go": str(program_path)}}))
    command = ["go", "run", "-overlay", str(overlay_path), "cmd/clockbuild/main.go", str(directory)]
    return subprocess.check_output(command, cwd=os.environ["FEDSTORE_SOURCE"], text=True)


def run_scenario() -> None:
    settings = f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"'
    with tempfile.TemporaryDirectory() as directory, start_federation(5, settings, binary=build_clock_binary(Path(directory))) as federation:
        def set_clock_offset(offset_seconds: int) -> None:
            for path in federation.sim_directory.glob("sites/*/config/*.clock"):
                with path.open("r+b") as file:
                    file.write(struct.pack("=q", 0 if IS_CONTROL else offset_seconds))
            time.sleep(3)

        def is_readable() -> bool:
            return not federation.run_command("cat", "survey:a", "--snapshot", 1, "--source", "durable", site="site01", check=False).returncode

        assert list(federation.sim_directory.glob("sites/*/config/*.clock")), "the binary has no adjustable clock"
        root = federation.write_files("survey", {"a": b"content"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:a", site="site01")
        set_clock_offset(3 * 3600)
        print(federation.run_json("unprotect", "survey:a", site="site01"))
        set_clock_offset(0)
        federation.run_command("project", "tag", "study", "first", "--allow-unprotected", site="site01")
        time.sleep(RETENTION_SECONDS - 15)
        print("while held:", federation.run_json("stat", "survey:a", site="site01").get("delete_after"))
        federation.run_command("project", "tag", "study", "first", "--delete", site="site01")
        end_time = time.monotonic()
        is_deleted = wait_until(lambda: not federation.list_rows("stripe", "list", site="site01", role="admin"), RETENTION_SECONDS - 5)
        elapsed_seconds = time.monotonic() - end_time
        undo = federation.run_command("unprotect", "survey:a", "--undo", site="site01", check=False)
        check_promise(
            not is_deleted and is_readable(),
            f"the stripe was deleted {elapsed_seconds:.0f} s after the hold ended, with a retention period of {RETENTION_SECONDS} s; "
            f"unprotect --undo exited with code {undo.returncode}")


run_reproduction(run_scenario)
