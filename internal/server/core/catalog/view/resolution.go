package view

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

func (r *Request) GetCallerUser(ctx context.Context) (user string, err error) {
	err = r.CheckAccess(ctx, func() error {
		user, err = getUser(r.Replica.GetReader(raftgroup.Access), r.Caller)
		return err
	})
	return user, err
}

func IsParent(file *pb.FileVersion) bool {
	return file.GetType() == pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
}

// At these bounds each cache takes a few tens of megabytes.
const (
	maxCachedCollectionCount       = 1 << 16
	maxCachedVisibilityRecordCount = 1 << 19
)

// Resolution is what one user may see of a name at one position of the access log. It is shared
// between requests and immutable.
type Resolution struct {
	*sharing.Access
	// Collections is the collection itself, or those of the project in the order of their paths.
	Collections []*pb.Collection
	// Visibility is nil for a collection. It hides withdrawn items.
	Visibility *sharing.Visibility
	View       sharing.View
	// Withholding is empty unless WithholdItems has returned the resolution.
	Withholding Withholding
	// Tag is set if the name selects one. Project.ItemVersion is then the tag's.
	Tag *pb.Tag
	// IsForAgent is set if the caller is one of the user's agents.
	IsForAgent bool
}

// compareCollectionNames orders collections as the paths "NAME/..." sort.
func compareCollectionNames(a, b string) int { return strings.Compare(a+"/", b+"/") }

// SelectCollections returns the collections that may have entries within path.
func (r *Resolution) SelectCollections(path []byte) []*pb.Collection {
	if r.Project == nil || len(path) == 0 {
		return r.Collections
	}
	name, _ := names.SplitProjectPath(path)
	i, found := slices.BinarySearchFunc(r.Collections, name, func(collection *pb.Collection, name string) int {
		return compareCollectionNames(collection.Name, name)
	})
	if !found {
		return nil
	}
	return r.Collections[i : i+1]
}

// FindCollection returns nil if the name does not draw on the collection with id.
func (r *Resolution) FindCollection(id uint64) *pb.Collection {
	for _, collection := range r.Collections {
		if collection.Id == id {
			return collection
		}
	}
	return nil
}

// ToCollectionPath converts a path within the name to a path within its collection.
func (r *Resolution) ToCollectionPath(path []byte) []byte {
	if r.Project != nil {
		_, path = names.SplitProjectPath(path)
	}
	return path
}

// ToNamePath converts a path within collection to a path within the name.
func (r *Resolution) ToNamePath(collection *pb.Collection, path []byte) []byte {
	if r.Project != nil {
		return names.JoinProjectPath(collection.Name, path)
	}
	return path
}

// RedactCollection returns collection without the fields that only its owner may see.
func RedactCollection(collection *pb.Collection, user string) *pb.Collection {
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
		publisher, err := GetPublisher(reader, subject)
		return publisher.GetOwner(), err
	default:
		return "", errcode.New(errcode.Denied, "the role %q of %q gives no access to data", subject.Role, subject.GetAddress())
	}
}

// GetPublisher returns the record of an agent whose owner is enabled.
func GetPublisher(reader kv.Reader, agent principal.Principal) (*pb.Publisher, error) {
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
	resolutions  *cache.Cache[resolutionKey, *Resolution]
	visibilities *cache.Cache[sharing.View, *sharing.Visibility]
	// histories is by project ID.
	histories *cache.Cache[uint64, *sharing.ItemHistory]
}

func newResolutionCache(replica *consensus.Node) *resolutionCache {
	return &resolutionCache{
		replica:      replica,
		resolutions:  cache.New[resolutionKey, *Resolution](maxCachedCollectionCount),
		visibilities: cache.New[sharing.View, *sharing.Visibility](maxCachedVisibilityRecordCount),
		histories:    cache.New[uint64, *sharing.ItemHistory](maxCachedVisibilityRecordCount),
	}
}

