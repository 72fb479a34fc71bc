package regressions

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
)

func TestSlowTransfersAndOpenClients(t *testing.T) {
	runOnProcesses(t, newTopology(5), testResumedFetchKeepsPaddedBlocks, testSlowProtectKeepsLaterVersion, testSmallProtectOvertakesRepeatedStage,
		testOpenFileUsesLaterCopy, testPagesListDirectoryOnce, testOpenClientSeesWritesOfItsProfile)
}

// limitLink returns a function that lifts the limit.
func (f fixture) limitLink(site string, linkMbit float64) (liftLimit func()) {
	f.requireNoError(f.SetLinkRate(site, linkMbit))
	return func() { f.requireNoError(f.SetLinkRate(site, 1000)) }
}

// replaceFiles gives the paths new inodes, so that running reads continue with the old ones.
func (f fixture) replaceFiles(contents files) {
	for path := range contents {
		f.removePath(path)
	}
	f.writeFiles(contents)
}

// shareWithMember returns the user of site.
func (f fixture) shareWithMember(site string, contents files) fixture {
	f.shareFiles(contents)
	f.runCommand("grant study researcher@" + site)
	return f.asUser(site)
}

// Bug: resume_refetches_zero_padded_blocks.
func testResumedFetchKeepsPaddedBlocks(f fixture) {
	const blockSize, blockCount = 256 << 10, 32
	var content []byte
	for range blockCount {
		content = append(append(content, generateContent(blockSize-512)...), make([]byte, 512)...)
	}
	member, outputDirectory := f.shareWithMember(partnerSite, files{"records": string(content)}), f.t.TempDir()
	countPresentBlocks := func() (presentCount int) {
		for _, path := range f.matchPaths(outputDirectory, "*", "*.partial") {
			data, _ := os.ReadFile(path)
			for end := blockSize; end <= len(data); end += blockSize {
				if bytes.Equal(data[end-blockSize:end], content[end-blockSize:end]) {
					presentCount++
				}
			}
		}
		return presentCount
	}
	liftLimit := f.limitLink(partnerSite, 8)
	fetch := member.startCommand("fetch study:", outputDirectory)
	f.pollUntil(50*time.Millisecond, time.Minute, "a quarter has arrived", func() bool { return countPresentBlocks() >= blockCount/4 })
	fetch.interrupt()
	fetch.waitForResult()
	liftLimit()
	presentCount := countPresentBlocks()
	require.Positive(f.t, presentCount, "the first fetch has ended")
	require.LessOrEqual(f.t, decodeOutput[counts](member, "fetch study:", outputDirectory).OriginBytes/blockSize, blockCount-presentCount/2)
}

// Bug: slow_project_protect_supersedes_later_one.
func testSlowProtectKeepsLaterVersion(f fixture) {
	f.shareFiles(files{"notes": "version 1", "raw": generateContent(16 << 20)})
	liftLimit := f.limitLink(f.site, 10)
	first := f.startCommand("protect study:")
	f.asUser(partnerSite).waitForReservation()
	time.Sleep(time.Second) // The agent reads the file after the reservation.
	f.replaceFiles(files{"notes": "version 2"})
	f.runCommands("project update study", "protect study:survey/notes")
	liftLimit()
	first.waitForResult()
	f.requireOutput("version 2", "cat survey:notes --snapshot 0")
}

// The first small protect makes the long one repeat its stage, which then finds a second large file.
//
// Bug: small_protect_waits_for_rescan_upload.
func testSmallProtectOvertakesRepeatedStage(f fixture) {
	const firstSize, secondSize = 5 << 20, 32 << 20
	protectDuringUpload := func(size int, prepare func()) {
		f.pollUntil(100*time.Millisecond, 2*time.Minute, "a large stripe is reserved", func() bool {
			stripes := listRows[stripe](f.asAdmin(partnerSite), "stripe list --reserved")
			return slices.ContainsFunc(stripes, func(listed stripe) bool { return listed.State == "reserved" && listed.PayloadBytes >= size })
		})
		prepare()
		f.writeFiles(files{"notes": generateContent(100)})
		f.runCommand("protect survey:notes")
	}
	f.publishFiles(files{"raw/first": generateContent(firstSize)})
	liftLimit := f.limitLink(f.site, 16)
	long := f.startCommand("protect survey:raw")
	protectDuringUpload(firstSize, func() { f.writeFiles(files{"raw/second": generateContent(secondSize)}) })
	protectDuringUpload(secondSize, func() {})
	require.False(f.t, f.getEntry("survey:raw/second").Durable, "the small protect has waited for the upload")
	liftLimit()
	long.requireExit(0)
}

func (f fixture) openClient() *client.Client {
	opened, err := client.Open(f.profile, client.Options{})
	f.requireNoError(err)
	f.t.Cleanup(func() { opened.Close() })
	return opened
}

// Bug: read_ignores_copy_saved_after_open.
func testOpenFileUsesLaterCopy(f fixture) {
	member := f.shareWithMember(partnerSite, files{"table": "content", "README": "text"})
	file, err := member.openClient().OpenFile(f.t.Context(), client.Target{Name: f.project, Path: f.collection + "/table"}, client.OpenOptions{})
	f.requireNoError(err)
	f.runCommand("protect survey:")
	f.removePath("table")
	var actual strings.Builder
	_, err = file.WriteRange(f.t.Context(), &actual, 0, uint64(len("content")))
	f.requireNoError(err)
	require.Equal(f.t, "content", actual.String())
}

// Bug: list_paging_repeats_directories.
func testPagesListDirectoryOnce(f fixture) {
	f.publishFiles(files{"run/output": "1", "run.log": "2", "summary": "3"})
	reader, expected := f.openClient(), []string{"run", "run.log", "summary"}
	for index, startAfter := range append([]string{""}, expected...) {
		var actual []string
		for listed, err := range reader.List(f.t.Context(), client.Target{Name: f.collection}, client.ListOptions{StartAfter: startAfter}) {
			f.requireNoError(err)
			actual = append(actual, listed.Path)
		}
		require.Equal(f.t, strings.Join(expected[index:], " "), strings.Join(actual, " "), "after %q", startAfter)
	}
}

// The profile reaches every site without a proxy, and its own site is partitioned.
//
// Bug: open_client_misses_writes_of_its_profile.
func testOpenClientSeesWritesOfItsProfile(f fixture) {
	f = f.asUser("site03")
	settingsPath := filepath.Join(f.profile, "profile.toml")
	settings, err := os.ReadFile(settingsPath)
	f.requireNoError(err, os.WriteFile(settingsPath, regexp.MustCompile(`.*proxy.*\n`).ReplaceAll(settings, nil), 0o600))
	f.shareFiles(files{"a": "a", "b": "b"})
	reader, target := f.openClient(), client.Target{Name: f.project, Path: f.collection + "/a"}
	_, _, err = reader.Stat(f.t.Context(), target)
	f.requireNoError(err, f.ReplacePartitions([]string{f.site}))
	f.runCommand("project remove study survey/a")
	_, _, err = reader.Stat(f.t.Context(), target)
	require.Error(f.t, err, "Stat returns the removed file")
}
