// Package sharing tests versions, projects, expiry, transfer and auditing on real processes.
package sharing

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const owner, reader, other = "site01", "site02", "site03"

func TestMain(m *testing.M) { simtest.RunTests(m) }

// study is a federation in which the owner has published and protected the collection "data", and
// granted all of it to the reader through the project "study".
type study struct {
	*simtest.Federation
	t    *testing.T
	root string
}

func startStudy(t *testing.T) *study {
	t.Parallel()
	s := &study{Federation: simtest.Start(t, sim.NewTopology(6)), t: t}
	s.root = s.WriteFiles(t, "data", map[string][]byte{"kept.csv": []byte("kept"), "raw/changed.csv": []byte("first"), "raw/deleted.bin": []byte("deleted")})
	s.RunAsUser(t, owner, "publish", s.root, "--name", "data")
	s.RunAsUser(t, owner, "protect", "data:")
	s.RunAsUser(t, owner, "project", "create", "study")
	s.RunAsUser(t, owner, "project", "add", "study", "data:")
	s.RunAsUser(t, owner, "grant", "study", sim.GetUser(reader))
	return s
}

func (s *study) requireExit(expectedCode int, site string, arguments ...string) {
	s.t.Helper()
	s.RequireExit(s.t, expectedCode, s.GetUserProfile(site), arguments...)
}

func (s *study) requireContent(expected, site string, arguments ...string) {
	s.t.Helper()
	require.Equal(s.t, expected, string(s.RunAsUser(s.t, site, append([]string{"cat"}, arguments...)...).Stdout))
}

type entry struct {
	Path, State, Hash string
	Size              int
	Durable           bool
}

// listEntries returns the output of ls or find as "PATH SIZE STATE DURABLE".
func (s *study) listEntries(site string, arguments ...string) (lines []string) {
	for _, e := range simtest.DecodeLines[entry](s.t, s.RunAsUser(s.t, site, append(arguments, "--json")...)) {
		lines = append(lines, fmt.Sprint(e.Path, " ", e.Size, " ", e.State, " ", e.Durable))
	}
	return lines
}

func (s *study) changeSource() {
	s.WriteFiles(s.t, "data", map[string][]byte{"raw/changed.csv": []byte("second")})
	require.NoError(s.t, os.Remove(filepath.Join(s.root, "raw/deleted.bin")))
	s.RunAsUser(s.t, owner, "publish", s.root, "--name", "data")
}

