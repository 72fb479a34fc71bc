package regressions

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFetchesAndChecks(t *testing.T) {
	runInVirtualTime(t, newTopology(5),
		testSharedOutputDirectoryKeepsItsMode, testNameFilterReportsMissingDirectory,
		testNamePatternsSelectExactly, testOverwriteCorrectsHardLinkedFile, testEmptiedDirectoryIsListed,
		testCheckRefusesFileAtLinkPath, testCheckAcceptsLongPath, testCheckCoversEmptiedCollection, testDryRunAfterUnpublish,
		testConcurrentFetchesLeaveOneVersion, testFilteredFetchLeavesOneVersion)
}

// Bug: fetch_changes_mode_of_shared_output_directory.
func testSharedOutputDirectoryKeepsItsMode(f fixture) {
	for expectedMode, rootMode := range map[fs.FileMode]fs.FileMode{0o755: 0o555, 0o555: 0o755} {
		f := f.withSuffix(uint32(rootMode))
		f.writeFiles(files{"README": "text", "other": "more"})
		outputDirectory := filepath.Dir(f.writeTemporaryFile("unrelated"))
		f.requireNoError(os.Chmod(f.getPath(""), rootMode), os.Chmod(outputDirectory, expectedMode))
		f.publishFiles(nil)
		f.tryCommand("fetch survey:README", outputDirectory) // Only root can write to a directory with mode 0555.
		require.Equal(f.t, expectedMode, f.statFile(outputDirectory).Mode().Perm())
		f.requireNoError(os.Chmod(f.getPath(""), 0o755), os.Chmod(outputDirectory, 0o755))
	}
}

// Bug: name_filter_hides_missing_directory.
func testNameFilterReportsMissingDirectory(f fixture) {
	f.publishFiles(files{"wave1/a.csv": "a"})
	f.createUnindexableDirectory("wave2")
	f.requireExit(exitFailure, "protect survey:")
	require.Contains(f.t, f.requireExit(exitCorrupt, "fetch survey: --snapshot 1 --name *.csv", f.t.TempDir()), "wave2")
}

// Bugs: name_pattern_matches_other_invalid_bytes, negated_glob_selects_complement.
func testNamePatternsSelectExactly(f fixture) {
	f.publishFiles(files{"a.csv": "", "_draft.csv": "", "runs/1/log": "", "runs/2/retry/log": "", "\xee\xf2/1": "", "\xee\xef/1": ""})
	for pattern, expected := range map[string][]string{
		"[!_]*.csv": {"a.csv"}, "runs/**/log": {"runs/1/log", "runs/2/retry/log"}, "\xee\xf2/*": {"\xee\xf2/1"},
	} {
		require.Equal(f.t, expected, slices.Sorted(maps.Keys(f.fetchFiles("fetch survey: --name", pattern))))
		require.Len(f.t, listRows[entry](f, "find survey:", "--name", pattern), len(expected), "%q", pattern)
	}
}

// Bug: overwrite_keeps_mode_of_hard_linked_file.
func testOverwriteCorrectsHardLinkedFile(f fixture) {
	expectedTime, path := time.Unix(1_600_000_000, 0), f.writeTemporaryFile("confidential")
	f.writeFiles(files{"file": "confidential"})
	f.requireNoError(os.Chmod(f.getPath("file"), 0o600), os.Chtimes(f.getPath("file"), expectedTime, expectedTime),
		os.Chmod(path, 0o666), os.Link(path, filepath.Join(f.t.TempDir(), "link")))
	f.runCommand("fetch survey: --overwrite --snapshot", f.protectFiles(nil), filepath.Dir(path))
	require.Equal(f.t, fs.FileMode(0o600), f.statFile(path).Mode())
	require.Equal(f.t, expectedTime, f.statFile(path).ModTime())
}

// Bug: emptied_directory_is_absent_from_snapshot_lookups.
func testEmptiedDirectoryIsListed(f fixture) {
	f.protectFiles(files{"README": "text", "results/a": "1"})
	f.removePath("results/a")
	f.requireExit(exitDenied, "protect survey:results/a")
	f.requireOutput("README\nresults/\n", "ls -r survey: --snapshot 2")
	for _, target := range []string{"survey:", "survey:results"} {
		outputDirectory := f.t.TempDir()
		f.runCommand("fetch --snapshot 2 "+target, outputDirectory)
		require.DirExists(f.t, filepath.Join(outputDirectory, "results"))
	}
}

// downloadProject returns the output directory.
func (f fixture) downloadProject() string {
	outputDirectory := f.t.TempDir()
	f.runCommand("fetch study:", outputDirectory)
	return outputDirectory
}

