package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/format/content"
)

// CheckDirectory compares the regular files beneath target with those that a fetch has written to
// directory, and returns the number that are equal. reportFailure, if set, is called for each other one.
// Unlike a check of the manifest by b3sum, it works for every path.
func (c *Client) CheckDirectory(
	ctx context.Context, target Target, directory string, reportFailure func(FileFailure),
) (fileCount uint64, err error) {
	return c.checkListedFiles(ctx, target, directory, reportFailure, func(Entry) {})
}

// checkListedFiles is CheckDirectory, and passes each listed entry to visit.
func (c *Client) checkListedFiles(
	ctx context.Context, target Target, directory string, reportFailure func(FileFailure), visit func(Entry),
) (fileCount uint64, err error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return 0, err
	}
	defer root.Close()
	failures := &failureSummary{report: reportFailure}
	for entry, err := range c.List(ctx, target, ListOptions{Recursive: true, Linearizable: true}) {
		if err != nil || ctx.Err() != nil {
			return fileCount, cmp.Or(err, ctx.Err())
		}
		visit(entry)
		if entry.Type != TypeFile {
			continue
		}
		if err := checkFile(ctx, root, entry); err != nil {
			failures.addFailure([]byte(entry.Path), err)
		} else {
			fileCount++
		}
	}
	return fileCount, failures.getError(nil)
}

// CheckExactDirectory is CheckDirectory. If that succeeds, it also fails for each file in directory that is beneath one
// of target's top-level directories, such as a project's collections, and that the same version of target lacks. It
// needs memory for the paths of target.
func (c *Client) CheckExactDirectory(
	ctx context.Context, target Target, directory string, reportFailure func(FileFailure),
) (fileCount uint64, err error) {
	expectedTypes, topNames := map[string]EntryType{}, map[string]bool{}
	fileCount, err = c.checkListedFiles(ctx, target, directory, reportFailure, func(entry Entry) {
		topName, _, _ := strings.Cut(entry.Path, "/")
		expectedTypes[entry.Path], topNames[topName] = entry.Type, true
	})
	if err != nil {
		return fileCount, err
	}
	if target.Path == "" {
		// A collection without items is not listed.
		info, err := c.getName(ctx, target.Name)
		if err != nil {
			return fileCount, err
		}
		for _, name := range fetch.ListCollectionDirectories(info) {
			topNames[name] = true
		}
	}
	failures := &failureSummary{report: reportFailure}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return fileCount, err
	}
	defer root.Close()
	visit := func(path string, mode fs.FileMode) {
		if expected := expectedTypes[path]; expected != TypeFile && (expected != TypeSymlink || mode&fs.ModeSymlink == 0) {
			failures.addFailure([]byte(path), errcode.New(errcode.Corrupt, "%s has no such file", target.Name))
		}
	}
	for _, topName := range slices.Sorted(maps.Keys(topNames)) {
		if err := walkFiles(ctx, root, topName, topName, visit); err != nil {
			return fileCount, err
		}
	}
	return fileCount, failures.getError(nil)
}

// walkFiles visits everything but directories within the entry name of parent, which has path. Unlike
// filepath.WalkDir and fs.WalkDir, it accepts paths of any length and encoding.
func walkFiles(ctx context.Context, parent *os.Root, name, path string, visit func(string, fs.FileMode)) error {
	switch info, err := parent.Lstat(name); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.IsDir():
		visit(path, info.Mode())
		return ctx.Err()
	}
	directory, err := parent.OpenRoot(name)
	if err != nil {
		return err
	}
	defer directory.Close()
	entries, err := fs.ReadDir(directory.FS(), ".")
	for i := 0; i < len(entries) && err == nil; i++ {
		err = walkFiles(ctx, directory, entries[i].Name(), path+"/"+entries[i].Name(), visit)
	}
	return err
}

func checkFile(ctx context.Context, root *os.Root, entry Entry) error {
	path := filepath.FromSlash(entry.Path)
	for parent := filepath.Dir(path); parent != "."; parent = filepath.Dir(parent) {
		if info, err := root.Lstat(parent); err == nil && !info.IsDir() {
			return errcode.New(errcode.Corrupt, "%q has mode %s, expected a directory", parent, info.Mode())
		}
	}
	info, err := root.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return errcode.New(errcode.NotFound, "the file is missing")
	case err != nil:
		return err
	case !info.Mode().IsRegular() || uint64(info.Size()) != entry.Size:
		return errcode.New(errcode.Corrupt, "it has mode %s and %d bytes, expected a file of %d", info.Mode(),
			info.Size(), entry.Size)
	}
	file, err := root.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hash, err := content.HashFile(ctx, file, entry.Size, content.HashOptions{})
	if actual := hex.EncodeToString(hash[:]); err == nil && actual != entry.Hash {
		return errcode.New(errcode.Corrupt, "the file has hash %s, expected %s", actual, entry.Hash)
	}
	return err
}
