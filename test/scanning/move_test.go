//go:build linux

package scanning

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// location is a directory, and the profile whose agent publishes it as "survey".
type location struct {
	*simtest.Federation
	t             *testing.T
	profile, root string
}

func startMoveFederation(t *testing.T) *simtest.Federation {
	t.Parallel()
	topology := sim.NewTopology(7)
	topology.RoundTripMS, topology.RetentionPeriod = new(2.0), "1s"
	for i := range topology.Sites {
		topology.Sites[i].DiskCount, topology.Sites[i].Regions = new(3), []string{"world", "north"}
	}
	topology.Sites[6].Regions = []string{"world"}
	return simtest.Start(t, topology)
}

var surveyFiles = map[string][]byte{
	"kept": simtest.GenerateBytes(1, 3<<20), "raw/released": simtest.GenerateBytes(2, 300_000), "private/key": []byte("key"),
}

func newLocation(t *testing.T, federation *simtest.Federation, site, directory string) *location {
	return &location{federation, t, federation.GetUserProfile(site), federation.WriteFiles(t, directory, surveyFiles)}
}

// startSecondAgent gives l a copy of its profile with another agent.
func (l *location) startSecondAgent() {
	machine, profile := l.t.TempDir(), l.t.TempDir()
	require.NoError(l.t, os.CopyFS(profile, os.DirFS(l.profile)))
	l.profile = profile
	configPath := filepath.Join(machine, "agent.toml")
	l.requireExit(0, "agent", "enroll", "--name", "second", "--publish-root", l.PublishRoot, "--config", configPath,
		"--state-dir", filepath.Join(machine, "state"))
	agent := l.NewCommand(l.t.Context(), profile, "serve", "agent", "--config", configPath)
	require.NoError(l.t, agent.Start())
	l.t.Cleanup(func() { _ = agent.Wait() })
}

func (l *location) requireExit(expectedCode int, arguments ...string) sim.CommandResult {
	l.t.Helper()
	return l.RequireExit(l.t, expectedCode, l.profile, arguments...)
}

func (l *location) requirePublish(expectedCode int, flags ...string) (stderr string) {
	l.t.Helper()
	return string(l.requireExit(expectedCode, append([]string{"publish", l.root, "--name", "survey"}, flags...)...).Stderr)
}

func (l *location) writeFile(path, text string) {
	require.NoError(l.t, os.WriteFile(filepath.Join(l.root, path), []byte(text), 0o644))
}

func (l *location) requirePaths(expected ...string) {
	l.t.Helper()
	var actual []string
	for _, listed := range simtest.DecodeLines[entry](l.t, l.requireExit(0, "find", "survey:", "--json")) {
		actual = append(actual, listed.Path)
	}
	require.ElementsMatch(l.t, expected, actual)
}

func (l *location) requireContent(target, source string, expected []byte) {
	l.t.Helper()
	require.True(l.t, bytes.Equal(expected, l.requireExit(0, "cat", target, "--source", source).Stdout), "%s differs", target)
}

func (l *location) listFragmentPaths() []string {
	paths, err := filepath.Glob(filepath.Join(l.Directory, "sites", "*", "*", "fragments", "*", "*"))
	require.NoError(l.t, err)
	require.NotEmpty(l.t, paths)
	return paths
}

func TestTransferredCollectionIsPublishedSavedAndCompactedAfterAMove(t *testing.T) {
	federation := startMoveFederation(t)
	former, next := newLocation(t, federation, owner, "former"), newLocation(t, federation, "site02", "next")
	former.requirePublish(0, "--exclude", filepath.Join(former.root, "private"), "--region", "north")
	former.requireExit(0, "protect", "survey:")
	fragmentPaths := former.listFragmentPaths()
	next.requirePublish(3, "--move")
	former.requireExit(0, "transfer", "survey", sim.GetUser("site02"))
	former.requirePublish(3, "--move")
	require.Contains(t, next.requirePublish(1), "--move")

	for range 2 {
		next.requirePublish(0, "--move")
	}

	next.requirePaths("kept", "raw/released")
	next.requireExit(0, "protect", "survey:")
	require.Equal(t, fragmentPaths, next.listFragmentPaths(), "saved content was uploaded again")
	next.writeFile("added", "added")
	next.requireExit(0, "protect", "survey:")
	next.requireContent("survey:added", "origin", []byte("added"))
	next.requireExit(0, "unprotect", "survey:raw/released")
	simtest.WaitUntil(t, func() error {
		if bytes.Contains(next.requireExit(0, "stat", "survey:raw/released", "--json").Stdout, []byte("delete_after")) {
			return errors.New("the released copy is still listed")
		}
		return nil
	})
	next.requireExit(0, "compact", "survey")
	for _, path := range next.listFragmentPaths() {
		require.NotContains(t, fragmentPaths, path)
		require.NotContains(t, path, "site07", "a fragment is outside the collection's region")
	}
	next.requireContent("survey:kept", "durable", surveyFiles["kept"])
}

