package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// At these bounds each cache takes a few tens of megabytes.
const (
	maxCachedCollectionCount       = 1 << 16
	maxCachedVisibilityRecordCount = 1 << 19
)

// resolution is what one user may see of a name at one position of the access log. It is shared
// between requests and immutable.
type resolution struct {
	*sharing.Access
	// collections is the collection itself, or those of the project in the order of their paths.
	collections []*pb.Collection
	// visibility is nil for a collection. It hides withdrawn items.
	visibility *sharing.Visibility
	view       sharing.View
	// withholding is empty unless withholdItems has returned the resolution.
	withholding withholding
	// tag is set if the name selects one. Project.ItemVersion is then the tag's.
	tag *pb.Tag
}

// compareCollectionNames orders collections as the paths "NAME/..." sort.
func compareCollectionNames(a, b string) int { return strings.Compare(a+"/", b+"/") }

// selectCollections returns the collections that may have entries within path.
func (r *resolution) selectCollections(path []byte) []*pb.Collection {
	if r.Project == nil || len(path) == 0 {
		return r.collections
	}
	name, _ := names.SplitProjectPath(path)
	i, found := slices.BinarySearchFunc(r.collections, name, func(collection *pb.Collection, name string) int {
		return compareCollectionNames(collection.Name, name)
	})
	if !found {
		return nil
	}
	return r.collections[i : i+1]
}

// findCollection returns nil if the name does not draw on the collection with id.
func (r *resolution) findCollection(id uint64) *pb.Collection {
	for _, collection := range r.collections {
		if collection.Id == id {
			return collection
		}
	}
	return nil
}

// toCollectionPath converts a path within the name to a path within its collection.
func (r *resolution) toCollectionPath(path []byte) []byte {
	if r.Project != nil {
		_, path = names.SplitProjectPath(path)
	}
	return path
}

// toNamePath converts a path within collection to a path within the name.
func (r *resolution) toNamePath(collection *pb.Collection, path []byte) []byte {
	if r.Project != nil {
		return names.JoinProjectPath(collection.Name, path)
	}
	return path
}

// redactCollection returns collection without the fields that only its owner may see.
func redactCollection(collection *pb.Collection, user string) *pb.Collection {
	if collection.Owner == user {
		return collection
	}
	return &pb.Collection{
		Id: collection.Id, Name: collection.Name, Owner: collection.Owner, PublisherId: collection.PublisherId,
		AgentSite: collection.AgentSite, AgentName: collection.AgentName, Shard: collection.Shard,
		Region: collection.Region, Unpublished: collection.Unpublished,
	}
}

// getUser returns the enabled user as whom principal acts.
func getUser(reader kv.Reader, subject principal.Principal) (string, error) {
	switch subject.Role {
	case principal.RoleUser:
		return subject.GetAddress(), membership.VerifyAccess(reader, subject, subject.GetAddress())
	case principal.RoleAgent:
		publisher, err := getPublisher(reader, subject)
		return publisher.GetOwner(), err
	default:
		return "", errcode.New(errcode.Denied, "the role %q of %q gives no access to data", subject.Role, subject.GetAddress())
	}
}

// getPublisher returns the record of an agent whose owner is enabled.
func getPublisher(reader kv.Reader, agent principal.Principal) (*pb.Publisher, error) {
	publisher, err := membership.GetPublisher(reader, agent.Site, agent.Name)
	if err != nil {
		return nil, err
	}
	return publisher, membership.VerifyAccess(reader, agent, publisher.Owner)
}

type resolutionKey struct {
	principal principal.Principal
	name      string
}

// resolutionCache memoizes reads of the access state. Every applied access entry invalidates all
// resolutions, so a cached one equals a fresh read and cannot outlive a revocation.
type resolutionCache struct {
	replica *consensus.Node
	// loads lets concurrent requests share one LoadVisibility, which may replay all links of a project.
	loads singleflight.Group

	mutex sync.RWMutex
	// appliedIndex is the access position at which all of resolutions were read.
	appliedIndex uint64
	resolutions  *cache.Cache[resolutionKey, *resolution]
	visibilities *cache.Cache[sharing.View, *sharing.Visibility]
}

func newResolutionCache(replica *consensus.Node) *resolutionCache {
	return &resolutionCache{
		replica:      replica,
		resolutions:  cache.New[resolutionKey, *resolution](maxCachedCollectionCount),
		visibilities: cache.New[sharing.View, *sharing.Visibility](maxCachedVisibilityRecordCount),
	}
}

