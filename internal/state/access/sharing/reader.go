package sharing

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Role is what a user may do with a name. Each role includes the ones before it.
type Role int

// A reader lists and fetches. A manager also grants, revokes, removes items and adds their own
// files. The owner also freezes and transfers. The manager of a collection protects it, and grants nothing.
const (
	RoleNone Role = iota
	RoleReader
	RoleManager
	RoleOwner
)

func (r Role) String() string { return [...]string{"none", "reader", "manager", "owner"}[r] }

// Access is one user's role on a name. Exactly one of Collection, Project and Group is set.
type Access struct {
	User       string
	Name       string
	Role       Role
	Collection *pb.Collection
	Project    *pb.Project
	Group      *pb.UserGroup
	// Guest is set if User is guest:ID.
	Guest *pb.Guest

	withSnapshots bool
	// managerExpiresNanos is when the last grant ends that makes the user a manager, or 0 for never.
	managerExpiresNanos int64
	// ManagerStartIndex is the log index since which the oldest of those grants has applied to the user.
	ManagerStartIndex uint64
	// groupGrants has the grant that each group of the user has on the name, and suspendedGroup one that gives no role now.
	groupGrants    map[string]*pb.Grant
	suspendedGroup *pb.UserGroup
}

// GetID returns the ID of the collection, project or group.
func (a *Access) GetID() uint64 { return max(a.Collection.GetId(), a.Project.GetId(), a.Group.GetId()) }

// GetKind returns "collection", "project" or "group".
func (a *Access) GetKind() string {
	switch {
	case a.Project != nil:
		return "project"
	case a.Group != nil:
		return "group"
	}
	return "collection"
}

// ReadsSnapshots reports whether the user reads the versions of a collection that are not current.
func (a *Access) ReadsSnapshots() bool {
	return a.Collection != nil && (a.Role >= RoleManager || a.withSnapshots)
}

// HasManagedProjectSince reports whether the user has owned or managed this project, and not an earlier one with its name,
// without interruption since logIndex. 0 stands for any index before federation version 5.
func (a *Access) HasManagedProjectSince(logIndex uint64) bool {
	if a.Project == nil || a.Role < RoleManager || logIndex != 0 && a.Project.Id > logIndex {
		return false
	}
	// Memberships have a start index in version 4 too, which cannot be compared with 0.
	isEarlierGrant := func(grant *pb.Grant) bool { return isManagerGrant(grant) && grant.StartIndex == 0 }
	return a.ManagerStartIndex <= logIndex || logIndex == 0 && len(a.listGroups(isEarlierGrant)) > 0
}

// RequireSnapshots returns errcode.Denied for the reader of a collection who has only its current files.
func (a *Access) RequireSnapshots() error {
	if a.Collection != nil && !a.ReadsSnapshots() {
		return errcode.New(errcode.Denied, "%s may read only the current files of %q; its owner grants the earlier versions "+
			"with --with-snapshots", a.User, a.Name)
	}
	return nil
}

// RequireCollection is RequireRole for an operation that applies only to collections.
func (a *Access) RequireCollection(role Role) error {
	if a.Collection == nil {
		return errcode.New(errcode.Invalid, "%q is a %s, expected a collection", a.Name, a.GetKind())
	}
	return a.RequireRole(role)
}

// RequireRole returns errcode.Denied unless the user has at least role.
func (a *Access) RequireRole(role Role) error {
	if a.Role < role {
		return errcode.New(errcode.Denied, "%s has the role %s on %q, but the operation requires %s", a.User, a.Role, a.Name, role)
	}
	return nil
}

// RequireProject is RequireRole for an operation that does not apply to collections.
func (a *Access) RequireProject(role Role) error {
	if a.Project == nil {
		return errcode.New(errcode.Invalid, "%q is a %s, expected a project", a.Name, a.GetKind())
	}
	return a.RequireRole(role)
}

// NewHiddenNameError returns the one error for a name that is absent or hidden from user.
func NewHiddenNameError(user, name string) error {
	return errcode.New(errcode.NotFound, "%q does not exist or is not shared with %s", name, user)
}

// IsHiddenNameError reports whether err, which may have passed through gRPC, is that of NewHiddenNameError. Only
// its text distinguishes it from an absent path, in every release. Errors quote paths, so none can imitate it.
func IsHiddenNameError(err error, user, name string) bool {
	return errcode.Get(err) == errcode.NotFound && strings.Contains(err.Error(), NewHiddenNameError(user, name).Error())
}

// GetAccess returns the role of user on name, or the error of NewHiddenNameError.
func GetAccess(reader kv.Reader, user, name string) (*Access, error) {
	access, err := findAccess(reader, user, name)
	switch {
	case err != nil || access != nil && access.Role != RoleNone:
		return access, err
	case access != nil && access.suspendedGroup != nil:
		return nil, NewSuspendedError("group", access.suspendedGroup.Name, access.suspendedGroup.Owner)
	}
	return nil, NewHiddenNameError(user, name)
}

