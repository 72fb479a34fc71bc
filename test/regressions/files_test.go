package regressions

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/filetree"
)

// files has the content of each relative path.
type files map[string]string

// generateContent returns size incompressible bytes.
func generateContent(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return string(data)
}

// getPath returns a path in the collection's directory.
func (f fixture) getPath(path string) string { return filepath.Join(f.PublishRoot, f.collection, path) }

func (f fixture) requireNoError(errs ...error) {
	f.t.Helper()
	require.NoError(f.t, errors.Join(errs...))
}

// openRoot permits paths that exceed the kernel's limit.
func (f fixture) openRoot(directory string) *os.Root {
	f.requireNoError(os.MkdirAll(directory, 0o755))
	root, err := os.OpenRoot(directory)
	f.requireNoError(err)
	f.t.Cleanup(func() { root.Close() })
	return root
}

func (f fixture) writeFiles(contents files) {
	root := f.openRoot(f.getPath(""))
	for path, content := range contents {
		f.requireNoError(root.MkdirAll(filepath.Dir(path), 0o755), root.WriteFile(path, []byte(content), 0o644))
	}
}

// createUnindexableDirectory makes the scan of a directory beneath path fail, also for root: its path exceeds 8,192 bytes.
func (f fixture) createUnindexableDirectory(path string) {
	f.requireNoError(f.openRoot(f.getPath(path)).MkdirAll(strings.Repeat(strings.Repeat("d", 200)+"/", 42), 0o755))
}

func (f fixture) setLink(path, text string) {
	f.requireNoError(os.RemoveAll(f.getPath(path)), os.Symlink(text, f.getPath(path)))
}

func (f fixture) removePath(path string) { f.requireNoError(os.RemoveAll(f.getPath(path))) }

func (f fixture) publishFiles(contents files, flags ...any) {
	f.t.Helper()
	f.writeFiles(contents)
	f.runCommand("publish --name survey", append(flags, f.getPath(""))...)
}

// protectFiles returns the ID of the snapshot.
func (f fixture) protectFiles(contents files, publishFlags ...any) uint64 {
	f.t.Helper()
	f.publishFiles(contents, publishFlags...)
	return decodeOutput[counts](f, "protect survey:").SnapshotID
}

// shareFiles creates the project with the whole collection.
func (f fixture) shareFiles(contents files) {
	f.t.Helper()
	f.publishFiles(contents)
	f.runCommands("project create study", "project add study survey:")
}

// readFiles returns the regular files beneath directory.
func (f fixture) readFiles(directory string) files {
	tree, err := filetree.Read(directory)
	f.requireNoError(err)
	contents := files{}
	for path, entry := range tree {
		if entry.Mode.IsRegular() {
			data, err := os.ReadFile(filepath.Join(directory, path))
			f.requireNoError(err)
			contents[path] = string(data)
		}
	}
	return contents
}

// fetchFiles runs line, which lacks the output directory, and returns the regular files that it has written.
func (f fixture) fetchFiles(line string, literals ...any) files {
	f.t.Helper()
	outputDirectory := f.t.TempDir()
	f.runCommand(line, append(literals, outputDirectory)...)
	return f.readFiles(outputDirectory)
}

func (f fixture) statFile(path string) fs.FileInfo {
	info, err := os.Stat(path)
	f.requireNoError(err)
	return info
}

// writeTemporaryFile returns the path of a new file.
func (f fixture) writeTemporaryFile(content string) string {
	path := filepath.Join(f.t.TempDir(), "file")
	f.requireNoError(os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (f fixture) matchPaths(patternElements ...string) []string {
	paths, err := filepath.Glob(filepath.Join(patternElements...))
	f.requireNoError(err)
	return paths
}

// moveAside renames path, as the unmounting of a disk does, and returns a function that undoes that.
func (f fixture) moveAside(path string) (moveBack func()) {
	temporaryPath := filepath.Join(f.t.TempDir(), "moved")
	f.requireNoError(os.Rename(path, temporaryPath))
	return func() { f.requireNoError(os.RemoveAll(path), os.Rename(temporaryPath, path)) }
}
