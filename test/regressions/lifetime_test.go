package regressions

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

const retentionPeriod = 6 * time.Second

func withShortRetention(topology sim.Topology) sim.Topology {
	topology.RetentionPeriod = retentionPeriod.String()
	return topology
}

func TestCopyLifetime(t *testing.T) {
	runInVirtualTime(t, withShortRetention(newTopology(5)), testDryRunFailsDeletedCopies, testUndoKeepsNoPrunedData,
		testUnreadableFileFailsAlone, testUnprotectDropsInterruptedUpload)
}

// Bugs: dry_run_counts_deleted_copies, dry_run_ignores_deleted_directory.
func testDryRunFailsDeletedCopies(f fixture) {
	f.requireNoError(os.MkdirAll(f.getPath("empty"), 0o755))
	f.protectFiles(files{"a": "1", "b": "2"})
	f.runCommands("unprotect survey:a", "unprotect survey:empty")
	f.waitForDeletion("survey:a")
	f.waitForDeletion("survey:empty")
	for _, flag := range []string{"--dry-run", ""} {
		result, actual := f.tryCommand("fetch survey: --snapshot 1 --json "+flag, f.t.TempDir()), counts{}
		f.requireNoError(result.DecodeJSON(&actual))
		require.Equal(f.t, []int{exitDenied, 1, 2}, []int{result.ExitCode, actual.FileCount, actual.FailedCount}, flag)
	}
}

// Bug: undo_keeps_pruned_data.
func testUndoKeepsNoPrunedData(f fixture) {
	f.protectFiles(files{"results": generateContent(100_000)})
	prunedID := f.getLastStripe().ID
	f.protectFiles(files{"results": "second version"})
	f.runCommand("snapshot prune survey --keep-last 1")
	time.Sleep(retentionPeriod - time.Second)
	f.runCommand("unprotect survey:results")
	f.waitUntil("the pruned snapshot is deleted", func() bool { return len(listRows[struct{}](f, "snapshot list survey --all")) == 1 })
	time.Sleep(time.Second)
	f.runCommand("unprotect survey:results --undo")
	f.pollUntil(time.Second, time.Minute, "the pruned stripe is deleted", func() bool { return !f.hasStripe(prunedID) })
	f.requireOutput("second version", "cat survey:results --source durable")
}

// Bug: deleted_neighbour_fails_snapshot_restore.
func testUnreadableFileFailsAlone(f fixture) {
	fetchWithoutFirstFile := func(f fixture, line string, prepareFetch, makeUnreadable func()) {
		contents := files{}
		for index := range 20 {
			contents[fmt.Sprintf("file%02d", index)] = generateContent(10_000)
		}
		f.protectFiles(contents)
		prepareFetch()
		f.pauseTargets(f.listNodes("store")...)
		outputDirectory := f.t.TempDir()
		fetch := f.startCommand(line+" --source durable", outputDirectory)
		time.Sleep(time.Second)
		makeUnreadable()
		f.resumeTargets(f.listNodes("store")...)
		message := fetch.waitForResult().Stderr
		require.GreaterOrEqual(f.t, len(f.readFiles(outputDirectory)), len(contents)-1, "%s", message)
	}
	fetchWithoutFirstFile(f, "fetch survey: --snapshot 1",
		func() { f.runCommand("unprotect survey:file00") }, func() { f.waitForDeletion("survey:file00") })
	f = f.withSuffix("tagged")
	fetchWithoutFirstFile(f, "fetch study: --tag v1",
		func() { f.runCommands("project create study", "project add study survey:", "project tag study v1") },
		func() { f.runCommand("project remove study survey/file00 --tag v1") })
}

// The rate limit of a job gives its stripes 8 MiB instead of 1 GiB, and the first 64 MiB of the file are sent first.
//
// Bug: interrupted_upload_outlives_unprotect.
func testUnprotectDropsInterruptedUpload(f fixture) {
	f.publishFiles(files{"large": generateContent(2<<20) + strings.Repeat("x", 62<<20) + generateContent(8<<20)})
	job := decodeOutput[struct {
		ID uint64 `json:"job_id"`
	}](f, "protect survey: --detach --limit-mbit 3")
	hasPart := func() bool {
		return slices.ContainsFunc(f.listStripes(), func(listed stripe) bool { return listed.PayloadBytes > 1<<20 })
	}
	f.waitUntil("a part is committed", hasPart)
	f.runCommand("job cancel", job.ID)
	require.False(f.t, f.getEntry("survey:large").Durable)
	f.pollUntil(5*time.Second, 80*time.Second, "the part is deleted", func() bool {
		f.tryCommand("unprotect survey:") // It drops the part once the session has ended.
		return !hasPart()
	})
}
