package sharing

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// maxOptionsSize bounds the root and exclusion patterns of a collection, in bytes. It holds a few
// thousand patterns.
const maxOptionsSize = 128 << 10

func (m *mutation) registerCollection(options *pb.CollectionOptions) (*pb.SharingResult, error) {
	name := m.command.Name
	if size := proto.Size(options); len(options.Root) == 0 || size > maxOptionsSize {
		return nil, errcode.New(errcode.Invalid, "collection %q has root %.200q and %d bytes of options, expected a root and at most %d bytes",
			name, options.Root, size, maxOptionsSize)
	}
	publisher, err := membership.GetPublisher(m.tx, options.AgentSite, options.AgentName)
	if err != nil {
		return nil, err
	}
	if publisher.Owner != m.command.User {
		return nil, errcode.New(errcode.Denied, "agent %q of site %s does not publish for %s", publisher.Name, publisher.Site, m.command.User)
	}
	if options.Moves {
		return m.moveCollection(publisher, options)
	}
	access, err := findAccess(m.tx, m.command.User, name)
	if err != nil {
		return nil, err
	}
	collection := &pb.Collection{
		Id: m.entry.Index, Name: name, Owner: publisher.Owner, PublisherId: publisher.Id,
		AgentSite: publisher.Site, AgentName: publisher.Name, Shard: publisher.Shard,
	}
	if access != nil {
		switch collection = access.Collection; {
		case collection == nil || access.Role != RoleOwner:
			return nil, newNameInUseError(name)
		case collection.PublisherId != publisher.Id:
			return nil, errcode.New(errcode.Conflict, "collection %q belongs to agent %q of site %s: publish through that agent, pass --move, or choose another name",
				name, collection.AgentName, collection.AgentSite)
		case !collection.Unpublished && !bytes.Equal(collection.Root, options.Root):
			return nil, errcode.New(errcode.Conflict, "collection %q has root %q, not %q: pass --move, unpublish it first, or choose another name",
				name, collection.Root, options.Root)
		case !bytes.Equal(collection.Root, options.Root):
			if err := requireNoGrant(m.tx, collection, options.Root); err != nil {
				return nil, err
			}
		}
	}
	if _, err := m.checkDeletedName(); err != nil {
		return nil, err
	}
	previous := proto.CloneOf(collection)
	if options.Region != "" || access == nil {
		if collection.Region, err = selectRegion(m.tx, publisher.Site, options.Region); err != nil {
			return nil, err
		}
	}
	if len(options.Excludes) > 0 {
		collection.Excludes = options.Excludes
	}
	collection.Root, collection.Unpublished = options.Root, false
	if proto.Equal(collection, previous) {
		return &pb.SharingResult{Collection: collection}, nil
	}
	if err := m.fenceNewDirectory(previous, collection); err != nil {
		return nil, err
	}
	if access == nil {
		if err := m.claimName(); err != nil {
			return nil, err
		}
		if err := m.tx.Set(makeKey(tablePublisher, publisher.Id, collection.Id), nil); err != nil {
			return nil, err
		}
	}
	result, err := m.saveCollection(collection, &pb.AuditRecord{Action: "publish"})
	result.Created = access == nil || previous.Unpublished
	return result, err
}

// fenceNewDirectory keeps a grant that was requested for the directory of previous from covering another.
func (m *mutation) fenceNewDirectory(previous, collection *pb.Collection) error {
	isSame := previous.PublisherId == collection.PublisherId && bytes.Equal(previous.Root, collection.Root)
	if m.entry.Version < version.V5 || isSame || len(previous.Root) == 0 {
		return nil
	}
	return m.setFence(&Access{Collection: collection}, everyUser)
}

// requireNoGrant keeps the grants of an unpublished collection, which only version.V4 has, from covering another root.
// It exempts a suspended one, whose agent repeats a lost publish, and whose confirmation shows the grants.
func requireNoGrant(reader kv.Reader, collection *pb.Collection, root []byte) error {
	grants, err := ListGrants(reader, collection.Id)
	if len(grants) == 0 || err != nil {
		return err
	}
	registry, err := membership.GetRegistry(reader)
	if err != nil {
		return err
	}
	if isSuspended, err := IsSuspended(reader, registry.History, collection.Id); isSuspended || err != nil {
		return err
	}
	return errcode.New(errcode.Conflict, "collection %q had root %q, and its grants, such as that of %s, would also cover %q: "+
		"revoke them, pass --move to keep them, or choose another name", collection.Name, collection.Root, grants[0].User, root)
}

// selectRegion returns region if some site is in it, or the default of siteName if it is empty.
func selectRegion(reader kv.Reader, siteName, region string) (string, error) {
	registry, err := membership.GetRegistry(reader)
	if err != nil {
		return "", err
	}
	var known []string
	for _, site := range registry.Sites {
		if region == "" && site.Name == siteName && len(site.Regions) > 0 {
			return site.Regions[0], nil
		}
		known = append(known, site.Regions...)
	}
	if !slices.Contains(known, region) {
		slices.Sort(known)
		return "", errcode.New(errcode.Placement, "region %.80q is unknown, expected one of %q", region, slices.Compact(known))
	}
	return region, nil
}

func (m *mutation) unpublishCollection() (*pb.SharingResult, error) {
	collection, err := GetOwnedCollection(m.tx, m.command.User, m.command.Name)
	// A restore can leave a collection unpublished for its agent to publish again. A higher incarnation prevents that.
	if err != nil || collection.Unpublished && m.entry.Version < version.V3 {
		return &pb.SharingResult{Collection: collection}, err
	}
	collection.Unpublished = true
	collection.Incarnation++
	change := &pb.NameChange{NameId: collection.Id, Incarnation: collection.Incarnation}
	if err := m.recordNameChange(collection.Owner, change); err != nil {
		return nil, err
	}
	return m.saveCollection(collection, &pb.AuditRecord{Action: "unpublish"})
}

func (m *mutation) saveCollection(collection *pb.Collection, record *pb.AuditRecord) (*pb.SharingResult, error) {
	record.Name = collection.Name
	err := m.appendHistory(collection.Id, record)
	if err == nil {
		err = kv.SetMessage(m.tx, makeKey(tableCollection, collection.Id), collection)
	}
	return &pb.SharingResult{Collection: collection}, err
}
