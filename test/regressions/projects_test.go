package regressions

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProjects(t *testing.T) {
	runInVirtualTime(t, newTopology(5), testAbsoluteLinkIsNamed, testUnscannedAdditionPinsIndexedTarget,
		testUnscannedAdditionKeepsIndexedChain, testRepeatedAdditionRenewsFileBeneathRemovedPath, testRevertedFileIsLatest,
		testRepeatedHoldRefusesUnprotectedFiles, testProtectSkipsTransferredCollection, testTransferredCollectionIsServedAfterRestart,
		testFailureIsNamedOnceWithTwoAgents, testUpdateDuringRepublishKeepsItems)
}

func TestLargeProjectChanges(t *testing.T) {
	runOnProcesses(t, newTopology(1), testLongAdditionIsAtomic, testLongUpdateScansOnlyItsPaths, testUpdateDropsManyLinkTargets)
}

// Bug: absolute_link_dangles_unnamed.
func testAbsoluteLinkIsNamed(f fixture) {
	f.publishFiles(files{"data/notes": "notes", "objects/key": "content"})
	f.setLink("data/table", f.getPath("objects/key"))
	f.runCommand("project create study")
	require.Contains(f.t, f.requireExit(0, "project add study survey:data --links content"), "data/table")
}

// publishVersionedLink publishes v1/scan, v2/scan, current -> v1 and data/scan -> text, and creates the project.
func (f fixture) publishVersionedLink(text string) {
	f.writeFiles(files{"data/README": "text", "v1/scan": "first", "v2/scan": "second"})
	f.setLink("current", "v1")
	f.setLink("data/scan", text)
	f.protectFiles(nil)
	f.runCommand("project create study")
}

// Bug: unscanned_add_accepts_link_without_indexed_target.
func testUnscannedAdditionPinsIndexedTarget(f fixture) {
	f.publishVersionedLink("../v1/scan")
	f.setLink("data/scan", "../v2/scan")
	f.removePath("v1")
	f.runCommand("project add study survey:data --links content --no-scan")
	require.Contains(f.t, f.listItems(), "v1/scan")
}

// Bug: unscanned_chain_drops_needed_target.
func testUnscannedAdditionKeepsIndexedChain(f fixture) {
	f.publishVersionedLink("../current/scan")
	f.runCommand("project add study survey:data --links content")
	f.setLink("current", "v2")
	f.runCommand("project add study survey:data --links content --no-scan")
	require.Contains(f.t, f.listItems(), "v1/scan")
}

// Bug: repeated_add_keeps_stale_file_beneath_removed_path.
func testRepeatedAdditionRenewsFileBeneathRemovedPath(f fixture) {
	f.publishFiles(files{"a/README": "a", "a/b/c": "version 1", "a/b/d": "d"})
	f.runCommands("project create study", "project add study survey:a", "project remove study survey/a/b", "project add study survey:a/b/c")
	f.writeFiles(files{"a/b/c": "version 2"})
	f.runCommand("project add study survey:a")
	f.requireOutput("version 2", "cat study:survey/a/b/c")
}

// Bug: project_protect_revert_restores_stale_version.
func testRevertedFileIsLatest(f fixture) {
	f.shareFiles(files{"results": ""})
	for _, content := range []string{"valid", "damaged", "valid"} {
		f.writeFiles(files{"results": content})
		f.runCommands("project update study", "protect study:")
	}
	time.Sleep(2 * time.Second)
	f.requireOutput("valid", "cat survey:results --snapshot 0")
	f.requireOutput("valid", "cat survey:results --at", fmt.Sprint("@", time.Now().Unix()))
}

// Bug: repeated_freeze_accepts_unprotected_files.
func testRepeatedHoldRefusesUnprotectedFiles(f fixture) {
	f.shareFiles(files{"a": "first"})
	for _, line := range []string{"project tag study v1", "project freeze study"} {
		f.runCommand(line + " --allow-unprotected")
		f.requireExit(exitDenied, line)
	}
}

// Bug: protect_project_fails_after_transfer.
func testProtectSkipsTransferredCollection(f fixture) {
	f.shareFiles(files{"a": "kept"})
	f.withSuffix("pilot").publishFiles(files{"a": "transferred"})
	f.runCommands("project add study survey-pilot:", "protect study:", "project remove study survey-pilot",
		"transfer survey-pilot researcher@site02", "protect study:")
}

// Bug: transferred_collection_unserved_after_restart.
func testTransferredCollectionIsServedAfterRestart(f fixture) {
	formerOwner := f.asUser("site05")
	formerOwner.publishFiles(files{"a": "measurement"})
	formerOwner.runCommand("transfer survey researcher@site01")
	f.asAdmin("site05").runCommand("user disable researcher")
	f.killTargets("site05-agent")
	f.startTargets("site05-agent")
	f.requireOutput("measurement", "cat survey:a --timeout 20s")
}

// shareWithTwoAgents shares contents through the user's first agent, and two files of "survey-other" through a new one.
func (f fixture) shareWithTwoAgents(contents files) (secondAgent extraNode) {
	f.shareFiles(contents)
	secondAgent = f.addAgent()
	f.withSuffix("other").publishFiles(files{"table": "other table", "notes": "other notes"})
	f.runCommand("project add study survey-other:")
	return secondAgent
}

