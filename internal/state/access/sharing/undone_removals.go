package sharing

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// Removal is a change that followed a restore, with the Action "remove", "delete-tag" or "unpublish".
type Removal struct {
	Revocation
	Tag   string        `json:"tag,omitempty"`
	Paths []RemovedPath `json:"paths,omitempty"`
	// IsUnconfirmed states that the site of User was suspended, so a profile that the restore had revived may have acted.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
}

// RemovedPath is an element of pb.AuditRecord.Paths.
type RemovedPath struct {
	Path []byte `json:"path"`
}

// ListRemovals returns, oldest first, the removals that users have made since the first restore. It omits the
// unpublication of a collection that is published again, and the deletion of a tag whose name was used since that restore:
// the tag of another history may have other files.
func ListRemovals(reader kv.Reader) (removals []Removal, _ error) {
	registry, err := membership.GetRegistry(reader)
	if err != nil {
		return nil, err
	}
	err = kv.ScanPrefix(reader, makeKey(tableName), func(_, value []byte) error {
		access, err := loadAccess(reader, binary.BigEndian.Uint64(value))
		if err != nil || access.Project == nil && !access.Collection.GetUnpublished() {
			return err
		}
		own, err := listRemovalsOfName(reader, registry, access)
		removals = append(removals, own...)
		return err
	})
	slices.SortFunc(removals, func(a, b Removal) int { return cmp.Compare(a.LogIndex, b.LogIndex) })
	return removals, err
}

func listRemovalsOfName(reader kv.Reader, registry *pb.SiteRegistry, access *Access) (removals []Removal, _ error) {
	isTagCreated := map[string]bool{}
	err := scanIndexedHistory(reader, access.GetID(), func(logIndex uint64, record *pb.AuditRecord) error {
		switch {
		case !raftgroup.IsLaterHistory(logIndex, 0) || record.User == "":
		case record.Action == "publish":
			removals = nil
		case record.Action == "tag":
			isTagCreated[record.Tag] = true
		case record.Action == "remove" || record.Action == "delete-tag" || record.Action == "unpublish":
			removal := Removal{Tag: record.Tag, Revocation: Revocation{
				LogIndex: logIndex, TimeNanos: record.TimeNs, Action: record.Action, User: record.User, Name: access.Name,
				NameID: access.GetID(), Owner: access.getOwner(), RestoredIndexes: listRestoredIndexes(registry, logIndex),
			}}
			_, siteName, _ := strings.Cut(record.User, "@")
			site := membership.FindSite(registry, siteName)
			removal.IsUnconfirmed = site.GetIsSuspended() || record.TimeNs < site.GetConfirmationTimeNs()
			for _, path := range record.Paths {
				removal.Paths = append(removal.Paths, RemovedPath{Path: path})
			}
			removals = append(removals, removal)
		}
		return nil
	})
	return slices.DeleteFunc(removals, func(removal Removal) bool { return removal.Action == "delete-tag" && isTagCreated[removal.Tag] }), err
}

// ListCommands returns the name of r in the state of another history, and the commands that repeat r there, except where
// that has a later change.
func (r Removal) ListCommands(reader kv.Reader) (_ *Access, commands []*pb.SharingCommand, _ error) {
	access, err := findAccess(reader, r.User, r.Name)
	if access == nil || err != nil || !r.isSameName(access) {
		return nil, nil, err
	}
	if isRevived, err := r.mayBeOfRevivedProfile(reader); isRevived || err != nil {
		return nil, nil, err
	}
	switch {
	case r.Action == "remove" && access.Project != nil:
		commands, err = r.listProjectCommands(reader, access)
	case r.Action == "delete-tag" && access.Project != nil:
		var tag *pb.Tag
		if tag, err = GetTag(reader, access.Project, r.Tag); errcode.IsRefusal(err) {
			return access, nil, nil
		} else if err == nil && tag.TimeNs < r.TimeNanos {
			commands = []*pb.SharingCommand{{User: r.User, Name: r.Name, Command: &pb.SharingCommand_DeleteTag{DeleteTag: r.Tag}}}
		}
	case r.Action == "unpublish" && access.Collection != nil && !access.Collection.Unpublished:
		unpublication := &pb.SharingCommand_UnpublishCollection{UnpublishCollection: &pb.Empty{}}
		commands = []*pb.SharingCommand{{User: r.User, Name: r.Name, Command: unpublication}}
		err = ScanHistory(reader, access.GetID(), func(record *pb.AuditRecord) error {
			if record.Action == "publish" && record.TimeNs > r.TimeNanos {
				commands = nil
			}
			return nil
		})
	}
	return access, commands, err
}

