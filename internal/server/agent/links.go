package agent

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

const (
	// linkBatchCount links are resolved together, in parallel chunks of linkChunkCount.
	linkBatchCount = 4096
	linkChunkCount = 256
)

// resolvedLink is what the symbolic link at path needs from its collection.
type resolvedLink struct {
	path string
	text []byte
	// targets are the further links of the chain, and then the file or directory at its end.
	targets []string
	// isDirectory is set if the last target is a directory.
	isDirectory bool
	// unresolvedReason is an error of package symlink if the chain does not end in the collection.
	unresolvedReason error
	// absentTarget, if set, is where a chain that dangles would end.
	absentTarget string
	// readErr is set if the last target could not be examined, so that the chain may continue beyond it.
	readErr error
	// traversedDirectories are those that the chain enters and leaves again with "..".
	traversedDirectories []string
	// traversedLinks are the targets that the chain passes through, as a directory of a longer path.
	traversedLinks []string
	// message is the result for a core.
	message *pb.ResolvedLink
}

func (l *resolvedLink) getLastTarget() string { return l.targets[len(l.targets)-1] }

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
			links, err := u.resolveLinks(ctx, job, update.collection, paths, nil)
			if err != nil {
				return err
			}
			update.targets = map[string]scan.Scope{}
			for _, link := range links {
				if link.unresolvedReason != nil {
					reportUnresolved(link.path, link.unresolvedReason)
				}
				for _, directory := range link.traversedDirectories {
					if !isCovered(covered, directory) {
						update.targets[directory] |= 0
					}
				}
				for i, target := range link.targets {
					if isCovered(covered, target) {
						continue
					}
					update.targets[target] = scan.ScopeSubtree
					if link.readErr != nil && i == len(link.targets)-1 {
						update.job.ReportFailure(target,
							errcode.New(errcode.Other, "resolve symbolic link %q: %w", link.path, link.readErr))
					}
					if link.isDirectory && i == len(link.targets)-1 {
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

// entryReplacer may replace the entry at path by a link with text or, if that is nil, by a directory. presentText is
// nil unless the file system has a link at path. isUnreadable is false for an entry that is known to be absent.
type entryReplacer func(path string, presentText []byte, isUnreadable bool) (text []byte, isReplaced bool)

// resolveLinks follows the links at paths in the file system. job comes from prepareJob. replaceEntry may be nil, and
// is called concurrently.
func (u *updater) resolveLinks(
	ctx context.Context, job scan.Job, collection *pb.Collection, paths []string, replaceEntry entryReplacer,
) ([]resolvedLink, error) {
	return u.runLinkResolvers(ctx, job, paths, func() *linkResolver { return u.newLinkResolver(job, collection, replaceEntry) })
}

func (u *updater) runLinkResolvers(
	ctx context.Context, job scan.Job, paths []string, newResolver func() *linkResolver,
) ([]resolvedLink, error) {
	links := make([]resolvedLink, len(paths))
	tasks, ctx := errgroup.WithContext(ctx)
	for start := 0; start < len(paths); start += linkChunkCount {
		tasks.Go(func() error {
			resolver := newResolver()
			for i := start; i < min(start+linkChunkCount, len(paths)) && ctx.Err() == nil; i++ {
				u.workCount.Add(1)
				links[i].path = paths[i]
				resolver.resolveLink(&links[i])
			}
			return ctx.Err()
		})
	}
	return links, job.Tasks.RunTask(ctx, tasks.Wait)
}

// linkResolver presents the file system of a collection as a symlink.Tree.
type linkResolver struct {
	linkTranslator
	job scan.Job
	// directories holds the paths that are known to be directories of the collection.
	directories  map[string]bool
	replaceEntry entryReplacer
	// mountProbes is nil if job has no cache.
	mountProbes *scan.MountProbes
	// prefersIndex takes each indexed entry from the cache instead of the file system.
	prefersIndex bool
	// remainingComponents follow the path for which replaceEntry is being called.
	remainingComponents []string
}

func (u *updater) newLinkResolver(job scan.Job, collection *pb.Collection, replaceEntry entryReplacer) *linkResolver {
	return &linkResolver{
		job: job, linkTranslator: u.agent.newLinkTranslator(string(collection.Root)),
		directories: map[string]bool{}, replaceEntry: replaceEntry, mountProbes: &u.mountProbes,
	}
}

// selectEntry is readEntry followed by r.replaceEntry.
func (r *linkResolver) selectEntry(path string, remainingComponents []string) (pb.EntryType, []byte, error) {
	r.remainingComponents = remainingComponents
	entryType, presentText, err := r.readEntry(path)
	if r.replaceEntry != nil {
		if text, isReplaced := r.replaceEntry(path, presentText, err != nil && !r.isAbsent(path, err)); isReplaced && text != nil {
			return pb.EntryType_ENTRY_TYPE_SYMLINK, text, nil
		} else if isReplaced {
			return pb.EntryType_ENTRY_TYPE_DIRECTORY, nil, nil
		}
	}
	return entryType, presentText, err
}

// readEntry returns the type of the entry at path, and its text if it is a link. Without a root, every entry is a
// directory.
func (r *linkResolver) readEntry(path string) (entryType pb.EntryType, text []byte, err error) {
	if path == "" || r.directories[path] || r.job.Root == nil {
		return pb.EntryType_ENTRY_TYPE_DIRECTORY, nil, nil
	}
	if r.prefersIndex {
		record, err := r.job.Cache.GetRecord(path)
		if record != nil && record.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
			text, err = r.job.Cache.GetLinkText(record.Hash[:])
		}
		if err == nil && record != nil && (record.Type != pb.EntryType_ENTRY_TYPE_SYMLINK || text != nil) {
			return record.Type, text, nil
		}
	}
	parentPath, name := dataset.SplitPath(path)
	parent, err := r.job.Root.OpenDirectory(parentPath)
	if err != nil {
		return 0, nil, err
	}
	defer parent.Close()
	stat, err := parent.GetStat(name)
	switch {
	case err != nil:
	case stat.Type == pb.EntryType_ENTRY_TYPE_SYMLINK:
		text, err = parent.ReadLink(name)
	case stat.Type.IsDirectory():
		r.directories[path] = true
	}
	return stat.Type, text, err
}

// getTarget takes a link that leads to a hung file system for an external one.
func (r *linkResolver) getTarget(path string, text []byte) *pb.LinkTarget {
	if target := r.translateText(path, text); target != nil || text == nil {
		return target
	}
	hash := content.Sum(text)
	return &pb.LinkTarget{Hash: hash[:], Kind: pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL}
}

// unreadableError ends a chain at an entry that may exist.
type unreadableError struct{ error }

func (r *linkResolver) getNode(path string, remainingComponents []string) (symlink.Node, error) {
	entryType, text, err := r.selectEntry(path, remainingComponents)
	if err != nil {
		return symlink.Node{}, r.classifyReadError(path, err)
	}
	if entryType == dataset.TypeSpecial || r.job.Filter.IsExcluded(path, entryType.IsDirectory()) {
		return symlink.Node{}, symlink.ErrExcluded
	}
	return symlink.Node{Type: entryType, Target: r.getTarget(path, text)}, nil
}

// resolveLink completes link, which has its path.
func (r *linkResolver) resolveLink(link *resolvedLink) {
	var err error
	_, link.text, err = r.selectEntry(link.path, nil)
	var chain symlink.Chain
	target := r.getTarget(link.path, link.text)
	switch {
	case err != nil:
		chain = symlink.Chain{Err: r.classifyReadError(link.path, err), StopPath: link.path}
	case target == nil:
		link.message = &pb.ResolvedLink{Path: []byte(link.path)}
		return
	default:
		chain = symlink.Tree{Root: r.root, GetNode: r.getNode}.ResolveLink(link.path, target)
	}
	end := chain.GetPresumedEnd()
	if unreadable, isUnreadable := errors.AsType[unreadableError](chain.Err); isUnreadable {
		link.readErr, chain.Err, chain.End = unreadable.error, nil, cmp.Or(end, chain.StopPath)
	}
	link.targets, link.isDirectory, link.unresolvedReason = chain.ListTargets(), chain.IsDirectory, chain.Err
	link.traversedDirectories, link.traversedLinks = chain.TraversedDirectories, chain.TraversedLinks
	link.message = chain.ToMessage(link.path, target)
	if len(link.message.AbsentTarget) > 0 && r.job.Filter.IsSubtreeExcluded(end) {
		link.message.AbsentTarget = nil
	}
	if !chain.IsBlocked {
		link.absentTarget = string(link.message.AbsentTarget)
	}
}

// isAbsent reports whether err, from readEntry, proves that path does not exist.
func (r *linkResolver) isAbsent(path string, err error) bool {
	return isAbsenceError(err) &&
		(r.mountProbes == nil || !scan.IsOnMissingMount(r.job.Root, r.job.Cache, r.mountProbes, path))
}

func isAbsenceError(err error) bool {
	return dataset.IsAbsent(err) || errors.Is(err, syscall.ENAMETOOLONG)
}

// classifyReadError converts an error of readEntry.
func (r *linkResolver) classifyReadError(path string, err error) error {
	switch {
	case r.isAbsent(path, err):
		return symlink.ErrDangling
	case r.job.Filter.IsSubtreeExcluded(path):
		return symlink.ErrExcluded
	case isAbsenceError(err):
		err = errMissingMount
	}
	return unreadableError{err}
}
