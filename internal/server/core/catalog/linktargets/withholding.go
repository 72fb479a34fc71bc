package linktargets

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	// maxListedWithheldCount bounds pb.NameInfo.withheld_paths.
	maxListedWithheldCount = 1000
	// A result that lacks link targets is derived again after provisionalDurationFactor times the duration of that work.
	provisionalDurationFactor = 20
)

// WithholdItems returns resolved as every read and authorization must see it.
func WithholdItems(ctx context.Context, r *view.Request, resolved *view.Resolution) (*view.Resolution, error) {
	if resolved.Project == nil || r.Replica.GetVersion(raftgroup.Access) < version.V4 {
		return resolved, nil
	}
	result, err := getWithholding(ctx, r, resolved)
	if err != nil || len(result.Paths) == 0 {
		return resolved, err
	}
	restricted := *resolved
	restricted.Withholding, restricted.Visibility = *result, resolved.Visibility.WithholdItems(result.Paths)
	return &restricted, nil
}

func getWithholding(ctx context.Context, r *view.Request, resolved *view.Resolution) (*view.Withholding, error) {
	if result := r.GetCachedWithholding(resolved); result != nil {
		return result, nil
	}
	collections, err := resolved.View.ListUnrecordedTargets(r.Replica.GetReader(raftgroup.Access), resolved.Project)
	for i := 0; i < len(collections) && err == nil; i++ {
		err = r.WaitForItems(ctx, resolved.Project, []raftgroup.ID{raftgroup.GetIndexID(collections[i].Collection.Shard)})
	}
	if err != nil {
		return nil, err
	} else if len(collections) > 0 && r.MustNotWait {
		return nil, view.ErrWouldWait
	}
	return r.LoadWithholding(resolved, func() (*view.Withholding, int, error) {
		result := &view.Withholding{Paths: map[uint64]map[string]bool{}, ChainLinks: map[uint64]map[string]bool{}}
		result.UnknownLinks = map[uint64][]*pb.FileVersion{}
		startTime, weight := time.Now(), 1
		for _, unrecorded := range collections {
			search := reachSearch{LinkSource: NewLinkSource(r, unrecorded.Collection), unrecorded: unrecorded}
			if err := search.findWithheldPaths(resolved); err != nil {
				return nil, 0, err
			}
			result.Paths[search.collection.Id], result.ChainLinks[search.collection.Id] = search.withheldPaths, search.chainLinks
			result.UnknownLinks[search.collection.Id] = search.unknownLinks
			if weight += len(search.unknownLinks) + len(search.withheldPaths) + len(search.chainLinks); search.isProvisional {
				result.ExpiryTime = time.Now().Add(provisionalDurationFactor * time.Since(startTime))
			}
		}
		return result, weight, nil
	})
}

// reachSearch follows the named links that one version of a project has from one collection.
type reachSearch struct {
	*LinkSource
	unrecorded *sharing.UnrecordedTargets
	// ends are the files and directories at which chains end. chainPaths are their links and traversed directories.
	ends       Subtrees
	chainPaths map[string]bool

	withheldPaths, chainLinks map[string]bool
	unknownLinks              []*pb.FileVersion
	isProvisional             bool
}

func (s *reachSearch) findWithheldPaths(resolved *view.Resolution) (err error) {
	reader, projectID := s.request.GetShardReader(s.collection), resolved.Project.Id
	if hasLinks, err := s.mayHaveHadLinks(reader, projectID); err != nil || !hasLinks {
		return err
	}
	items, err := index.NewItemCursor(reader, projectID, s.collection.Id, nil, resolved.Visibility)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	if err := s.followNamedLinks(items); err != nil {
		return err
	}
	s.withheldPaths, s.chainLinks = map[string]bool{}, map[string]bool{}
	for path := range names.WalkSubtree(items, nil, nil) {
		switch _, isTarget := s.ends.FindRoot(path); {
		case isTarget || items.IsParent() || s.unrecorded.IsExplained(path, items.GetVersion()):
		case s.chainPaths[string(path)]:
			s.chainLinks[string(path)] = true
		// Version 2 also pinned the whole directory of a link that a chain only passes through.
		case s.unrecorded.HasChanged || s.unrecorded.IsCertain && !s.unrecorded.MayOmitNamedPaths && !s.isProvisional:
			s.withheldPaths[string(path)] = true
		}
	}
	return nil
}

