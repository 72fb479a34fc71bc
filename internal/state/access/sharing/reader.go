package sharing

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Role is what a user may do with a name. Each role includes the ones before it.
type Role int

// A reader lists and fetches. A manager also grants, revokes, removes items and adds their own
// files. The owner also freezes and transfers.
const (
	RoleNone Role = iota
	RoleReader
	RoleManager
	RoleOwner
)

func (r Role) String() string { return [...]string{"none", "reader", "manager", "owner"}[r] }

// Access is one user's role on a name. Exactly one of Collection and Project is set.
type Access struct {
	User       string
	Name       string
	Role       Role
	Collection *pb.Collection
	Project    *pb.Project
}

// GetID returns the ID of the collection or project.
func (a *Access) GetID() uint64 { return max(a.Collection.GetId(), a.Project.GetId()) }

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
		return errcode.New(errcode.Invalid, "%q is a collection, expected a project", a.Name)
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
	if err == nil && (access == nil || access.Role == RoleNone) {
		return nil, NewHiddenNameError(user, name)
	}
	return access, err
}

// findAccess returns nil if name does not exist, and RoleNone for an outsider.
func findAccess(reader kv.Reader, user, name string) (*Access, error) {
	value, found, err := reader.Get(append(makeKey(tableName), name...))
	if err != nil || !found {
		return nil, err
	}
	id := binary.BigEndian.Uint64(value)
	access, project := &Access{User: user, Name: name}, &pb.Project{}
	if found, err = kv.GetMessage(reader, makeKey(tableProject, id), project); err != nil {
		return nil, err
	}
	if !found {
		if access.Collection, err = GetCollection(reader, id); access.Collection.GetOwner() == user {
			access.Role = RoleOwner
		}
		return access, err
	}
	access.Project = project
	if project.Owner == user {
		access.Role = RoleOwner
		return access, nil
	}
	grant, err := getGrant(reader, id, user)
	if grant != nil {
		access.Role = getGrantedRole(grant)
	}
	return access, err
}

// GetOwnedCollection returns the collection with name if user owns it.
func GetOwnedCollection(reader kv.Reader, user, name string) (*pb.Collection, error) {
	access, err := GetAccess(reader, user, name)
	if err != nil {
		return nil, err
	}
	if access.Collection == nil {
		return nil, errcode.New(errcode.Invalid, "%q is a project, expected a collection", name)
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

// ListAccess returns the names on which user has a role, in order. reader must be a snapshot.
func ListAccess(reader kv.Reader, user string) ([]*Access, error) {
	var list []*Access
	prefix := makeUserKey(user, "")
	err := kv.ScanPrefix(reader, prefix, func(key, _ []byte) error {
		access, err := GetAccess(reader, user, string(key[len(prefix):]))
		list = append(list, access)
		return err
	})
	return list, err
}

// ListGrants returns the grants of a project in order of user.
func ListGrants(reader kv.Reader, projectID uint64) ([]*pb.Grant, error) {
	var grants []*pb.Grant
	err := kv.ScanPrefix(reader, makeKey(tableGrant, projectID), func(key, value []byte) error {
		grant := &pb.Grant{}
		grants = append(grants, grant)
		return decodeValue(key, value, grant)
	})
	return grants, err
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