// findAccess returns nil if name does not exist, and RoleNone for an outsider.
func findAccess(reader kv.Reader, user, name string) (*Access, error) {
	value, found, err := reader.Get(append(makeKey(tableName), name...))
	if err != nil || !found {
		return nil, err
	}
	access, err := loadAccess(reader, binary.BigEndian.Uint64(value))
	if err != nil {
		return nil, err
	}
	return access, access.loadRole(reader, user)
}

// loadAccess returns the collection, project or group with id, for no user.
func loadAccess(reader kv.Reader, id uint64) (*Access, error) {
	if project, err := FindProject(reader, id); project != nil || err != nil {
		return &Access{Name: project.GetName(), Project: project}, err
	}
	collection, err := GetCollection(reader, id)
	if errcode.Get(err) != errcode.NotFound {
		return &Access{Name: collection.GetName(), Collection: collection}, err
	}
	group, groupErr := findGroup(reader, id)
	if group == nil {
		return nil, cmp.Or(groupErr, err)
	}
	return &Access{Name: group.Name, Group: group}, nil
}

// loadRole gives a the greatest role of user: as the owner, by a grant, or by the grant of a group.
func (a *Access) loadRole(reader kv.Reader, user string) error {
	if a.User = user; user == "" {
		return nil
	}
	if user == a.getOwner() {
		a.Role, a.ManagerStartIndex = RoleOwner, a.Project.GetOwnerStartIndex()
		return nil
	}
	grant, err := getGrant(reader, a.GetID(), user)
	if grant != nil && grant.Guest == nil {
		a.addRole(grant, grant.StartIndex, grant.ExpiresNs)
	}
	if err != nil || a.Group != nil {
		return err
	}
	return a.addGroupRoles(reader)
}

// addRole adds what grant permits from startIndex until expiresNanos, which is 0 for never.
func (a *Access) addRole(grant *pb.Grant, startIndex uint64, expiresNanos int64) {
	role := getGrantedRole(grant)
	if role == RoleManager && (a.Role < RoleManager || startIndex < a.ManagerStartIndex) {
		a.ManagerStartIndex = startIndex
	}
	if role == RoleManager && (a.Role < RoleManager || isSooner(a.managerExpiresNanos, expiresNanos)) {
		a.managerExpiresNanos = expiresNanos
	}
	a.Role, a.withSnapshots = max(a.Role, role), a.withSnapshots || grant.WithSnapshots
}

// GetOwnedCollection returns the collection with name if user owns it.
func GetOwnedCollection(reader kv.Reader, user, name string) (*pb.Collection, error) {
	access, err := GetAccess(reader, user, name)
	if err != nil {
		return nil, err
	}
	if err := access.RequireCollection(RoleOwner); err != nil {
		return nil, err
	}
	return access.Collection, nil
}

// GetCollectionID returns 0 unless name is that of a collection.
func GetCollectionID(reader kv.Reader, name string) (uint64, error) {
	access, err := findAccess(reader, "", name)
	if access == nil {
		return 0, err
	}
	return access.Collection.GetId(), err
}

// GetCollection returns the collection with id, or errcode.NotFound.
func GetCollection(reader kv.Reader, id uint64) (*pb.Collection, error) {
	collection := &pb.Collection{}
	found, err := kv.GetMessage(reader, makeKey(tableCollection, id), collection)
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, errcode.New(errcode.NotFound, "collection %d does not exist", id)
	}
	return collection, nil
}

// ListCollections returns all collections, also the unpublished ones.
func ListCollections(reader kv.Reader) (collections []*pb.Collection, _ error) {
	err := kv.ScanPrefix(reader, makeKey(tableCollection), func(key, value []byte) error {
		collection := &pb.Collection{}
		collections = append(collections, collection)
		return decodeValue(key, value, collection)
	})
	return collections, err
}

// ListProjectCollections returns the collections that have had items in project.
func ListProjectCollections(reader kv.Reader, project *pb.Project) ([]*pb.Collection, error) {
	collections := make([]*pb.Collection, len(project.CollectionIds))
	for i, id := range project.CollectionIds {
		var err error
		if collections[i], err = GetCollection(reader, id); err != nil {
			return nil, err
		}
	}
	return collections, nil
}

// ListPublisherCollections returns the collections of a publisher, also the unpublished ones.
func ListPublisherCollections(reader kv.Reader, publisherID uint64) ([]*pb.Collection, error) {
	var collections []*pb.Collection
	prefix := makeKey(tablePublisher, publisherID)
	err := kv.ScanPrefix(reader, prefix, func(key, _ []byte) error {
		collection, err := GetCollection(reader, binary.BigEndian.Uint64(key[len(prefix):]))
		collections = append(collections, collection)
		return err
	})
	return collections, err
}

// ListFrozenProjects returns the frozen projects that draw on a collection.
func ListFrozenProjects(reader kv.Reader, collectionID uint64) ([]*pb.Project, error) {
	var projects []*pb.Project
	prefix := makeKey(tableFrozen, collectionID)
	err := kv.ScanPrefix(reader, prefix, func(key, _ []byte) error {
		project := &pb.Project{}
		projects = append(projects, project)
		_, err := kv.GetMessage(reader, append(makeKey(tableProject), key[len(prefix):]...), project)
		return err
	})
	return projects, err
}

