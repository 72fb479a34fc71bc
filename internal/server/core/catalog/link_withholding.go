package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	// maxListedWithheldCount bounds pb.NameInfo.withheld_paths.
	maxListedWithheldCount = 1000
	// A result that lacks link targets is derived again after provisionalDurationFactor times the duration of that work.
	provisionalDurationFactor = 20
)

// withholding is what readers derive for the items that federation version 2 may have pinned as link targets. Such an
// item is shared only while a named link provably leads to it. The others keep their holds, and are never pruned.
type withholding struct {
	// paths and chainLinks are by collection ID. chainLinks are the links that only the chain of another needs.
	paths, chainLinks map[uint64]map[string]bool
	// unknownLinks, by collection ID, have ended a chain because the index lacks their targets.
	unknownLinks map[uint64][]*pb.FileVersion
	// expiryTime is set if the backfill of link targets may change the result.
	expiryTime time.Time
}

type withholdingKey struct {
	view sharing.View
	// projectVersion is that of the whole project, since a later addition also names the items of a tag.
	projectVersion uint64
}

// withholdingCache is empty as its zero value.
type withholdingCache struct {
	loads   singleflight.Group
	mutex   sync.RWMutex
	results *cache.Cache[withholdingKey, *withholding]
}

// withholdItems returns resolved as every read and authorization must see it.
func (r *request) withholdItems(ctx context.Context, resolved *resolution) (*resolution, error) {
	if resolved.Project == nil || r.replica.GetVersion(raftgroup.Access) < version.V4 {
		return resolved, nil
	}
	result, err := r.getWithholding(ctx, resolved)
	if err != nil || len(result.paths) == 0 {
		return resolved, err
	}
	restricted := *resolved
	restricted.withholding, restricted.visibility = *result, resolved.visibility.WithholdItems(result.paths)
	return &restricted, nil
}

