package filetree

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// maxDepth keeps paths of 255-byte names below PATH_MAX, although renames nest directories.
const maxDepth = 6

var (
	// TopDirectories always exist, so that the root is never empty.
	TopDirectories = []string{"a", "a.b", "c"}
	// names are few, so that paths recur with other types. Some sort between "x" and "x/".
	names = []string{
		"x", "x", "x.y", "x y", "x0", "X", "y", "y", "z", "-flag", "line\nfeed", "invalid-\xff",
		"été", "e\u0301te\u0301",
		"a:b", "back\\slash", "*", " space ", strings.Repeat("n", 255),
	}
	fileSizes = []int{0, 1, 100, 100, 3000, 3000, 20_000, 256 << 10, 256<<10 + 1, 700_000}
	// The owner can always read a file and change a directory, so that editing needs no privilege.
	fileModes      = []fs.FileMode{0o644, 0o600, 0o400, 0o755, 0o666, 0o777, 0o640}
	directoryModes = []fs.FileMode{0o755, 0o700, 0o750, 0o777, 0o770}
	// linkTargets name no entry of the tree.
	linkTargets = []string{"absent", "absent/deeper", "/nonexistent/target", "absent-\xfe"}
)

// Editor applies random operations to the tree at Root. Random determines them.
type Editor struct {
	Root   string
	Random *rand.Rand
}

// CreateTree creates TopDirectories with entryCount random entries.
func (e *Editor) CreateTree(entryCount int) error {
	for _, name := range TopDirectories {
		if err := os.MkdirAll(e.getPath(name), 0o755); err != nil {
			return err
		}
	}
	for range entryCount {
		tree, err := Read(e.Root)
		if err != nil {
			return err
		}
		if err := e.createEntry(e.drawFreePath(tree, "")); err != nil {
			return err
		}
	}
	return nil
}

// ApplyEdit applies one operation, and describes it.
func (e *Editor) ApplyEdit() (description string, _ error) {
	tree, err := Read(e.Root)
	if err != nil {
		return "", err
	}
	existing := drawItem(e.Random, tree.ListPaths())
	free, mode := e.drawFreePath(tree, existing), tree[existing].Mode
	isMovable, isLink := !slices.Contains(TopDirectories, existing), mode&fs.ModeSymlink != 0
	describe := func(operation string, paths ...string) string { return fmt.Sprintf("%s %.60q", operation, paths) }
	switch choice := e.Random.IntN(20); {
	case choice < 3 && isMovable:
		return describe("rename", existing, free), os.Rename(e.getPath(existing), e.getPath(free))
	case choice < 5 && isMovable:
		return describe("replace", existing), errors.Join(os.RemoveAll(e.getPath(existing)), e.createEntry(existing))
	case choice < 7 && isMovable:
		return describe("remove", existing), os.RemoveAll(e.getPath(existing))
	case choice < 9 && !isLink:
		return describe("chmod", existing), e.changeMode(existing, mode.IsDir())
	case choice < 11 && !isLink:
		// From 1906 to 2096.
		modificationTime := time.Unix(e.Random.Int64N(6e9)-2e9, e.Random.Int64N(1e9))
		return describe("touch", existing), os.Chtimes(e.getPath(existing), time.Time{}, modificationTime)
	case choice < 13 && mode.IsRegular():
		return describe("append", existing), e.writeInPlace(existing, tree[existing], os.O_APPEND)
	case choice < 15 && mode.IsRegular():
		return describe("overwrite", existing), e.writeInPlace(existing, tree[existing], 0)
	case choice < 16 && mode.IsRegular():
		return describe("link", existing, free), os.Link(e.getPath(existing), e.getPath(free))
	}
	return describe("create", free), e.createEntry(free)
}

func (e *Editor) getPath(relativePath string) string { return filepath.Join(e.Root, relativePath) }

// drawFreePath returns an unused path, outside the subtree excluded unless that is "".
func (e *Editor) drawFreePath(tree Tree, excluded string) string {
	parents := tree.SelectEntries(func(path string, entry Entry) bool {
		isExcluded := excluded != "" && IsWithin(path, excluded)
		return entry.Mode.IsDir() && strings.Count(path, "/") < maxDepth-1 && !isExcluded
	}).ListPaths()
	parents = append(parents, "")
	for {
		free := path.Join(drawItem(e.Random, parents), drawItem(e.Random, names))
		if _, exists := tree[free]; !exists {
			return free
		}
	}
}

// createEntry creates a link, a file, or a directory that is empty or has one entry.
func (e *Editor) createEntry(relativePath string) error {
	switch choice := e.Random.IntN(10); {
	case choice == 0:
		return os.Symlink(drawItem(e.Random, linkTargets), e.getPath(relativePath))
	case choice < 4:
		err := errors.Join(os.Mkdir(e.getPath(relativePath), 0o700), e.changeMode(relativePath, true))
		if choice == 1 || err != nil {
			return err
		}
		return e.createEntry(path.Join(relativePath, drawItem(e.Random, names)))
	}
	data := e.generateBytes(drawItem(e.Random, fileSizes))
	return errors.Join(os.WriteFile(e.getPath(relativePath), data, 0o600), e.changeMode(relativePath, false))
}

func (e *Editor) changeMode(relativePath string, isDirectory bool) error {
	if isDirectory {
		return os.Chmod(e.getPath(relativePath), drawItem(e.Random, directoryModes))
	}
	return os.Chmod(e.getPath(relativePath), drawItem(e.Random, fileModes))
}

// writeInPlace writes 8 bytes at the start, or with os.O_APPEND at the end. It keeps the mode, and an
// overwrite also keeps the modification time.
func (e *Editor) writeInPlace(relativePath string, entry Entry, flag int) error {
	fullPath := e.getPath(relativePath)
	if err := os.Chmod(fullPath, 0o600); err != nil {
		return err
	}
	file, err := os.OpenFile(fullPath, os.O_WRONLY|flag, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(e.generateBytes(8))
	err = errors.Join(err, file.Close(), os.Chmod(fullPath, entry.Mode))
	if flag == os.O_APPEND {
		return err
	}
	return errors.Join(err, os.Chtimes(fullPath, time.Time{}, time.Unix(0, entry.ModificationTime)))
}

// generateBytes has few seeds, so that content recurs at other paths and times.
func (e *Editor) generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(e.Random.IntN(8))}).Read(data)
	return data
}

func drawItem[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }
