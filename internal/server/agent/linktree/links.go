// Package linktree resolves symbolic links in a collection's file system, in a project's items or in saved versions.
package linktree

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

const (
	// LinkBatchCount links are resolved together, in parallel chunks of linkChunkCount.
	LinkBatchCount = 4096
	linkChunkCount = 256
)

var errNotLink = errors.New("it is not a symbolic link")

// Tree is the file system of a collection, its items in a project, or its saved versions.
type Tree interface {
	// ScanLinks visits the links within subtrees, in batches.
	ScanLinks(ctx context.Context, subtrees map[string]scan.Scope, visit func(paths []string) error) error
	// ResolveLinks also accepts paths that are not links.
	ResolveLinks(ctx context.Context, paths []string) ([]ResolvedLink, error)
}

// ResolvedLink is what the symbolic link at path needs from its collection.
type ResolvedLink struct {
	symlink.Chain
	Path string
	// Target is nil unless path is a link whose text is known.
	Target *pb.LinkTarget
	// ReadErr is set if the last target could not be examined, so that the chain may continue beyond it.
	ReadErr error
}

func resolveLink(tree symlink.Tree, path string) ResolvedLink {
	node, err := tree.GetNode(path, nil)
	if err != nil || node.Type != pb.EntryType_ENTRY_TYPE_SYMLINK {
		return ResolvedLink{Chain: symlink.Chain{Err: cmp.Or(err, errNotLink), StopPath: path}, Path: path}
	}
	return ResolvedLink{Chain: tree.ResolveLink(path, node.Target), Path: path, Target: node.Target}
}

// ListRegionTargets omits the traversed links, because a rule on one would restrict the whole directory that it leads to.
func (l *ResolvedLink) ListRegionTargets() []string {
	return slices.DeleteFunc(slices.Clone(l.ListTargets()), func(path string) bool { return slices.Contains(l.TraversedLinks, path) })
}

// GetAbsentTarget returns where a chain that dangles would end, or "" if that is unknown, invalid or beneath a file.
func (l *ResolvedLink) GetAbsentTarget() string {
	if end := l.GetPresumedEnd(); errors.Is(l.Err, symlink.ErrDangling) && !l.IsBlocked && names.ValidatePath([]byte(end)) == nil {
		return end
	}
	return ""
}

// ToMessage returns the result for a core.
func (l *ResolvedLink) ToMessage(filter *dataset.Filter) *pb.ResolvedLink {
	if errors.Is(l.Err, errNotLink) {
		return &pb.ResolvedLink{Path: []byte(l.Path)}
	}
	message := l.Chain.ToMessage(l.Path, l.Target)
	if len(message.AbsentTarget) > 0 && filter.IsSubtreeExcluded(string(message.AbsentTarget)) {
		message.AbsentTarget = nil
	}
	return message
}