func (r *request) getWithholding(ctx context.Context, resolved *resolution) (*withholding, error) {
	c, key := &r.withholdings, withholdingKey{resolved.view, resolved.Project.Version}
	c.mutex.RLock()
	result, isCached := c.results.Get(key)
	c.mutex.RUnlock()
	if isCached && (result.expiryTime.IsZero() || time.Now().Before(result.expiryTime)) {
		return result, nil
	}
	collections, err := resolved.view.ListUnrecordedTargets(r.replica.GetReader(raftgroup.Access), resolved.Project)
	for i := 0; i < len(collections) && err == nil; i++ {
		err = r.waitForItems(ctx, resolved.Project, []raftgroup.ID{raftgroup.GetIndexID(collections[i].Collection.Shard)})
	}
	if err != nil {
		return nil, err
	} else if len(collections) > 0 && r.mustNotWait {
		return nil, errWouldWait
	}
	loaded, err, _ := c.loads.Do(fmt.Sprint(key), func() (any, error) {
		result := &withholding{paths: map[uint64]map[string]bool{}, chainLinks: map[uint64]map[string]bool{}}
		result.unknownLinks = map[uint64][]*pb.FileVersion{}
		startTime, weight := time.Now(), 1
		for _, unrecorded := range collections {
			search := reachSearch{linkSource: r.newLinkSource(unrecorded.Collection), unrecorded: unrecorded}
			if err := search.findWithheldPaths(resolved); err != nil {
				return nil, err
			}
			result.paths[search.collection.Id], result.chainLinks[search.collection.Id] = search.withheldPaths, search.chainLinks
			result.unknownLinks[search.collection.Id] = search.unknownLinks
			if weight += len(search.unknownLinks) + len(search.withheldPaths) + len(search.chainLinks); search.isProvisional {
				result.expiryTime = time.Now().Add(provisionalDurationFactor * time.Since(startTime))
			}
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.results == nil {
			c.results = cache.New[withholdingKey, *withholding](maxCachedVisibilityRecordCount)
		}
		c.results.SetWeighted(key, result, weight)
		return result, nil
	})
	result, _ = loaded.(*withholding)
	return result, err
}

// reachSearch follows the named links that one version of a project has from one collection.
type reachSearch struct {
	*linkSource
	unrecorded *sharing.UnrecordedTargets
	// ends are the files and directories at which chains end. chainPaths are their links and traversed directories.
	ends       subtrees
	chainPaths map[string]bool

	withheldPaths, chainLinks map[string]bool
	unknownLinks              []*pb.FileVersion
	isProvisional             bool
}

func (s *reachSearch) findWithheldPaths(resolved *resolution) (err error) {
	reader, projectID := s.request.getShardReader(s.collection), resolved.Project.Id
	if hasLinks, err := s.mayHaveHadLinks(reader, projectID); err != nil || !hasLinks {
		return err
	}
	items, err := index.NewItemCursor(reader, projectID, s.collection.Id, nil, resolved.visibility)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	if err := s.followNamedLinks(items); err != nil {
		return err
	}
	s.withheldPaths, s.chainLinks = map[string]bool{}, map[string]bool{}
	for path := range names.WalkSubtree(items, nil, nil) {
		switch _, isTarget := s.ends.findRoot(path); {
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
	for s.ends, s.chainPaths = (subtrees{}), map[string]bool{}; len(pending) > 0; {
		for _, link := range pending {
			chain, err := s.resolveLink(link, presumeDirectories(items))
			if err != nil {
				return err
			}
			for _, path := range slices.Concat(chain.Links, chain.TraversedDirectories) {
				s.chainPaths[path] = true
			}
			if chain.unknownLink != nil {
				s.unknownLinks, s.isProvisional = append(s.unknownLinks, chain.unknownLink), true
			} else if chain.Err == nil {
				s.ends[chain.End] = true
			}
		}
		pending = nil
		unreached = slices.DeleteFunc(unreached, func(link *pb.FileVersion) bool {
			_, isReached := s.ends.findRoot(link.Path)
			if isReached {
				pending = append(pending, link)
			}
			return isReached
		})
	}
	return nil
}

// requireBackfill returns errcode.Unavailable while the agents of the collections within path can still supply a target
// that resolved.withholding lacks. A narrowing would otherwise give a chain link a permanent rule.
func (r *request) requireBackfill(ctx context.Context, resolved *resolution, path []byte) error {
	for _, collection := range resolved.selectCollections(path) {
		source := r.newLinkSource(collection)
		if err := source.loadTargets(ctx, resolved.withholding.unknownLinks[collection.Id]); err != nil {
			return err
		}
		if len(source.targetByHash) > 0 {
			return errcode.New(errcode.Unavailable, "the link targets of collection %q are being indexed", collection.Name)
		}
	}
	return nil
}

// listWithheld implements pb.GetNameRequest.lists_withheld.
func (r *request) listWithheld(ctx context.Context, resolved *resolution, info *pb.NameInfo) error {
	resolved, err := r.withholdItems(ctx, resolved)
	for _, collection := range resolved.collections {
		paths := slices.Sorted(maps.Keys(resolved.withholding.paths[collection.Id]))
		info.WithheldCount += uint64(len(paths))
		for _, path := range paths[:min(len(paths), maxListedWithheldCount-len(info.WithheldPaths))] {
			info.WithheldPaths = append(info.WithheldPaths, resolved.toNamePath(collection, []byte(path)))
		}
	}
	return err
}

// confirmOmittedPaths records the selectors of an addition that the history omits, where they could be withheld.
func (c *itemChange) confirmOmittedPaths() error {
	if len(c.selectors) <= sharing.MaxHistoryPathCount || c.replica.GetVersion(raftgroup.Access) < version.V4 {
		return nil
	}
	collections, err := c.resolved.view.ListUnrecordedTargets(c.replica.GetReader(raftgroup.Access), c.resolved.Project)
	for _, unrecorded := range collections {
		for _, selected := range c.selectors[sharing.MaxHistoryPathCount:] {
			if selected.collectionName == unrecorded.Collection.Name {
				c.sources[selected.collectionName].addLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_CONFIRMED, selected.path, nil)
			}
		}
	}
	return err
}
