package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

var errTargetNotPinned = errors.New("its target is not in the project")

// linkedItems is a path of a project together with what its pinned links lead to, as paths of the collection.
type linkedItems struct {
	// scopes has 0 for a link that a chain only passes through.
	scopes map[string]scan.Scope
	// versionsByLink has the pinned version of each of the collection's links.
	versionsByLink map[string][]*pb.FileVersion
}

// listItems is listEntries, extended to linked unless that is nil.
func (a *agent) listItems(ctx context.Context, query *pb.ListRequest, linked *linkedItems) iter.Seq2[*pb.Entry, error] {
	if linked == nil {
		return a.listEntries(ctx, query)
	}
	name, _ := names.SplitProjectPath(query.Path)
	query = &pb.ListRequest{Name: query.Name, Path: []byte(name), IsForProtect: query.IsForProtect}
	u := a.getUpdater(name)
	return func(yield func(*pb.Entry, error) bool) {
		for entry, err := range a.listEntries(ctx, query) {
			u.workCount.Add(1)
			file := entry.GetFile()
			path := string(file.GetPath())
			if _, isTarget := linked.scopes[path]; err == nil && !isTarget && !isCovered(linked.scopes, path) {
				continue
			}
			isResolved := func(link *pb.FileVersion) bool { return bytes.Equal(link.Hash, file.Hash) }
			if file.GetType() == pb.EntryType_ENTRY_TYPE_SYMLINK && !slices.ContainsFunc(linked.versionsByLink[path], isResolved) {
				entry, err = nil, errcode.New(errcode.Unavailable, "symbolic link %q was pinned during this protect", path)
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
	}
}

// scanItems visits the files of the project name within path, which may have none.
func (u *updater) scanItems(ctx context.Context, name string, path []byte, visit func(*pb.FileVersion)) error {
	for entry, err := range u.agent.listEntries(ctx, &pb.ListRequest{Name: name, Path: path, IsForProtect: true}) {
		if errcode.Get(err) == errcode.NotFound {
			break
		} else if err != nil {
			return err
		}
		u.workCount.Add(1)
		visit(entry.File)
	}
	return nil
}

// claimLinkedItems extends target and its claims to what its links lead to. Reading a link can fail or hang, so the
// other files of target must have been claimed.
func (j *protectJob) claimLinkedItems(ctx context.Context, target *protectTarget) error {
	err := j.findLinkedItems(ctx, target)
	if target.linked == nil || len(target.linked.scopes) == 1 {
		return err
	}
	return cmp.Or(err, j.claimListedFiles(ctx, target))
}

// findLinkedItems sets target.linked if target is a part of a project's collection, and has links.
func (j *protectJob) findLinkedItems(ctx context.Context, target *protectTarget) error {
	name, path := names.SplitProjectPath(target.path)
	if len(path) == 0 {
		return nil
	}
	u, versionsByLink := j.getUpdater(name), map[string][]*pb.FileVersion{}
	addLink := func(file *pb.FileVersion) {
		if file.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
			versionsByLink[string(file.Path)] = []*pb.FileVersion{file}
		}
	}
	if err := u.scanItems(ctx, j.request.Name, target.path, addLink); err != nil || len(versionsByLink) == 0 {
		return err
	}
	if err := u.scanItems(ctx, j.request.Name, []byte(name), addLink); err != nil {
		return err
	}
	target.linked = &linkedItems{map[string]scan.Scope{string(path): scan.ScopeSubtree}, versionsByLink}
	linksByTarget, err := j.followPinnedLinks(ctx, target)
	if err != nil {
		return err
	}
	err = u.scanItems(ctx, j.request.Name, []byte(name), func(file *pb.FileVersion) {
		for ancestor := range names.WalkAncestors(file.Path) {
			delete(linksByTarget, string(ancestor))
		}
	})
	if err != nil {
		return err
	}
	for _, absentTarget := range slices.Sorted(maps.Keys(linksByTarget)) {
		for _, linkPath := range linksByTarget[absentTarget] {
			j.reporter.addLinkWarning(linkPath, errTargetNotPinned)
		}
	}
	return nil
}

// followPinnedLinks completes target.linked.scopes, and returns the links by the ends of their chains.
func (j *protectJob) followPinnedLinks(ctx context.Context, target *protectTarget) (map[string][]string, error) {
	job, release, err := j.getUpdater(target.collection.Name).prepareRootlessJob(target.collection)
	if err != nil {
		return nil, err
	}
	defer release()
	history := j.newLinkHistory(target.collection, job, target.linked.versionsByLink)
	scopes, linksByTarget := target.linked.scopes, map[string][]string{}
	for pending := maps.Clone(scopes); len(pending) > 0 && err == nil; {
		subtrees := pending
		pending = map[string]scan.Scope{}
		err = scanKeyBatches(history.versionsByPath, subtrees, func(paths []string) error {
			links, err := j.resolvePinnedLinks(ctx, history, paths)
			for _, link := range links {
				for _, path := range link.targets {
					scopes[path] |= 0
				}
				if link.unresolvedReason != nil {
					j.reporter.addLinkWarning(link.path, link.unresolvedReason)
					continue
				}
				end := link.getLastTarget()
				linksByTarget[end] = append(linksByTarget[end], link.path)
				if !isCovered(scopes, end) {
					scopes[end], pending[end] = scan.ScopeSubtree, scan.ScopeSubtree
				}
			}
			return err
		})
	}
	return linksByTarget, err
}

// resolvePinnedLinks follows the links at paths through the only version that history has of each link. It fails and
// omits those whose chain it cannot read.
func (j *protectJob) resolvePinnedLinks(ctx context.Context, history *linkHistory, paths []string) ([]resolvedLink, error) {
	u := j.getUpdater(history.collection.Name)
	var errorByLink sync.Map
	links, err := history.resolveConcurrently(ctx, paths, func(ctx context.Context, linkPath string) ([]resolvedLink, error) {
		link := resolvedLink{path: linkPath}
		u.newLinkResolver(history.job, history.collection, func(path string, _ []byte, _ bool) (text []byte, _ bool) {
			for _, pinned := range history.versionsByPath[path] {
				var err error
				if text, err = history.readPinnedText(ctx, pinned); err != nil {
					errorByLink.Store(linkPath, err)
				}
			}
			return text, true
		}).resolveLink(&link)
		u.workCount.Add(1)
		if _, hasFailed := errorByLink.Load(linkPath); hasFailed {
			return nil, ctx.Err()
		}
		return []resolvedLink{link}, nil
	})
	for path, cause := range errorByLink.Range {
		j.reporter.addFailure(path.(string), cause.(error))
	}
	return links, err
}

// readPinnedText takes the text of link from the cache, its original or its copy.
func (h *linkHistory) readPinnedText(ctx context.Context, link *pb.FileVersion) ([]byte, error) {
	if text, _ := h.job.Cache.GetLinkText(link.Hash); text != nil {
		return text, nil
	}
	originals := h.agent.newSource()
	defer originals.closeRoots()
	if original, err := originals.OpenFile(ctx, link); err == nil {
		defer original.Close()
		text := make([]byte, link.Size)
		if original.ReadSample(0, text) == nil && content.Sum(text) == content.Hash(link.Hash) {
			return text, h.job.Cache.StoreLinkText(text)
		}
	}
	text, err := h.readText(ctx, link)
	if text == nil && err == nil {
		err = errcode.New(errcode.Corrupt, "content changed: the pinned target of symbolic link %q is unknown", link.Path)
	}
	return text, err
}