// ScanLinkTargets follows UpdateIndex(update) within RunExclusive. It scans what the symbolic links within
// update.targets need from the rest of the collection, and what the links in those directories need. Archived entries
// without an original count as links and as targets. selectsLink, if set, leaves out links, and then the targets
// within update.targets count too.
//
// visitTargets receives each batch of scanned files and subtrees in byte order, with its traversed directories. A file
// may recur in a later batch. reportUnresolved names the links that do not end in the collection. A target that cannot
// be examined is a failure of update.job. The position is nil without targets.
func ScanLinkTargets(
	ctx context.Context, u *indexer.Updater, update indexer.Update, selectsLink func(path string) bool,
	visitTargets func(paths, traversedDirectories []string) error, reportUnresolved func(path string, reason error),
) (position *pb.Position, err error) {
	job, release, err := u.PrepareJob(ctx, update)
	if err != nil {
		return nil, err
	}
	defer release()
	covered, pending := maps.Clone(update.Targets), update.Targets
	if selectsLink != nil {
		clear(covered)
	}
	update.ConfirmsEpoch, update.IsIndexEmpty = false, false
	tree := NewCurrentTree(OriginTree{Updater: u, Collection: update.Collection, Job: job}, func(targets map[string]scan.Scope) (err error) {
		update.Targets = targets
		position, err = u.UpdateIndex(ctx, update)
		return err
	})
	for len(pending) > 0 {
		directories := map[string]scan.Scope{}
		err := tree.ScanLinks(ctx, pending, func(paths []string) error {
			if selectsLink != nil {
				paths = slices.DeleteFunc(paths, func(path string) bool { return !selectsLink(path) })
			}
			links, err := tree.ResolveLinks(ctx, paths)
			if err != nil {
				return err
			}
			update.Targets = map[string]scan.Scope{}
			for _, link := range links {
				if link.Err != nil && !errors.Is(link.Err, errNotLink) {
					reportUnresolved(link.Path, link.Err)
				}
				for _, directory := range link.TraversedDirectories {
					if !IsCovered(covered, directory) {
						update.Targets[directory] |= 0
					}
				}
				for _, target := range link.ListTargets() {
					if IsCovered(covered, target) {
						continue
					}
					update.Targets[target] = scan.ScopeSubtree
					if link.ReadErr != nil && target == link.End {
						update.Job.ReportFailure(target,
							errcode.New(errcode.Other, "resolve symbolic link %q: %w", link.Path, link.ReadErr))
					}
					if link.IsDirectory && target == link.End {
						covered[target], directories[target] = scan.ScopeSubtree, scan.ScopeSubtree
					}
				}
			}
			if len(update.Targets) == 0 {
				return nil
			}
			if position, err = u.UpdateIndex(ctx, update); err != nil {
				return err
			}
			pathsByScope := map[scan.Scope][]string{}
			for _, path := range listOutermostPaths(update.Targets) {
				pathsByScope[update.Targets[path]] = append(pathsByScope[update.Targets[path]], path)
			}
			return visitTargets(pathsByScope[scan.ScopeSubtree], pathsByScope[0])
		})
		if err != nil {
			return nil, err
		}
		pending = directories
	}
	return position, nil
}

// IsCovered reports whether path is within a subtree of targets.
func IsCovered(targets map[string]scan.Scope, path string) bool {
	for targets[path]&scan.ScopeSubtree == 0 {
		if path == "" {
			return false
		}
		path, _ = dataset.SplitPath(path)
	}
	return true
}

// listOutermostPaths returns, in byte order, the targets that are not beneath the subtree of another.
func listOutermostPaths(targets map[string]scan.Scope) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(targets)), func(path string) bool {
		parent, _ := dataset.SplitPath(path)
		return path != "" && IsCovered(targets, parent)
	})
}

// scanLinkBatches visits the indexed links within targets. It reads only the cache.
func scanLinkBatches(job scan.Job, targets map[string]scan.Scope, visit func(paths []string) error) error {
	snapshot := job.Cache.OpenSnapshot()
	defer snapshot.Close()
	var batch []string
	for _, target := range listOutermostPaths(targets) {
		err := snapshot.ScanLinks(target, job.WorkCount, func(path string) error {
			if batch = append(batch, path); len(batch) < LinkBatchCount {
				return nil
			}
			defer func() { batch = nil }()
			return visit(batch)
		})
		if err != nil {
			return err
		}
	}
	if len(batch) == 0 {
		return nil
	}
	return visit(batch)
}

// scanKeyBatches is scanLinkBatches for the links that are the keys of valueByPath.
func scanKeyBatches[V any](valueByPath map[string]V, targets map[string]scan.Scope, visit func(paths []string) error) error {
	paths := slices.DeleteFunc(slices.Collect(maps.Keys(valueByPath)), func(path string) bool { return !IsCovered(targets, path) })
	slices.Sort(paths)
	for batch := range slices.Chunk(paths, LinkBatchCount) {
		if err := visit(batch); err != nil {
			return err
		}
	}
	return nil
}
