package storage

import (
	"os"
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