// mayHaveHadLinks is false if the paths that the history omits cannot be link targets.
func (s *reachSearch) mayHaveHadLinks(reader kv.Reader, projectID uint64) (hasLinks bool, err error) {
	if s.unrecorded.IsCertain {
		return true, nil
	}
	err = index.ScanItemLinks(reader, projectID, s.collection.Id, func(*pb.FileVersion) error {
		hasLinks = true
		return kv.ErrStopScan
	})
	if err == nil && !hasLinks && s.unrecorded.MayHaveLostLinks {
		hasLinks, _, err = index.GetLinkMark(reader, s.collection.Id)
		s.isProvisional = !hasLinks
	}
	return hasLinks, err
}

// followNamedLinks also follows the links within the directories that it reaches.
func (s *reachSearch) followNamedLinks(items *index.ItemCursor) error {
	var pending, unreached []*pb.FileVersion
	for path := range names.WalkSubtree(items, nil, nil) {
		switch item, err := items.GetFile(); {
		case err != nil:
			return err
		case item.Type != pb.EntryType_ENTRY_TYPE_SYMLINK:
		case s.unrecorded.IsNamed(path, items.GetVersion()):
			pending = append(pending, item)
		default:
			unreached = append(unreached, item)
		}
	}
	for s.ends, s.chainPaths = (Subtrees{}), map[string]bool{}; len(pending) > 0; {
		for _, link := range pending {
			chain, err := s.resolveLink(link, PresumeDirectories(items))
			if err != nil {
				return err
			}
			for _, path := range slices.Concat(chain.Links, chain.TraversedDirectories) {
				s.chainPaths[path] = true
			}
			if chain.UnknownLink != nil {
				s.unknownLinks, s.isProvisional = append(s.unknownLinks, chain.UnknownLink), true
			} else if chain.Err == nil {
				s.ends[chain.End] = true
			}
		}
		pending = nil
		unreached = slices.DeleteFunc(unreached, func(link *pb.FileVersion) bool {
			_, isReached := s.ends.FindRoot(link.Path)
			if isReached {
				pending = append(pending, link)
			}
			return isReached
		})
	}
	return nil
}

// RequireBackfill returns errcode.Unavailable while the agents of the collections within path can still supply a target
// that resolved.withholding lacks. A narrowing would otherwise give a chain link a permanent rule.
func RequireBackfill(ctx context.Context, r *view.Request, resolved *view.Resolution, path []byte) error {
	for _, collection := range resolved.SelectCollections(path) {
		source := NewLinkSource(r, collection)
		if err := source.loadTargets(ctx, resolved.Withholding.UnknownLinks[collection.Id]); err != nil {
			return err
		}
		if len(source.TargetByHash) > 0 {
			return errcode.New(errcode.Unavailable, "the link targets of collection %q are being indexed", collection.Name)
		}
	}
	return nil
}

// ListWithheld implements pb.GetNameRequest.lists_withheld.
func ListWithheld(ctx context.Context, r *view.Request, resolved *view.Resolution, info *pb.NameInfo) error {
	resolved, err := WithholdItems(ctx, r, resolved)
	for _, collection := range resolved.Collections {
		paths := slices.Sorted(maps.Keys(resolved.Withholding.Paths[collection.Id]))
		info.WithheldCount += uint64(len(paths))
		for _, path := range paths[:min(len(paths), maxListedWithheldCount-len(info.WithheldPaths))] {
			info.WithheldPaths = append(info.WithheldPaths, resolved.ToNamePath(collection, []byte(path)))
		}
	}
	return err
}