// listIndexedNames returns the names that tableUser has for holder, in order.
func listIndexedNames(reader kv.Reader, holder string) (indexed []string, _ error) {
	prefix := makeUserKey(holder, "")
	err := kv.ScanPrefix(reader, prefix, func(key, _ []byte) error {
		indexed = append(indexed, string(key[len(prefix):]))
		return nil
	})
	return indexed, err
}

// ListDirectAccess returns, in order, the collections, projects and groups that user owns or has been granted in
// person. reader must be a snapshot.
func ListDirectAccess(reader kv.Reader, user string) ([]*Access, error) {
	indexed, err := listIndexedNames(reader, user)
	if err != nil {
		return nil, err
	}
	return listAccessByName(reader, user, indexed)
}

// FindSharedNames returns the names of the collections and projects on which user has a role. reader must be a snapshot.
func FindSharedNames(reader kv.Reader, user string) (map[string]bool, error) {
	direct, err := listIndexedNames(reader, user)
	if err != nil {
		return nil, err
	}
	isShared := make(map[string]bool, len(direct))
	for _, name := range direct {
		if !names.IsGroup(name) {
			isShared[name] = true
			continue
		}
		member, err := GetAccess(reader, user, name)
		var granted []string
		if err == nil && !member.Group.IsSuspended {
			granted, err = listIndexedNames(reader, getGroupHolder(member.GetID()))
		}
		if err != nil {
			return nil, err
		}
		for _, name := range granted {
			isShared[name] = true
		}
	}
	return isShared, nil
}

// ListAccess returns the roles on the names of FindSharedNames, in order.
func ListAccess(reader kv.Reader, user string) ([]*Access, error) {
	isShared, err := FindSharedNames(reader, user)
	if err != nil {
		return nil, err
	}
	return listAccessByName(reader, user, slices.Sorted(maps.Keys(isShared)))
}

func listAccessByName(reader kv.Reader, user string, sharedNames []string) (_ []*Access, err error) {
	list := make([]*Access, len(sharedNames))
	for i := 0; i < len(list) && err == nil; i++ {
		list[i], err = GetAccess(reader, user, sharedNames[i])
	}
	return list, err
}

// scanGrants visits the stored grants of the name with id whose Grant.User begins with prefix, in order.
func scanGrants(reader kv.Reader, id uint64, prefix string, visit func(*pb.Grant) error) error {
	return kv.ScanPrefix(reader, makeGrantKey(id, prefix), func(key, value []byte) error {
		grant := &pb.Grant{}
		if err := decodeValue(key, value, grant); err != nil {
			return err
		}
		return visit(grant)
	})
}

// listStoredGrants returns what scanGrants visits.
func listStoredGrants(reader kv.Reader, id uint64, prefix string) (grants []*pb.Grant, _ error) {
	err := scanGrants(reader, id, prefix, func(grant *pb.Grant) error {
		grants = append(grants, grant)
		return nil
	})
	return grants, err
}

// ListGrants returns the grants of a collection or project, or the members of a group, in order of user. It omits the
// grants of deleted groups and of ended guests, and the hashes of guests' secrets.
func ListGrants(reader kv.Reader, id uint64) (grants []*pb.Grant, _ error) {
	stored, err := listStoredGrants(reader, id, "")
	for i := 0; i < len(stored) && err == nil; i++ {
		grant, isValid := stored[i], false
		if isValid, err = isGrantValid(reader, id, grant); !isValid {
			continue
		}
		if guest := grant.Guest; guest != nil {
			creator := &pb.Subject{Site: guest.Creator.GetSite(), Name: guest.Creator.GetName()}
			grant.Guest = &pb.Guest{Tag: guest.Tag, Label: guest.Label, Creator: creator}
		}
		grants = append(grants, grant)
	}
	return grants, err
}

// isGrantValid is false for the grant of a deleted group, and for a guest that has ended.
func isGrantValid(reader kv.Reader, id uint64, grant *pb.Grant) (bool, error) {
	switch {
	case grant.GroupId != 0:
		group, err := findGroup(reader, grant.GroupId)
		return group != nil, err
	case grant.Guest != nil:
		return isGuestValid(reader, id, grant.Guest)
	}
	return true, nil
}

// ListProjectIDs returns the projects that hold or have held files of a collection. It reads every project.
func ListProjectIDs(reader kv.Reader, collectionID uint64) (projectIDs []uint64, _ error) {
	err := kv.ScanPrefix(reader, makeKey(tableProject), func(key, value []byte) error {
		var project pb.Project
		err := decodeValue(key, value, &project)
		if slices.Contains(project.CollectionIds, collectionID) {
			projectIDs = append(projectIDs, project.Id)
		}
		return err
	})
	return projectIDs, err
}

func decodeValue(key, value []byte, message proto.Message) error {
	if err := proto.Unmarshal(value, message); err != nil {
		return fmt.Errorf("decode value of key %q: %w", key, err)
	}
	return nil
}