// ResolveName returns what subject may see of name according to the local replica.
func (c *resolutionCache) ResolveName(subject principal.Principal, name string) (*Resolution, error) {
	key, appliedIndex := resolutionKey{subject, name}, c.replica.GetAppliedIndex(raftgroup.Access)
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
	stateView := c.replica.OpenView(raftgroup.Access)
	defer stateView.Close()
	access, err := getAccess(stateView, subject, name, tagName)
	if err != nil {
		return nil, err
	}
	tag, err := getSelectedTag(stateView, access, tagName)
	if err != nil {
		return nil, err
	}
	if resolved, err = c.loadResolution(stateView, access, tag); err != nil {
		return nil, err
	}
	resolved.IsForAgent = subject.Role == principal.RoleAgent
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stateView.AppliedIndex > c.appliedIndex {
		c.appliedIndex = stateView.AppliedIndex
		c.resolutions = cache.New[resolutionKey, *Resolution](maxCachedCollectionCount)
	}
	if stateView.AppliedIndex == c.appliedIndex {
		c.resolutions.SetWeighted(key, resolved, 1+len(resolved.Collections))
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

// ResolveHeldViews returns a project, or nil, with resolutions for no user of its frozen version and
// its tags, newest first. Each may replay the project's links, so it counts as progress, which may be nil.
func (c *resolutionCache) ResolveHeldViews(
	ctx context.Context, projectID uint64, progress *ProgressReporter,
) (_ *pb.Project, views []*Resolution, _ error) {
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
		progress.AddWork()
		resolved, err := c.loadResolution(reader, &sharing.Access{Name: project.Name, Project: project}, tag)
		if err != nil {
			return nil, nil, err
		}
		views = append(views, resolved)
	}
	return project, views, nil
}

// loadResolution takes ownership of access. tag may be nil.
func (c *resolutionCache) loadResolution(reader kv.Reader, access *sharing.Access, tag *pb.Tag) (*Resolution, error) {
	if access.Project == nil {
		return &Resolution{Access: access, Collections: []*pb.Collection{access.Collection}}, nil
	}
	collections, err := sharing.ListProjectCollections(reader, access.Project)
	if err != nil {
		return nil, err
	}
	if guest := access.Guest; guest != nil {
		collections = slices.DeleteFunc(collections, func(c *pb.Collection) bool { return !slices.Contains(guest.CollectionIds, c.Id) })
	}
	slices.SortFunc(collections, func(a, b *pb.Collection) int { return compareCollectionNames(a.Name, b.Name) })
	stateView := sharing.GetView(access.Project, tag)
	if tag != nil {
		access.Project = proto.CloneOf(access.Project)
		access.Project.ItemVersion = tag.ItemVersion
	}
	visibility, err := c.LoadVisibility(reader, stateView)
	return &Resolution{Access: access, Collections: collections, Visibility: visibility, View: stateView, Tag: tag}, err
}

func (c *resolutionCache) LoadVisibility(reader kv.Reader, key sharing.View) (*sharing.Visibility, error) {
	c.mutex.RLock()
	visibility, isCached := c.visibilities.Get(key)
	c.mutex.RUnlock()
	if isCached {
		return visibility, nil
	}
	loaded, err, _ := c.loads.Do(fmt.Sprint(key), func() (any, error) {
		history, err := c.loadHistory(reader, key)
		if err != nil {
			return nil, err
		}
		visibility, err := history.LoadVisibility(reader, key)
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

// loadHistory returns a history that covers key, and that the other views of its project share.
func (c *resolutionCache) loadHistory(reader kv.Reader, key sharing.View) (*sharing.ItemHistory, error) {
	for {
		c.mutex.RLock()
		history, _ := c.histories.Get(key.ProjectID)
		c.mutex.RUnlock()
		if history.CoversView(key) {
			return history, nil
		}
		// The load of another request may have an older reader, and is then repeated.
		loaded, err, _ := c.loads.Do(fmt.Sprint(key.ProjectID), func() (any, error) {
			history, err := sharing.LoadItemHistory(reader, key)
			if err == nil {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.histories.SetWeighted(key.ProjectID, history, 1+history.GetRecordCount())
			}
			return history, err
		})
		if history, _ = loaded.(*sharing.ItemHistory); err != nil || history.CoversView(key) {
			return history, err
		}
	}
}

// MarkIfWithdrawn reduces the entry of a withdrawn item to what the manifest and a listing show. A
// parent directory is never read, and keeps giving its mode to the other items.
func (r *Resolution) MarkIfWithdrawn(entry *pb.Entry) {
	if r.Project != nil && r.Visibility.IsWithdrawn(entry.File.CollectionId, entry.File.Path) && !IsParent(entry.File) {
		*entry = pb.Entry{Path: entry.Path, File: entry.File, Superseded: entry.Superseded, IsWithdrawn: true}
		entry.Failure = NewRefusal(errcode.Denied, "it has been withdrawn from this version of the project")
		if entry.IsWithheld = r.Visibility.IsWithheld(entry.File.CollectionId, entry.File.Path); entry.IsWithheld {
			entry.Failure = NewRefusal(errcode.Denied, "it is withheld, because it may have been shared only for a symbolic "+
				"link: the owner of its collection can confirm it with 'fedstore project add --confirm-withheld', or remove it")
		}
	}
}