// Bug: project_check_ignores_file_at_link_path.
func testCheckRefusesFileAtLinkPath(f fixture) {
	f.writeFiles(files{"data/notes": "notes"})
	f.setLink("data/table", "notes")
	f.shareFiles(nil)
	outputDirectory := f.downloadProject()
	f.runCommand("project check study", outputDirectory)
	path := filepath.Join(outputDirectory, f.collection, "data/table")
	f.requireNoError(os.Remove(path), os.WriteFile(path, []byte("other content"), 0o644))
	require.Contains(f.t, f.requireExit(exitCorrupt, "project check study", outputDirectory), "data/table")
}

// Bug: project_check_fails_on_long_path.
func testCheckAcceptsLongPath(f fixture) {
	f.shareFiles(files{strings.Repeat(strings.Repeat("n", 200)+"/", 25) + "table.csv": "1,2"})
	f.runCommand("project check study", f.downloadProject())
}

// Bug: project_check_ignores_emptied_collection.
func testCheckCoversEmptiedCollection(f fixture) {
	f.shareFiles(files{"a": "1"})
	f.withSuffix("pilot").publishFiles(files{"a": "1", "b": "2"})
	f.runCommand("project add study survey-pilot:")
	outputDirectory := f.downloadProject()
	f.runCommand("project remove study survey-pilot")
	require.Positive(f.t, decodeOutput[counts](f, "fetch study: --overwrite", outputDirectory).LeftoverCount)
	require.Contains(f.t, f.requireExit(exitCorrupt, "project check study", outputDirectory), "pilot/a")
}

// Bug: dry_run_after_unpublish_counts_no_change.
func testDryRunAfterUnpublish(f fixture) {
	f.publishFiles(files{"a": "a", "b": "b", "c": "c"})
	f.runCommand("unpublish survey")
	predicted := decodeOutput[counts](f, "publish --name survey --dry-run", f.getPath(""))
	require.Positive(f.t, predicted.ChangedCount)
	require.Equal(f.t, decodeOutput[counts](f, "publish --name survey", f.getPath("")).ChangedCount, predicted.ChangedCount)
}

// shareWithFollower returns a member whose site leads no Raft group, so that its held replies delay no update.
func (f fixture) shareWithFollower(contents files) fixture {
	return f.shareWithMember(f.chooseSite(append(f.waitForLeaders(), f.site)...), contents)
}

// requireOneVersion also accepts the failure of a fetch that has seen the edit, and ended before the update committed.
func (f fixture) requireOneVersion(fetch *backgroundCommand, outputDirectory string, versions ...files) {
	f.t.Helper()
	if result := fetch.waitForResult(); result.ExitCode == exitCorrupt {
		require.Contains(f.t, string(result.Stderr), "the origin no longer has this version")
		return
	}
	fetch.requireExit(0)
	require.Contains(f.t, versions, f.readFiles(filepath.Join(outputDirectory, f.collection)))
}

// Bug: concurrent_fetches_mix_project_versions.
func testConcurrentFetchesLeaveOneVersion(f fixture) {
	member := f.shareWithFollower(files{"index": "", "table": ""})
	updateProject := func(contents files) {
		f.removePath("CHANGES")
		f.replaceFiles(contents)
		f.runCommand("project update study")
	}
	forEachDelay(func(delay time.Duration) bool {
		updateProject(files{"index": "version 1", "table": "version 1"})
		outputDirectory, expected := member.downloadProject(), files{"CHANGES": "new", "index": "version 3", "table": "version 3"}
		updateProject(files{"index": "version 2", "table": "version 2"})
		first, wasRunning := member.runWithHeldReplies(delay, func() {
			updateProject(expected)
			f.runCommand("fetch study: --overwrite", outputDirectory)
		}, "fetch study: --overwrite", outputDirectory)
		f.requireOneVersion(first, outputDirectory, expected)
		return wasRunning
	})
}

// Bug: filtered_fetch_mixes_project_versions.
func testFilteredFetchLeavesOneVersion(f fixture) {
	member := f.shareWithFollower(files{"index.csv": ""})
	setBatch := func(removedName, name string) files {
		contents := files{"index.csv": name, name: "rows"}
		f.removePath(removedName)
		f.replaceFiles(contents)
		f.runCommand("project update study")
		return contents
	}
	for flag, filter := range map[string]string{"--name": "*.csv", "--files-from": f.writeOperands(f.collection + "/")} {
		forEachDelay(func(delay time.Duration) bool {
			outputDirectory, versions := f.t.TempDir(), []files{setBatch("new.csv", "old.csv")}
			fetch, wasRunning := member.runWithHeldReplies(delay, func() { versions = append(versions, setBatch("old.csv", "new.csv")) },
				"fetch study:", flag, filter, outputDirectory)
			f.requireOneVersion(fetch, outputDirectory, versions...)
			return wasRunning
		})
	}
}
