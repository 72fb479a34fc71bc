package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletedTagReturnsOnlyWithItsLinks(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		setLink := func(target string) {
			require.NoError(t, os.RemoveAll(f.getPath("result")))
			if target != "" {
				require.NoError(t, os.Symlink(target, f.getPath("result")))
			}
			f.runAsOwner("project", "add", "study", "lab:")
		}
		f.runAsOwner("project", "create", "study")
		setLink("notes.txt")
		f.runAsOwner("project", "tag", "study", "v1", "--allow-unprotected")
		f.runAsOwner("project", "tag", "study", "v1", "--delete")
		for _, target := range []string{"runs.txt", ""} {
			setLink(target)
			require.Contains(t, string(f.requireOwnerExit(1, "project", "tag", "study", "v1", "--allow-unprotected").Stderr), "symbolic links")
		}
		setLink("notes.txt")
		f.runAsOwner("project", "tag", "study", "v1", "--allow-unprotected")
	})
}

func TestUpdateKeepsAFileThatWasNamedAfterItsDirectory(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("project", "create", "study")
		f.runAsOwner("project", "add", "study", "lab:runs")
		f.runAsOwner("project", "add", "study", "lab:runs/2026/c.raw")
		f.runAsOwner("protect", "study:")
		f.removeOriginals("runs/2026/c.raw", "runs/2025/a.raw")
		f.runAsOwner("project", "update", "study")
		require.Equal(t, f.files["runs/2026/c.raw"], f.runAsOwner("cat", "study:lab/runs/2026/c.raw").Stdout)
		f.requireOwnerExit(3, "stat", "study:lab/runs/2025/a.raw")

		f.runAsOwner("project", "add", "study", "lab:runs")
		f.requireOwnerExit(3, "stat", "study:lab/runs/2026/c.raw")
	})
}

func TestUpdateMirrorsANamedPathThatChangesItsType(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		const named = "runs/2026/c.raw"
		replacePath := func(filePaths ...string) {
			require.NoError(t, os.RemoveAll(filepath.Join(f.root, named)))
			for _, path := range filePaths {
				require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(f.root, path)), 0o755))
				require.NoError(t, os.WriteFile(filepath.Join(f.root, path), []byte(path), 0o644))
			}
			f.runAsOwner("project", "update", "study")
			for _, path := range filePaths {
				require.Equal(t, path, string(f.runAsOwner("cat", "study:lab/"+path).Stdout))
			}
		}
		f.runAsOwner("project", "create", "study")
		f.runAsOwner("project", "add", "study", "lab:runs")
		f.runAsOwner("project", "add", "study", "lab:"+named)
		replacePath(named + "/first")
		replacePath(named)
		replacePath(named + "/second")
		replacePath()
		f.requireOwnerExit(3, "stat", "study:lab/"+named)

		replacePath(named+"/first", named+"/second")
		f.runAsOwner("project", "add", "study", "lab:"+named+"/first")
		replacePath(named + "/third")
		f.runAsOwner("stat", "study:lab/"+named+"/first")
		f.requireOwnerExit(3, "stat", "study:lab/"+named+"/second")
	})
}