func TestMoveFencesTheFormerAgentAndDeletesNothingUnconfirmed(t *testing.T) {
	federation := startMoveFederation(t)
	former, next := newLocation(t, federation, owner, "former"), newLocation(t, federation, owner, "next")
	next.startSecondAgent()
	next.requirePublish(3, "--move")
	former.requirePublish(0, "--exclude", "private/")
	former.requireExit(0, "unpublish", "survey")
	former.requirePublish(0)
	former.requireExit(0, "publish", federation.WriteFiles(t, "other", map[string][]byte{"file": nil}), "--name", "other")
	former.requireExit(0, "project", "create", "study")
	former.requireExit(0, "project", "add", "study", "survey:", "other:")
	former.requireExit(0, "grant", "study", sim.GetUser("site03"))
	member := &location{Federation: federation, t: t, profile: federation.GetUserProfile("site03")}

	require.NoError(t, os.RemoveAll(filepath.Join(next.root, "raw")))
	next.writeFile("scratch", "scratch")
	next.requirePublish(2, "--move", "--dry-run")
	require.Contains(t, next.requirePublish(1, "--move", "--exclude", "scratch"), "--confirm-deletions")
	next.writeFile("raw", "a file instead of the directory")
	next.requirePublish(1)
	next.requirePaths("kept", "raw/released")
	next.requirePublish(0, "--confirm-deletions")
	require.NoError(t, os.Remove(filepath.Join(next.root, "raw")))
	next.writeFile("added", "by the next agent")
	next.requirePublish(0)
	next.requirePaths("added", "kept")

	// The project's protect reaches the former agent before and after a refused batch has told it of the move.
	former.requireExit(0, "project", "update", "study")
	former.requireExit(0, "protect", "study:")
	former.writeFile("added", "by the former agent")
	former.waitForLog(owner, "does not publish collection")
	require.Contains(t, former.requirePublish(1), "--move")
	former.requireExit(0, "project", "update", "study")
	former.requireExit(0, "protect", "study:")
	for _, source := range []string{"origin", "durable"} {
		member.requireContent("study:survey/added", source, []byte("by the next agent"))
	}

	// The former agent's cache still has the index as it left it.
	former.requirePublish(0, "--move")
	former.requirePaths("added", "kept", "raw/released")
	former.requireContent("survey:added", "origin", []byte("by the former agent"))
	next.requirePublish(1)

	require.NoError(t, os.Rename(former.root, former.root+"-renamed"))
	former.root += "-renamed"
	former.requirePublish(1)
	former.requirePublish(0, "--move")
	former.writeFile("notified", "notified")
	simtest.WaitUntil(t, func() error { return former.RunJSON(t.Context(), former.profile, &entry{}, "stat", "survey:notified") })
}

func (l *location) waitForLog(site, text string) (log []byte) {
	simtest.WaitUntil(l.t, func() error {
		if log, _ = os.ReadFile(filepath.Join(l.Directory, "logs", site+"-agent.log")); !bytes.Contains(log, []byte(text)) {
			return fmt.Errorf("the agent of %s has not logged %q", site, text)
		}
		return nil
	})
	return log
}

func TestCollectionOfALostSiteMovesToARestoredDirectory(t *testing.T) {
	const nextSite = "site02"
	federation := startMoveFederation(t)
	former := newLocation(t, federation, owner, "former")
	former.requirePublish(0)
	former.requireExit(0, "protect", "survey:")
	require.NoError(t, federation.DestroyTarget(t.Context(), owner))
	require.NoError(t, os.RemoveAll(former.root))
	federation.RunAsAdmin(t, nextSite, "site", "declare-lost", owner)
	for siteNumber := 2; ; siteNumber++ {
		administrator := federation.GetAdminProfile(fmt.Sprintf("site%02d", siteNumber))
		_, err := federation.RunCommand(t.Context(), administrator, "transfer", "survey", sim.GetUser(nextSite))
		if err == nil {
			break
		}
		require.ErrorContains(t, err, "is recorded")
	}
	next := &location{federation, t, federation.GetUserProfile(nextSite), filepath.Join(federation.PublishRoot, "next")}
	next.requireExit(0, "fetch", "survey:", next.root, "--source", "durable")

	next.requirePublish(0, "--move")

	require.NoError(t, federation.KillTarget(t.Context(), nextSite+"-agent"))
	next.writeFile("added", "added")
	require.NoError(t, federation.StartTarget(t.Context(), nextSite+"-agent"))
	next.requireContent("survey:kept", "origin", surveyFiles["kept"])
	waitUntilRepaired := func() {
		simtest.WaitUntil(t, func() error {
			return federation.RunJSON(t.Context(), federation.GetAdminProfile(nextSite), &struct{}{}, "fsck")
		})
	}
	waitUntilRepaired()
	lostPaths, err := filepath.Glob(filepath.Join(next.listFragmentPaths()[0], "../../../../*/fragments/*/*"))
	require.NoError(t, err)
	for _, path := range lostPaths {
		require.NoError(t, os.Remove(path))
	}
	waitUntilRepaired()
	// The new agent regenerates the group from its originals, and reads less than one block from the stores.
	for _, match := range regexp.MustCompile(`read_bytes=(\d+)`).FindAllSubmatch(next.waitForLog(nextSite, "read_bytes="), -1) {
		readBytes, err := strconv.Atoi(string(match[1]))
		require.NoError(t, err)
		require.Less(t, readBytes, len(surveyFiles["kept"])/100)
	}
	next.requireExit(0, "protect", "survey:")
	next.requireContent("survey:added", "durable", []byte("added"))
}