// mayBeOfRevivedProfile keeps a stolen profile from withdrawing files from the tags of a history that has revoked it.
func (r Removal) mayBeOfRevivedProfile(reader kv.Reader) (bool, error) {
	if !r.IsUnconfirmed {
		return false, nil
	}
	forkIndex, err := r.getForkIndex(reader)
	if err != nil {
		return false, err
	}
	name, site, _ := strings.Cut(r.User, "@")
	err = membership.VerifyNotRevoked(reader, principal.Principal{Site: site, Role: principal.RoleUser, Name: name, Generation: forkIndex})
	if errcode.IsRefusal(err) {
		return true, nil
	}
	return false, err
}

// listProjectCommands returns one command for each collection, since the user may lack the right to some.
func (r Removal) listProjectCommands(reader kv.Reader, access *Access) (commands []*pb.SharingCommand, _ error) {
	collections, listErr := ListProjectCollections(reader, access.Project)
	paths, err := r.listPendingPaths(reader, access.Project, collections)
	user, userErr := r.selectUser(reader, access)
	if err := cmp.Or(err, listErr, userErr); err != nil {
		return nil, err
	}
	for _, collection := range collections {
		removal := &pb.ProjectRemoval{Paths: paths[collection.Name], Tag: r.Tag}
		command := &pb.SharingCommand{User: user, Name: r.Name, Command: &pb.SharingCommand_RemoveItems{RemoveItems: removal}}
		// The project's owner would also withdraw files from the tags, in which a manager leaves them.
		if collection.Owner == r.User || NeedsHolds(access.Project) {
			command.User = r.User
		}
		if len(removal.Paths) > 0 {
			commands = append(commands, command)
		}
	}
	return commands, nil
}

// listPendingPaths returns, by collection, the paths of r that project still has to remove. It omits a path that project has
// removed to the same effect since the fork, one within which it has added since r, and one whose removal would irreversibly
// withdraw what it has added since the fork.
func (r Removal) listPendingPaths(reader kv.Reader, project *pb.Project, collections []*pb.Collection) (map[string][]*pb.ProjectPath, error) {
	forkIndex, err := r.getForkIndex(reader)
	if err != nil {
		return nil, err
	}
	collectionsByName := map[string]*pb.Collection{}
	for _, collection := range collections {
		collectionsByName[collection.Name] = collection
	}
	isWithdrawal := func(user string, path []byte) bool {
		name, _ := names.SplitProjectPath(path)
		return NeedsHolds(project) && MayWithdraw(user, project, collectionsByName[name])
	}
	isSuperseded := map[string]bool{}
	var addedPaths [][]byte
	heldPathCount := 0 // The length of the prefix of addedPaths that precedes a freeze or a tag from which r withdraws.
	err = scanIndexedHistory(reader, project.Id, func(logIndex uint64, record *pb.AuditRecord) error {
		switch {
		case logIndex <= forkIndex:
		case record.Action == "remove" && record.Tag == r.Tag:
			for _, path := range record.Paths {
				if isWithdrawal(record.User, path) || !isWithdrawal(r.User, path) {
					isSuperseded[string(path)] = true
				}
			}
		case record.Action == "add" || record.Action == "update":
			addedPaths = append(addedPaths, record.Paths...)
			if record.OmittedPathCount > 0 || len(record.Paths) == 0 {
				addedPaths = append(addedPaths, nil) // The root covers the paths that record lacks.
			}
			if record.Action == "add" && r.Tag == "" && record.TimeNs > r.TimeNanos {
				insertAncestors(isSuperseded, record.Paths)
			}
		case record.Action == "tag" && record.Tag == r.Tag, r.Tag == "" && (record.Action == "tag" || record.Action == "freeze"):
			heldPathCount = len(addedPaths)
		}
		return nil
	})
	paths := map[string][]*pb.ProjectPath{}
	for _, removed := range r.Paths {
		overlapsRemoval := func(added []byte) bool {
			return names.IsWithin(added, removed.Path) || names.IsWithin(removed.Path, added)
		}
		if isSuperseded[string(removed.Path)] || isWithdrawal(r.User, removed.Path) && slices.ContainsFunc(addedPaths[:heldPathCount], overlapsRemoval) {
			continue
		}
		collection, path := names.SplitProjectPath(removed.Path)
		paths[collection] = append(paths[collection], &pb.ProjectPath{Collection: collection, Path: path})
	}
	return paths, err
}

// insertAncestors inserts paths and their ancestors into set.
func insertAncestors(set map[string]bool, paths [][]byte) {
	for _, path := range paths {
		for ancestor := range names.WalkAncestors(path) {
			set[string(ancestor)] = true
		}
	}
}