// Bug: project_of_two_agents_names_failure_twice.
func testFailureIsNamedOnceWithTwoAgents(f fixture) {
	f = f.asUser("site03")
	f.shareWithTwoAgents(files{"table": "table", "notes": "notes"})
	f.writeFiles(files{"notes": "another version"})
	result, actual := f.tryCommand("protect study: --json"), counts{}
	f.requireNoError(result.DecodeJSON(&actual))
	require.Equal(f.t, 3, actual.FileCount)
	failures, _, _ := strings.Cut(string(result.Stderr), "failure 1 of") // The last line repeats the first failure.
	require.Equal(f.t, 1, strings.Count(failures, f.collection+"/notes"), "%s", result.Stderr)
}

// The update waits for the first agent, and the second one stops at each stage of the publish.
//
// Bug: update_during_republish_drops_items.
func testUpdateDuringRepublishKeepsItems(f fixture) {
	f = f.asUser("site04")
	secondAgent, moved := f.shareWithTwoAgents(files{"scan": "image"}), f.withSuffix("other")
	expected := f.listItems()
	forEachDelay(func(delay time.Duration) bool {
		moved.runCommand("unpublish survey")
		f.pauseTargets("site04-agent")
		update := f.startCommand("project update study")
		time.Sleep(100 * time.Millisecond)
		publish := moved.startCommand("publish --name survey", moved.getPath(""))
		time.Sleep(delay)
		wasRunning := publish.isRunning()
		f.Backend.SetPaused(secondAgent.name, true)
		f.resumeTargets("site04-agent")
		time.Sleep(100 * time.Millisecond)
		f.Backend.SetPaused(secondAgent.name, false)
		update.requireExit(0)
		publish.requireExit(0)
		require.Equal(f.t, expected, f.listItems(), "delay %s", delay)
		return wasRunning
	})
}

// publishEmptyFiles returns the paths of fileCount new files, whose names have nameSize bytes.
func (f fixture) publishEmptyFiles(directory string, fileCount, nameSize int) (paths []string) {
	contents := files{}
	for index := range fileCount {
		paths = append(paths, fmt.Sprintf("%s/%0*d", directory, nameSize, index))
		contents[paths[index]] = ""
	}
	f.publishFiles(contents)
	return paths
}

func (f fixture) writeOperands(paths ...string) string {
	return f.writeTemporaryFile(strings.Join(paths, "\n"))
}

const addOperands = "project add study --collection survey --files-from"

// Bug: project_add_splits_below_operand_limit.
func testLongAdditionIsAtomic(f fixture) {
	paths := f.publishEmptyFiles("data", 6000, 195)
	f.writeFiles(files{"private": ""})
	f.setLink("link-to-private", "private")
	f.setLink("current", paths[len(paths)-1])
	f.runCommand("project create study")
	f.requireExit(exitFailure, addOperands, f.writeOperands(append(paths, "link-to-private")...))
	require.Zero(f.t, len(f.listItems()))
	f.runCommand(addOperands, f.writeOperands(append([]string{"current"}, paths...)...))
	require.Equal(f.t, len(paths)+1, len(f.listItems()))
}

// The paths of the project exceed 2 MiB.
//
// Bug: long_update_scans_unrelated_paths.
func testLongUpdateScansOnlyItsPaths(f fixture) {
	paths := f.publishEmptyFiles(strings.Repeat(strings.Repeat("d", 250)+"/", 3)+"d", 2400, 250)
	f.createUnindexableDirectory("unrelated")
	f.runCommand("project create study")
	f.runCommand(addOperands, f.writeOperands(paths[:1200]...))
	f.runCommand(addOperands, f.writeOperands(paths[1200:]...))
	f.writeFiles(files{paths[0]: "edited"})
	f.runCommand("project update study")
	f.requireOutput("edited", "cat study:survey/"+paths[0])
}

// The paths of the targets exceed the 16 MiB of a log entry.
//
// Bug: update_cannot_drop_many_link_targets.
func testUpdateDropsManyLinkTargets(f fixture) {
	const directoryCount = 5
	for index, target := range f.publishEmptyFiles(strings.Repeat(strings.Repeat("o", 250)+"/", 14)+"o", 4500, 250) {
		directory := fmt.Sprint("data/", index%directoryCount)
		f.requireNoError(os.MkdirAll(f.getPath(directory), 0o755))
		f.setLink(fmt.Sprint(directory, "/", index), "../../"+target)
	}
	f.runCommand("project create study")
	for index := range directoryCount {
		f.writeFiles(files{fmt.Sprint("data/", index, "/notes"): ""})
		require.Empty(f.t, f.requireExit(0, fmt.Sprint("project add study --links content survey:data/", index)))
	}
	for _, link := range f.matchPaths(f.getPath("data/*/[0-9]*")) {
		f.requireNoError(os.Remove(link))
	}
	f.runCommand("project update study")
	require.Equal(f.t, directoryCount, len(f.listItems()))
}
