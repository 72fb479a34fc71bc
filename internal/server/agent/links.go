package agent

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
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

const (
	// linkBatchCount links are resolved together, in parallel chunks of linkChunkCount.
	linkBatchCount = 4096
	linkChunkCount = 256
)

var errNotLink = errors.New("it is not a symbolic link")

// linkTree is the file system of a collection, its items in a project, or its saved versions.
type linkTree interface {
	// scanLinks visits the links within subtrees, in batches.
	scanLinks(ctx context.Context, subtrees map[string]scan.Scope, visit func(paths []string) error) error
	// resolveLinks also accepts paths that are not links.
	resolveLinks(ctx context.Context, paths []string) ([]resolvedLink, error)
}

// resolvedLink is what the symbolic link at path needs from its collection.
type resolvedLink struct {
	symlink.Chain
	path string
	// target is nil unless path is a link whose text is known.
	target *pb.LinkTarget
	// readErr is set if the last target could not be examined, so that the chain may continue beyond it.
	readErr error
}

func resolveLink(tree symlink.Tree, path string) resolvedLink {
	node, err := tree.GetNode(path, nil)
	if err != nil || node.Type != pb.EntryType_ENTRY_TYPE_SYMLINK {
		return resolvedLink{Chain: symlink.Chain{Err: cmp.Or(err, errNotLink), StopPath: path}, path: path}
	}
	return resolvedLink{Chain: tree.ResolveLink(path, node.Target), path: path, target: node.Target}
}

// listRegionTargets omits the traversed links, because a rule on one would restrict the whole directory that it leads to.
func (l *resolvedLink) listRegionTargets() []string {
	return slices.DeleteFunc(slices.Clone(l.ListTargets()), func(path string) bool { return slices.Contains(l.TraversedLinks, path) })
}

// getAbsentTarget returns where a chain that dangles would end, or "" if that is unknown, invalid or beneath a file.
func (l *resolvedLink) getAbsentTarget() string {
	if end := l.GetPresumedEnd(); errors.Is(l.Err, symlink.ErrDangling) && !l.IsBlocked && names.ValidatePath([]byte(end)) == nil {
		return end
	}
	return ""
}

// toMessage returns the result for a core.
func (l *resolvedLink) toMessage(filter *dataset.Filter) *pb.ResolvedLink {
	if errors.Is(l.Err, errNotLink) {
		return &pb.ResolvedLink{Path: []byte(l.path)}
	}
	message := l.ToMessage(l.path, l.target)
	if len(message.AbsentTarget) > 0 && filter.IsSubtreeExcluded(string(message.AbsentTarget)) {
		message.AbsentTarget = nil
	}
	return message
}

// scanLinkTargets follows updateIndex(update) within runExclusive. It scans what the symbolic links within
// update.targets need from the rest of the collection, and what the links in those directories need.
//
// visitTargets receives each batch of scanned files and subtrees in byte order, with its traversed directories. A file
// may recur in a later batch. reportUnresolved names the links that do not end in the collection. A target that cannot
// be examined is a failure of update.job. The position is nil without targets.
func (u *updater) scanLinkTargets(
	ctx context.Context, update indexUpdate,
	visitTargets func(paths, traversedDirectories []string) error, reportUnresolved func(path string, reason error),
) (position *pb.Position, err error) {
	job, release, err := u.prepareJob(ctx, update)
	if err != nil {
		return nil, err
	}
	defer release()
	covered, pending := maps.Clone(update.targets), update.targets
	update.confirmsEpoch, update.isIndexEmpty = false, false
	for len(pending) > 0 {
		directories := map[string]scan.Scope{}
		err := scanLinkBatches(job, pending, func(paths []string) error {
			links, err := originTree{updater: u, collection: update.collection, job: job}.resolveLinks(ctx, paths)
			if err != nil {
				return err
			}
			update.targets = map[string]scan.Scope{}
			for _, link := range links {
				if link.Err != nil && !errors.Is(link.Err, errNotLink) {
					reportUnresolved(link.path, link.Err)
				}
				for _, directory := range link.TraversedDirectories {
					if !isCovered(covered, directory) {
						update.targets[directory] |= 0
					}
				}
				for _, target := range link.ListTargets() {
					if isCovered(covered, target) {
						continue
					}
					update.targets[target] = scan.ScopeSubtree
					if link.readErr != nil && target == link.End {
						update.job.ReportFailure(target,
							errcode.New(errcode.Other, "resolve symbolic link %q: %w", link.path, link.readErr))
					}
					if link.IsDirectory && target == link.End {
						covered[target], directories[target] = scan.ScopeSubtree, scan.ScopeSubtree
					}
				}
			}
			if len(update.targets) == 0 {
				return nil
			}
			if position, err = u.updateIndex(ctx, update); err != nil {
				return err
			}
			pathsByScope := map[scan.Scope][]string{}
			for _, path := range listOutermostPaths(update.targets) {
				pathsByScope[update.targets[path]] = append(pathsByScope[update.targets[path]], path)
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

// isCovered reports whether path is within a subtree of targets.
func isCovered(targets map[string]scan.Scope, path string) bool {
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
		return path != "" && isCovered(targets, parent)
	})
}

// scanLinkBatches visits the indexed links within targets. It reads only the cache.
func scanLinkBatches(job scan.Job, targets map[string]scan.Scope, visit func(paths []string) error) error {
	snapshot := job.Cache.OpenSnapshot()
	defer snapshot.Close()
	var batch []string
	for _, target := range listOutermostPaths(targets) {
		err := snapshot.ScanLinks(target, job.WorkCount, func(path string) error {
			if batch = append(batch, path); len(batch) < linkBatchCount {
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
	paths := slices.DeleteFunc(slices.Collect(maps.Keys(valueByPath)), func(path string) bool { return !isCovered(targets, path) })
	slices.Sort(paths)
	for batch := range slices.Chunk(paths, linkBatchCount) {
		if err := visit(batch); err != nil {
			return err
		}
	}
	return nil
}
