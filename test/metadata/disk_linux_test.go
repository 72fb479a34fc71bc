package metadata_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	owner     = "site01"
	fileCount = 3001
	// largeTableSize selects tables in which a tenth of the size is more than a block.
	largeTableSize = 64 << 10
)

// federation has five sites and the collection "data".
type federation struct{ *simtest.Federation }

func (f federation) getPath(site string, elements ...string) string {
	return filepath.Join(append([]string{f.Directory, "sites", site}, elements...)...)
}

func (f federation) getPID(t *testing.T, site, role string) int {
	status, err := f.GetStatus()
	require.NoError(t, err)
	processes := status.Sites[slices.IndexFunc(status.Sites, func(s sim.SiteStatus) bool { return s.Name == site })].Processes
	return processes[slices.IndexFunc(processes, func(p sim.ProcessStatus) bool { return p.Role == role })].PID
}

type replicaStatus struct {
	MirrorCount int `json:"mirror_count"`
	Groups      []struct {
		Group, Leader, Digest string
		AppliedIndex          uint64 `json:"applied_index"`
	}
}

func (f federation) getReplicaStatus(t *testing.T, site string, flags ...string) (status replicaStatus, err error) {
	err = f.RunJSON(t.Context(), f.GetAdminProfile(site), &status, append([]string{"core", "status"}, flags...)...)
	return status, err
}

// waitForReplica waits until site has two mirrors and the owner's indexes, and compares their digests.
func (f federation) waitForReplica(t *testing.T, site string) {
	simtest.WaitUntil(t, func() error {
		require.NotZero(t, f.getPID(t, site, "core"), "the core of %s has exited", site)
		expected, expectedErr := f.getReplicaStatus(t, owner, "--digest")
		actual, err := f.getReplicaStatus(t, site, "--digest")
		if err = errors.Join(err, expectedErr); err != nil {
			return err
		}
		for i, group := range actual.Groups {
			if actual.MirrorCount != 2 || group.AppliedIndex != expected.Groups[i].AppliedIndex {
				return fmt.Errorf("%s has %d mirrors and %+v, expected %+v", site, actual.MirrorCount, group, expected.Groups[i])
			}
			require.Equal(t, expected.Groups[i].Digest, group.Digest, "%s at %s", group.Group, site)
		}
		return nil
	})
}

// stopCore ends a core in order, which moves its state from memory to tables.
func (f federation) stopCore(t *testing.T, site string) {
	require.NoError(t, syscall.Kill(f.getPID(t, site, "core"), syscall.SIGTERM))
	simtest.WaitUntil(t, func() error {
		if f.getPID(t, site, "core") != 0 {
			return errors.New("the core is still running")
		}
		return nil
	})
}

// waitUntilAnswering does not read the index, which would put its blocks into the cache.
func (f federation) waitUntilAnswering(t *testing.T, site string) {
	simtest.WaitUntil(t, func() error {
		require.NotZero(t, f.getPID(t, site, "core"), "the core of %s has exited", site)
		_, err := f.getReplicaStatus(t, site)
		return err
	})
}

// flipBits damages each file beneath directory that has at least minSize bytes.
func flipBits(t *testing.T, directory string, minSize int64, positions ...float64) {
	flippedCount := 0
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() >= minSize {
			flippedCount++
			for _, position := range positions {
				err = errors.Join(err, sim.FlipBit(path, position))
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // A node has removed it.
		}
		return err
	}))
	require.Positive(t, flippedCount)
}

// requireProject pins all files in a new project, and lists them at site.
func (f federation) requireProject(t *testing.T, project, site string) {
	f.RunAsUser(t, owner, "project", "create", project)
	f.RunAsUser(t, owner, "project", "add", project, "data:raw", "data:raw.md")
	f.RunAsUser(t, owner, "grant", project, sim.GetUser(site))
	entries := simtest.DecodeLines[struct{ Type string }](t, f.RunAsUser(t, site, "ls", "-r", "--json", project+":"))
	files := slices.DeleteFunc(entries, func(entry struct{ Type string }) bool { return entry.Type != "file" })
	require.Equal(t, fileCount, len(files))
	f.RunAsUser(t, site, "fetch", project+":data/raw.md", t.TempDir())
}

func (f federation) checkWarning(t *testing.T, kind, directory string, isExpected bool) error {
	var status struct {
		Warnings []struct{ Kind, Message string }
	}
	if err := f.RunJSON(t.Context(), f.GetAdminProfile(owner), &status, "status"); err != nil {
		return err
	}
	if isExpected != slices.ContainsFunc(status.Warnings, func(warning struct{ Kind, Message string }) bool {
		return warning.Kind == kind && strings.Contains(warning.Message, directory) && strings.Contains(warning.Message, "not respond")
	}) {
		return fmt.Errorf("expected a warning %s about %q: %t; got %+v", kind, directory, isExpected, status.Warnings)
	}
	return nil
}

