package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

// A collection's reader gets its current tree, which has a replaced archived version only once its owner has put it back.
func TestReaderGetsNoArchivedVersionThatWasReplaced(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		archivedContent := f.files["notes.txt"]
		f.runAsOwner("archive", "lab:notes.txt")
		f.runAsOwner("grant", "lab", sim.GetUser(readerSite))
		requireReaderContent := func(expected []byte, publishFlags ...string) {
			t.Helper()
			f.runAsOwner(append([]string{"publish", f.root, "--name", "lab"}, publishFlags...)...)
			require.Equal(t, expected, f.fetchFiles(readerSite, "lab:")["notes.txt"])
		}
		f.writeFile("notes.txt", []byte("redacted"))
		f.runAsOwner("protect", "lab:")
		requireReaderContent([]byte("redacted"))
		f.RequireExit(t, 3, f.GetUserProfile(readerSite), "cat", "lab:notes.txt", "--snapshot", "1")
		f.removeOriginals("notes.txt")
		requireReaderContent(nil)
		f.RequireExit(t, 3, f.GetUserProfile(readerSite), "cat", "lab:notes.txt")
		f.runAsOwner("fetch", "lab:notes.txt", f.root, "--snapshot", "0")
		requireReaderContent(archivedContent)
		f.removeOriginals("notes.txt")
		requireReaderContent(archivedContent)

		f.runAsOwner("unprotect", "lab:notes.txt", "--archived")
		requireReaderContent(nil)
		f.runAsOwner("unprotect", "lab:notes.txt", "--undo")
		requireReaderContent(archivedContent)
		requireReaderContent(nil, "--exclude", "notes.txt")
	})
}

func TestOwnerSeesAndRestoresAnArchivedFileThatWasTruncatedBeforeItsDeletion(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		archivedContent := f.files["notes.txt"]
		require.Contains(t, string(f.runAsOwner("archive", "lab:notes.txt").Stdout), "shred")
		f.writeFile("notes.txt", nil)
		f.runAsOwner("protect", "lab:")
		f.removeOriginals("notes.txt")
		f.publishRoot()
		require.Regexp(t, ` DR .* notes.txt`, string(f.runAsOwner("ls", "--versions", "lab:").Stdout))
		f.runAsOwner("fetch", "lab:notes.txt", f.root, "--snapshot", "0")
		f.runAsOwner("archive", "lab:notes.txt")
		f.removeOriginals("notes.txt")
		f.publishRoot()
		require.Equal(t, archivedContent, f.fetchFiles(ownerSite, "lab:")["notes.txt"])
	})
}