func TestDurableVersionsStayListedGrantableAndRestorable(t *testing.T) {
	s := startStudy(t)
	protectedAt := s.RequireLastSnapshotTime(t, owner, "data").Format(time.RFC3339Nano)
	s.changeSource()
	require.Equal(t, []string{
		"kept.csv 4 current true", "raw/changed.csv 6 current false", "raw/changed.csv 5 superseded true", "raw/deleted.bin 7 superseded true",
	}, s.listEntries(owner, "ls", "-r", "--versions", "data:"))
	require.Equal(t, []string{"raw/changed.csv 6 current false"}, s.listEntries(owner, "find", "data:", "--name", "*.csv", "--min-size", "5"))
	s.RunAsUser(t, owner, "protect", "data:")
	s.requireContent("second", owner, "data:raw/changed.csv")
	s.requireExit(3, owner, "cat", "data:raw/deleted.bin")
	s.requireContent("first", reader, "study:data/raw/changed.csv")
	s.RunAsUser(t, owner, "project", "update", "study")
	s.requireContent("second", reader, "study:data/raw/changed.csv")

	// Unpublishing stops the origin, and keeps the originals and every durable version.
	s.RunAsUser(t, owner, "unpublish", "data")
	require.FileExists(t, filepath.Join(s.root, "kept.csv"))
	s.requireExit(3, owner, "ls", "-r", "data:")
	s.requireExit(5, reader, "fetch", "study:", t.TempDir(), "--source", "origin")
	s.requireContent("kept", reader, "study:data/kept.csv")
	output := t.TempDir()
	s.RunAsUser(t, owner, "fetch", "data:", output, "--at", protectedAt)
	for path, expected := range map[string]string{"kept.csv": "kept", "raw/changed.csv": "first", "raw/deleted.bin": "deleted"} {
		actual, err := os.ReadFile(filepath.Join(output, path))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
	s.RunAsUser(t, owner, "project", "create", "archive")
	s.RunAsUser(t, owner, "project", "add", "archive", "data:raw/deleted.bin")
	s.RunAsUser(t, owner, "grant", "archive", sim.GetUser(other))
	s.requireContent("deleted", other, "archive:data/raw/deleted.bin")

	s.RunAsUser(t, owner, "publish", s.root, "--name", "data")
	require.Equal(t, []string{"kept.csv 4 current true", "raw/changed.csv 6 current true"}, s.listEntries(owner, "ls", "-r", "data:"))
	s.RunAsUser(t, reader, "fetch", "study:data/kept.csv", t.TempDir(), "--source", "origin")
}

func TestFrozenProjectKeepsItsFiles(t *testing.T) {
	s := startStudy(t)
	s.requireExit(3, reader, "project", "freeze", "study")
	s.RunAsUser(t, owner, "project", "freeze", "study")
	manifest := s.RunAsUser(t, reader, "project", "manifest", "study").Stdout
	require.NotEmpty(t, manifest)
	s.changeSource()
	s.requireExit(3, owner, "project", "update", "study")
	s.requireExit(3, owner, "project", "add", "study", "data:")
	s.requireExit(3, reader, "project", "remove", "study", "data/kept.csv")
	result, _ := s.RunCommand(t.Context(), s.GetUserProfile(owner), "unprotect", "data:raw/deleted.bin")
	require.NotZero(t, result.ExitCode)
	require.Contains(t, string(result.Stderr), "frozen")
	require.Equal(t, manifest, s.RunAsUser(t, reader, "project", "manifest", "study").Stdout)
	s.requireContent("deleted", reader, "study:data/raw/deleted.bin")
	s.RunAsUser(t, owner, "revoke", "study", sim.GetUser(reader))
	s.requireExit(3, reader, "cat", "study:data/kept.csv")
}

func TestExpiryDisablingAndTransferEndAccess(t *testing.T) {
	s := startStudy(t)
	s.RunAsUser(t, owner, "grant", "study", sim.GetUser(other), "--expires", "1h")
	s.requireContent("kept", other, "study:data/kept.csv")
	simtest.WaitUntil(t, func() error {
		_, err := s.RunCommand(t.Context(), s.GetUserProfile(owner), "grant", "study", sim.GetUser(other), "--expires", "2s")
		return err
	})
	simtest.WaitUntil(t, func() error {
		if result, _ := s.RunCommand(t.Context(), s.GetUserProfile(other), "cat", "study:data/kept.csv"); result.ExitCode != 3 {
			return fmt.Errorf("cat exits with %d, expected 3", result.ExitCode)
		}
		return nil
	})

	s.RunAsAdmin(t, reader, "user", "disable", "researcher")
	for _, source := range []string{"origin", "durable"} {
		s.requireExit(3, reader, "fetch", "study:", t.TempDir(), "--source", source)
	}
	s.RunAsAdmin(t, reader, "user", "enable", "researcher", "--keep-credentials")
	s.requireContent("kept", reader, "study:data/kept.csv")

	s.requireExit(3, reader, "transfer", "study", sim.GetUser(reader))
	for _, name := range []string{"study", "data"} {
		s.RunAsUser(t, owner, "transfer", name, sim.GetUser(other))
	}
	s.requireExit(3, owner, "cat", "study:data/kept.csv")
	s.requireExit(3, owner, "cat", "data:kept.csv")
	for _, source := range []string{"origin", "durable"} {
		s.RunAsUser(t, other, "fetch", "data:", t.TempDir(), "--source", source)
	}
	s.RunAsUser(t, other, "revoke", "study", sim.GetUser(reader))
	s.requireExit(3, reader, "cat", "study:data/kept.csv")

	// Two of six sites transfer what an absent owner left.
	s.RunAsAdmin(t, other, "user", "disable", "researcher")
	s.RequireExit(t, 3, s.GetAdminProfile(other), "transfer", "data", sim.GetUser(reader))
	s.requireExit(3, reader, "cat", "data:kept.csv")
	s.RunAsAdmin(t, owner, "transfer", "data", sim.GetUser(reader))
	s.requireContent("kept", reader, "data:kept.csv")
}

// fetchThroughOwnCores returns the time before a fetch that only the cores of the reader and of the agent have authorized.
// A client fails over from a slow core, and the record is then in the log of another site.
func (s *study) fetchThroughOwnCores() (start string) {
	type record struct{ Action, Site string }
	expected := []record{{"fetch", reader}, {"read-origin", owner}}
	simtest.WaitUntil(s.t, func() error {
		start = time.Now().Format(time.RFC3339Nano)
		s.RunAsUser(s.t, reader, "fetch", "study:data/kept.csv", s.t.TempDir(), "--source", "origin")
		records := simtest.DecodeLines[record](s.t, s.RunAsUser(s.t, owner, "audit", "study", "--since", start, "--json"))
		for _, read := range expected {
			require.True(s.t, slices.ContainsFunc(records, func(r record) bool { return r.Action == read.Action }), "%v lacks %s", records, read.Action)
		}
		if slices.ContainsFunc(records, func(r record) bool { return !slices.Contains(expected, r) }) {
			return fmt.Errorf("the records are %v, expected %v", records, expected)
		}
		return nil
	})
	return start
}

func TestFetchThatFailsOverIsAuditedAtTheOtherSite(t *testing.T) {
	s := startStudy(t)
	require.NoError(t, s.KillTarget(t.Context(), reader+"-core"))
	s.RunAsUser(t, reader, "fetch", "study:data/kept.csv", t.TempDir(), "--source", "origin")
	result, _ := s.RunCommand(t.Context(), s.GetUserProfile(owner), "audit", "study", "--json")
	type record struct{ User, Action string }
	require.Contains(t, simtest.DecodeLines[record](t, result), record{sim.GetUser(reader), "fetch"})
}

func TestAuditSurvivesRestartAndNamesUnreachableSites(t *testing.T) {
	s := startStudy(t)
	start := s.fetchThroughOwnCores()
	s.requireExit(3, reader, "audit", "study")
	s.RunAsUser(t, owner, "revoke", "study", sim.GetUser(reader))
	s.requireExit(3, reader, "cat", "study:data/kept.csv")
	require.NoError(t, s.KillTarget(t.Context(), reader+"-core"))
	require.NoError(t, s.WipeDisk(reader, "metadata1"))

	type record struct {
		User, Action string
		Paths        []string
	}
	readAudit := func() (lines []string, warnings string) {
		result, _ := s.RunCommand(t.Context(), s.GetUserProfile(owner), "audit", "study", "--since", start, "--json")
		for _, r := range simtest.DecodeLines[record](t, result) {
			lines = append(lines, fmt.Sprint(r.User, " ", r.Action, " ", r.Paths))
		}
		return lines, string(result.Stderr)
	}
	expected := []string{"researcher@site02 fetch [data/kept.csv]", "researcher@site02 read-origin [data/kept.csv]", "researcher@site01 revoke []"}
	lines, warnings := readAudit()
	require.Equal(t, expected[1:], lines)
	require.Contains(t, warnings, reader)

	require.NoError(t, s.StartTarget(t.Context(), reader+"-core"))
	simtest.WaitUntil(t, func() error {
		if lines, warnings := readAudit(); !slices.Equal(expected, lines) || warnings != "" {
			return fmt.Errorf("audit printed %q and %q, expected %q", lines, warnings, expected)
		}
		return nil
	})
}

func TestCollectionAuditIsCompleteOrFails(t *testing.T) {
	s := startStudy(t)
	s.RunAsUser(t, owner, "unprotect", "data:kept.csv")
	require.Contains(t, string(s.RunAsAdmin(t, reader, "status").Stdout), "1 file versions of data")
	undo := []string{"unprotect", "--undo", "data:"}
	s.RequireExit(t, 3, s.GetAdminProfile(reader), undo...)
	user, _, _ := strings.Cut(sim.GetUser(owner), "@")
	s.RunAsAdmin(t, owner, "user", "disable", user)
	s.RequireExit(t, 3, s.GetAdminProfile(reader), "unprotect", "data:")
	s.RunAsAdmin(t, owner, undo...)
	require.NotContains(t, string(s.RunAsAdmin(t, reader, "status").Stdout), "Released")
	s.RequireExit(t, 3, s.GetAdminProfile(owner), "transfer", "data", sim.GetUser(reader)) // the first of two approvals
	s.RunAsAdmin(t, reader, "transfer", "data", sim.GetUser(reader))

	requireActions := func() {
		var actions []string
		for _, r := range simtest.DecodeLines[struct{ Name, Action string }](t, s.RunAsUser(t, reader, "audit", "data", "--json")) {
			actions = append(actions, r.Name+" "+r.Action)
		}
		require.Subset(t, actions, []string{"study add", "study grant", "data protect", "data unprotect", "data undo-unprotect"})
	}
	requireActions()
	status, err := s.GetStatus()
	require.NoError(t, err)
	for _, disk := range status.Sites[0].Disks {
		if disk.Holds != "metadata" {
			continue
		}
		path := disk.Path
		require.NoError(t, s.WipeDisk(owner, disk.ID))
		simtest.WaitUntil(t, func() error {
			segments, _ := filepath.Glob(filepath.Join(path, "core", "audit", "*.audit"))
			logFiles, _ := filepath.Glob(filepath.Join(path, "core", "raft", "log", "*"))
			// The label follows the copy. Wiping the other disk before that would destroy the only complete one.
			if _, err := os.Stat(filepath.Join(path, "core", "raft", "MIRROR")); err != nil || len(segments) == 0 || len(logFiles) == 0 {
				return fmt.Errorf("%s has no copy of the audit log and the replica", path)
			}
			return nil
		})
		requireActions()
	}

	require.NoError(t, s.KillTarget(t.Context(), owner+"-core"))
	require.NoError(t, errors.Join(s.WipeDisk(owner, "metadata1"), s.WipeDisk(owner, "metadata2")))
	require.NoError(t, s.StartTarget(t.Context(), owner+"-core"))
	simtest.WaitUntil(t, func() error {
		if result, _ := s.RunCommand(t.Context(), s.GetUserProfile(reader), "audit", "data"); result.ExitCode != 5 {
			require.NotZero(t, result.ExitCode)
			return fmt.Errorf("audit exited with code %d: %s", result.ExitCode, result.Stderr)
		}
		return nil
	})
}
