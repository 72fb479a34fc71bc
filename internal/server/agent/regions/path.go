package regions

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// pathCheckTimeout keeps a hung mount from delaying the rule of a narrowing, which needs no original.
const pathCheckTimeout = 5 * time.Second

// ancestorLink is the outermost symbolic link above a path.
type ancestorLink struct {
	path string
	// targets are the subtrees to which later protects would pass on a rule of that path.
	targets map[string]scan.Scope
}

// CheckNarrowedPath refuses a target beneath a symbolic link, unless it has copies and the path to which it leads can
// take the region. Its scan would fail, and leave a pending rule that restricts every directory to which the link ever
// leads.
func (s *Service) CheckNarrowedPath(ctx context.Context, request *pb.ProtectRequest, target *Target) error {
	links := make(chan *ancestorLink, 1)
	go func() { links <- s.findAncestorLink(ctx, target.Collection, string(target.Path)) }()
	var link *ancestorLink
	select {
	case link = <-links:
	case <-time.After(pathCheckTimeout):
	}
	if link == nil {
		return nil
	}
	policy, isSaved := s.NewPolicy(request, target), false
	if err := policy.scanCopies(ctx, string(target.Path), func(*pb.Entry) { isSaved = true }); err != nil {
		return err
	}
	name := target.Collection.Name + ":" + string(target.Path)
	if !isSaved {
		return errcode.New(errcode.NotFound, "%q is beneath the symbolic link %q, so nothing was narrowed: "+
			"name the path to which it leads", name, link.path)
	}
	err := policy.checkSubtreeRules(ctx, link.targets)
	if errcode.Get(err) == errcode.Placement {
		return errcode.New(errcode.Placement, "%q is beneath the symbolic link %q, whose target cannot take the region, "+
			"so nothing was narrowed: %w", name, link.path, err)
	}
	return err
}

// checkSubtreeRules returns errcode.Placement if a rule above or within subtrees excludes the requested region.
func (p *Policy) checkSubtreeRules(ctx context.Context, subtrees map[string]scan.Scope) error {
	if response, err := p.requestRegions(ctx, nil, 0); err != nil || !response.SupportsRules {
		return err
	}
	l := &LinkRegions{policy: p}
	rules, err := l.loadRuleSet(ctx)
	if err != nil {
		return err
	}
	paths := slices.Collect(maps.Keys(subtrees))
	for _, restricted := range rules.subtreesByRegion {
		for path := range restricted {
			if linktree.IsCovered(subtrees, path) {
				paths = append(paths, path)
			}
		}
	}
	_, err = l.resolvePaths(ctx, p.requestedRegion, paths)
	return err
}

// findAncestorLink returns nil unless an ancestor of path can be read as a symbolic link.
func (s *Service) findAncestorLink(ctx context.Context, collection *pb.Collection, path string) *ancestorLink {
	if parent, _ := dataset.SplitPath(path); parent == "" {
		return nil
	}
	root, err := s.originals.OpenRoot(collection.Id)
	if err != nil {
		return nil
	}
	defer root.Close()
	u := s.indexer.GetUpdater(collection.Name)
	job, release, err := u.PrepareRootlessJob(collection)
	if err != nil {
		return nil
	}
	defer release()
	job.Root, job.Filter = root, &dataset.Filter{}
	tree := linktree.OriginTree{Updater: u, Collection: collection, Job: job}
	ctx = context.WithoutCancel(ctx) // No task may outlive root.
	links, _ := tree.ResolveLinks(ctx, linktree.ListAncestors([]string{path}))
	index := slices.IndexFunc(links, func(link linktree.ResolvedLink) bool { return link.Target != nil })
	closure := linktree.NewClosure(map[string]scan.Scope{path: scan.ScopeSubtree})
	if index < 0 || closure.FollowAncestorLinks(ctx, tree) != nil {
		return nil
	}
	return &ancestorLink{links[index].Path, closure.Pending}
}