// hangUntilWarned replaces a file that a node reads periodically by a FIFO, whose opening blocks.
func (f federation) hangUntilWarned(t *testing.T, kind, directory, name string) (wakeUp func()) {
	path, pipe := filepath.Join(directory, name), filepath.Join(f.Directory, "pipe-"+kind)
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	simtest.WaitUntil(t, func() error {
		// The node may replace the file before it next reads it.
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			require.NoError(t, errors.Join(os.Link(pipe, pipe+".link"), os.Rename(pipe+".link", path)))
		}
		return f.checkWarning(t, kind, directory, true)
	})
	return func() {
		opened, err := os.OpenFile(pipe, os.O_RDWR, 0)
		require.NoError(t, errors.Join(err, os.Remove(path), opened.Close()))
		simtest.WaitUntil(t, func() error { return f.checkWarning(t, kind, directory, false) })
	}
}

func TestDamagedAndHungMetadataDisks(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(5)
	for index := range topology.Sites {
		topology.Sites[index].DiskCount = new(4)
	}
	f := federation{simtest.Start(t, topology)}
	files := map[string][]byte{"raw.md": []byte("notes")}
	for index := range fileCount - 1 {
		files[fmt.Sprintf("raw/%04d", index)] = fmt.Append(nil, index)
	}
	f.RunAsUser(t, owner, "publish", f.WriteFiles(t, "data", files), "--name", "data")
	restartWithTables := func(t *testing.T, site string) {
		f.waitForReplica(t, site)
		f.stopCore(t, site)
		require.NoError(t, f.StartTarget(t.Context(), site))
		f.waitUntilAnswering(t, site)
	}

	t.Run("a bit flip in an index table forks no replica", func(t *testing.T) {
		restartWithTables(t, "site02")
		flipBits(t, f.getPath("site02", "metadata1", "core", "raft", "index"), largeTableSize, 0.2, 0.45)
		f.requireProject(t, "one-flip", "site02")
		f.waitForReplica(t, "site02")
	})

	t.Run("different bad blocks on both disks are repaired", func(t *testing.T) {
		restartWithTables(t, "site03")
		flipBits(t, f.getPath("site03", "metadata1", "core", "raft", "index"), largeTableSize, 0.1, 0.5)
		flipBits(t, f.getPath("site03", "metadata2", "core", "raft", "index"), largeTableSize, 0.3, 0.7)
		f.requireProject(t, "two-flips", "site03")
		f.waitForReplica(t, "site03")
	})

	t.Run("a bit flip in every file of one disk", func(t *testing.T) {
		f.requireProject(t, "before", "site04")
		flipBits(t, f.getPath("site04", "metadata1"), 0, 0.5)
		f.requireProject(t, "running", "site04")
		f.waitForReplica(t, "site04")
		require.NoError(t, f.KillTarget(t.Context(), "site04"))
		flipBits(t, f.getPath("site04", "metadata1"), 0, 0.25)
		require.NoError(t, f.StartTarget(t.Context(), "site04"))
		f.waitForReplica(t, "site04")
		f.requireProject(t, "restarted", "site04")
	})

	t.Run("a hung disk at the leader is named and left out until it wakes up", func(t *testing.T) {
		var leader string
		simtest.WaitUntil(t, func() error {
			status, err := f.getReplicaStatus(t, owner)
			if err != nil || status.Groups[0].Leader == "" {
				return errors.Join(err, errors.New("the access group has no leader"))
			}
			leader = status.Groups[0].Leader
			return nil
		})
		gatewayFiles, err := filepath.Glob(f.getPath(leader, "metadata1", "gateway", "state", "[a-z]*"))
		require.NoError(t, err)
		wakeUpCore := f.hangUntilWarned(t, "metadata_disk", f.getPath(leader, "metadata1", "core", "raft"), "MIRROR")
		wakeUpGateway := f.hangUntilWarned(t, "state_directory", f.getPath(leader, "metadata1", "gateway"),
			filepath.Join("state", filepath.Base(gatewayFiles[0])))
		f.RunAsUser(t, leader, "project", "create", "at-leader")
		f.requireProject(t, "hung", "site05")
		wakeUpCore()
		wakeUpGateway()
		f.waitForReplica(t, leader)
	})
}
