package linktree

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// OriginTree is the Tree of a collection's file system, for the links that it has now.
type OriginTree struct {
	*indexer.Updater
	Collection *pb.Collection
	// Job has a root, a filter and a cache.
	Job scan.Job
	// PrefersIndex takes each indexed entry from the index. FallsBackToIndex does so for those that cannot be read.
	PrefersIndex, FallsBackToIndex bool
	// IsUnscanned makes ScanLinks find the links that the index lacks too, and pass what it cannot read to Job.ReportFailure.
	IsUnscanned bool
	// archivedNodes stand for entries that the file system lacks.
	archivedNodes map[string]symlink.Node
}

// unreadableError ends a chain at an entry that may exist.
type unreadableError struct{ error }

func (t OriginTree) ScanLinks(ctx context.Context, subtrees map[string]scan.Scope, visit func(paths []string) error) error {
	if t.IsUnscanned {
		isChanged, err := t.findChangedLinks(ctx, subtrees)
		if err == nil {
			err = scanKeyBatches(isChanged, subtrees, visit)
		}
		if err != nil {
			return err
		}
	}
	return scanLinkBatches(t.Job, subtrees, visit)
}

// findChangedLinks returns the links at, above and beneath subtrees that differ from the index, which it does not change.
func (t OriginTree) findChangedLinks(ctx context.Context, subtrees map[string]scan.Scope) (map[string]bool, error) {
	var mutex sync.Mutex
	job, isChanged := t.Job, map[string]bool{}
	job.Mode, job.Counts = scan.ModeDetect, &scan.Counts{}
	job.ReportUnstable, job.ReportOmission = func(string) {}, nil
	job.Submit = func(_ context.Context, changes []statcache.Change) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, change := range changes {
			if change.Record != nil && change.Record.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
				isChanged[change.Path] = true
			}
		}
		return nil
	}
	err := job.Tasks.RunTask(ctx, func() error { return scan.ScanPaths(ctx, job, subtrees) })
	if err != nil && !scan.IsMissingRootError(err) {
		return nil, err
	}
	return isChanged, nil
}

// FindUnreadablePath returns the first of paths that may be or contain a link whose text cannot be read. cause is nil if
// there is none.
func (t OriginTree) FindUnreadablePath(ctx context.Context, paths []string) (path string, cause, _ error) {
	if len(paths) == 0 {
		return "", nil, nil
	}
	var foundPath string
	var foundCause error
	err := t.Job.Tasks.RunTask(ctx, func() error {
		for i := 0; i < len(paths) && foundCause == nil && ctx.Err() == nil; i++ {
			t.WorkCount.Add(1)
			if err := t.checkReadable(paths[i]); err != nil && !dataset.IsAbsent(err) && !errors.Is(err, syscall.ENAMETOOLONG) {
				foundPath, foundCause = paths[i], err
			}
		}
		return ctx.Err()
	})
	if err != nil {
		return "", nil, err
	}
	return foundPath, foundCause, nil
}

func (t OriginTree) checkReadable(path string) error {
	if path != "" {
		if node, err := t.readNode(path); err != nil || !node.Type.IsDirectory() {
			return err
		}
	}
	directory, err := t.Job.Root.OpenDirectory(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.ListEntries(func([]dataset.Entry) bool { return true })
}

// ResolveLinks returns one result for each of paths.
func (t OriginTree) ResolveLinks(ctx context.Context, paths []string) ([]ResolvedLink, error) {
	links := make([]ResolvedLink, len(paths))
	tasks, tasksContext := errgroup.WithContext(ctx)
	for start := 0; start < len(paths); start += linkChunkCount {
		tasks.Go(func() error {
			directories := map[string]bool{"": true}
			for i := start; i < min(start+linkChunkCount, len(paths)) && tasksContext.Err() == nil; i++ {
				t.WorkCount.Add(1)
				links[i] = t.resolveLink(tasksContext, paths[i], directories)
			}
			return tasksContext.Err()
		})
	}
	if err := t.Job.Tasks.RunTask(ctx, tasks.Wait); err != nil {
		return nil, err
	}
	return links, nil
}

// resolveLink reads no path of directories, to which it adds those that it finds.
func (t OriginTree) resolveLink(ctx context.Context, linkPath string, directories map[string]bool) ResolvedLink {
	link := resolveLink(symlink.Tree{Root: string(t.Collection.Root), GetNode: func(path string, _ []string) (symlink.Node, error) {
		node, err := directoryNode, error(nil)
		if !directories[path] {
			node, err = t.getNode(ctx, path)
			directories[path] = err == nil && node.Type.IsDirectory()
		}
		if err == nil && path != linkPath && (node.Type == dataset.TypeSpecial || t.Job.Filter.IsExcluded(path, directories[path])) {
			err = symlink.ErrExcluded
		}
		return node, err
	}}, linkPath)
	if unreadable, isUnreadable := errors.AsType[unreadableError](link.Err); isUnreadable {
		link.ReadErr, link.Err, link.End = unreadable.error, nil, cmp.Or(link.GetPresumedEnd(), link.StopPath)
	}
	return link
}

func (t OriginTree) getNode(ctx context.Context, path string) (symlink.Node, error) {
	findIndexedNode := func() (symlink.Node, bool) {
		node, err := t.GetIndexedNode(ctx, t.Collection, t.Job, path) // A failed cache ends the scan of the links.
		return node, err == nil && (node.Type != pb.EntryType_ENTRY_TYPE_SYMLINK || node.Target != nil)
	}
	if t.PrefersIndex {
		if node, isIndexed := findIndexedNode(); isIndexed {
			return node, nil
		}
	}
	node, err := t.readNode(path)
	if dataset.IsAbsent(err) || errors.Is(err, syscall.ENAMETOOLONG) {
		if !scan.IsOnMissingMount(t.Job.Root, t.Job.Cache, &t.MountProbes, path) {
			if node, isArchived := t.archivedNodes[path]; isArchived {
				return node, nil
			}
			return node, symlink.ErrDangling
		}
		err = originals.ErrMissingMount
	}
	if err == nil {
		return node, nil
	}
	if t.FallsBackToIndex {
		if node, isIndexed := findIndexedNode(); isIndexed {
			return node, nil
		}
	}
	if t.Job.Filter.IsSubtreeExcluded(path) {
		return node, symlink.ErrExcluded
	}
	return node, unreadableError{err}
}

func (t OriginTree) readNode(path string) (symlink.Node, error) {
	parentPath, name := dataset.SplitPath(path)
	parent, err := t.Job.Root.OpenDirectory(parentPath)
	if err != nil {
		return symlink.Node{}, err
	}
	defer parent.Close()
	stat, err := parent.GetStat(name)
	if err != nil || stat.Type != pb.EntryType_ENTRY_TYPE_SYMLINK {
		return symlink.Node{Type: stat.Type}, err
	}
	text, err := parent.ReadLink(name)
	return t.Indexer.NewLinkTranslator(string(t.Collection.Root)).NewLinkNode(path, text), err
}

// ResolveTexts follows the link at linkPath in a tree that has the links of textByPath, and otherwise only directories.
func ResolveTexts(t indexer.LinkTranslator, linkPath string, textByPath map[string][]byte) ResolvedLink {
	return resolveLink(symlink.Tree{Root: t.Root, GetNode: func(path string, _ []string) (symlink.Node, error) {
		if text := textByPath[path]; text != nil {
			return t.NewLinkNode(path, text), nil
		}
		return directoryNode, nil
	}}, linkPath)
}
