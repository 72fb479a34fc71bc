package model

import (
	"io"
	"path"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/filetree"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// verifyWithdrawals asks for each file that tag has had and tree lacks. It asks by name, and through a
// file that was opened before the withdrawal, which only the serving nodes can refuse.
func (r *run) verifyWithdrawals(tag string, tree filetree.Tree) {
	if r.openedFiles[tag] == nil {
		r.openedFiles[tag] = r.openFiles(tag, tree)
	}
	for filePath, file := range r.openedFiles[tag] {
		if _, exists := tree[filePath]; exists {
			continue
		}
		target := client.Target{Name: project, Path: path.Join(collection, filePath)}
		for _, site := range []string{ownerSite, readerSite} {
			result := r.runAttempt(site, 0, "cat", target.String(), "--tag", tag)
			require.Empty(r.t, result.Stdout, "%s", result)
			require.Equal(r.t, exitNotFound, result.ExitCode, "%s", result)
		}

		byteCount, err := file.WriteRange(r.t.Context(), io.Discard, 0, client.ToEnd)
		require.Zero(r.t, byteCount, "bytes of %q in tag %s", filePath, tag)
		require.Error(r.t, err, "a read of %q in tag %s", filePath, tag)
		r.logEvent("%.60q in tag %s: %.200s", filePath, tag, err)
		delete(r.openedFiles[tag], filePath)
	}
}

// openFiles opens the files of tag that have content, as the reader.
func (r *run) openFiles(tag string, tree filetree.Tree) map[string]*client.File {
	files := map[string]*client.File{}
	for _, filePath := range tree.ListPaths() {
		if !tree[filePath].Mode.IsRegular() {
			continue
		}
		target := client.Target{Name: project, Path: path.Join(collection, filePath), Tag: tag}
		simtest.WaitUntil(r.t, func() error {
			file, err := r.reader.OpenFile(r.t.Context(), target, client.OpenOptions{})
			if err == nil && file.Size > 0 {
				files[filePath] = file
			}
			return err
		})
	}
	return files
}