// resolveName returns what principal may see of name according to the local replica.
func (c *resolutionCache) resolveName(principal principal.Principal, name string) (*resolution, error) {
	key, appliedIndex := resolutionKey{principal, name}, c.replica.GetAppliedIndex(raftgroup.Access)
	c.mutex.RLock()
	resolved, isCached := c.resolutions.Get(key)
	isCurrent := c.appliedIndex >= appliedIndex
	c.mutex.RUnlock()
	if isCached && isCurrent {
		return resolved, nil
	}
	name, tagName, err := names.ParseTaggedName(name)
	if err != nil {
		return nil, err
	}
	view := c.replica.OpenView(raftgroup.Access)
	defer view.Close()
	user, err := getUser(view, principal)
	if err != nil {
		return nil, err
	}
	access, err := sharing.GetAccess(view, user, name)
	if err != nil {
		return nil, err
	}
	tag, err := getSelectedTag(view, access, tagName)
	if err != nil {
		return nil, err
	}
	if resolved, err = c.loadResolution(view, access, tag); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if view.AppliedIndex > c.appliedIndex {
		c.appliedIndex = view.AppliedIndex
		c.resolutions = cache.New[resolutionKey, *resolution](maxCachedCollectionCount)
	}
	if view.AppliedIndex == c.appliedIndex {
		c.resolutions.SetWeighted(key, resolved, 1+len(resolved.collections))
	}
	return resolved, nil
}

// getSelectedTag returns nil if tagName is empty.
func getSelectedTag(reader kv.Reader, access *sharing.Access, tagName string) (*pb.Tag, error) {
	if tagName == "" {
		return nil, nil
	}
	if err := access.RequireProject(sharing.RoleReader); err != nil {
		return nil, err
	}
	return sharing.GetTag(reader, access.Project, tagName)
}

// resolveHeldViews returns a project, or nil, with resolutions for no user of its frozen version and
// its tags, newest first. Each may replay the project's links, so it counts as progress, which may be nil.
func (c *resolutionCache) resolveHeldViews(
	ctx context.Context, projectID uint64, progress *progressReporter,
) (_ *pb.Project, views []*resolution, _ error) {
	reader := c.replica.OpenView(raftgroup.Access)
	defer reader.Close()
	project, err := sharing.FindProject(reader, projectID)
	if err != nil || !sharing.NeedsHolds(project) {
		return project, nil, err
	}
	tags, err := sharing.ListTags(reader, projectID)
	if err != nil {
		return nil, nil, err
	}
	if project.Frozen {
		tags = append(tags, nil)
	}
	for _, tag := range slices.Backward(tags) {
		if err := ctx.Err(); err != nil {
			return nil, nil, err
		}
		progress.addWork()
		resolved, err := c.loadResolution(reader, &sharing.Access{Name: project.Name, Project: project}, tag)
		if err != nil {
			return nil, nil, err
		}
		views = append(views, resolved)
	}
	return project, views, nil
}

// loadResolution takes ownership of access. tag may be nil.
func (c *resolutionCache) loadResolution(reader kv.Reader, access *sharing.Access, tag *pb.Tag) (*resolution, error) {
	if access.Project == nil {
		return &resolution{Access: access, collections: []*pb.Collection{access.Collection}}, nil
	}
	collections, err := sharing.ListProjectCollections(reader, access.Project)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(collections, func(a, b *pb.Collection) int { return compareCollectionNames(a.Name, b.Name) })
	view := sharing.GetView(access.Project, tag)
	if tag != nil {
		access.Project = proto.CloneOf(access.Project)
		access.Project.ItemVersion = tag.ItemVersion
	}
	visibility, err := c.loadVisibility(reader, view)
	return &resolution{Access: access, collections: collections, visibility: visibility, view: view, tag: tag}, err
}

func (c *resolutionCache) loadVisibility(reader kv.Reader, key sharing.View) (*sharing.Visibility, error) {
	c.mutex.RLock()
	visibility, isCached := c.visibilities.Get(key)
	c.mutex.RUnlock()
	if isCached {
		return visibility, nil
	}
	loaded, err, _ := c.loads.Do(fmt.Sprint(key), func() (any, error) {
		visibility, err := key.LoadVisibility(reader)
		if err != nil {
			return nil, err
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.visibilities.SetWeighted(key, visibility, 1+visibility.GetRecordCount())
		return visibility, nil
	})
	visibility, _ = loaded.(*sharing.Visibility)
	return visibility, err
}
