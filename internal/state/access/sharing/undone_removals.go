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
	// RestoredIndex is the last index of the state that the restore began with.
	RestoredIndex uint64 `json:"restored_index"`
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
				NameID: access.GetID(), Owner: access.getOwner(),
			}}
			for _, ancestor := range registry.History.GetAncestors() {
				if ancestor.RestoredIndex < logIndex {
					removal.RestoredIndex = ancestor.RestoredIndex
				}
			}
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
	name, site, _ := strings.Cut(r.User, "@")
	err := membership.VerifyNotRevoked(reader, principal.Principal{Site: site, Role: principal.RoleUser, Name: name, Generation: r.RestoredIndex})
	if errcode.IsRefusal(err) {
		return true, nil
	}
	return false, err
}

// listProjectCommands returns one command for each collection, since the user may lack the right to some.
func (r Removal) listProjectCommands(reader kv.Reader, access *Access) (commands []*pb.SharingCommand, _ error) {
	paths, err := r.listPendingPaths(reader, access.GetID())
	collections, listErr := ListProjectCollections(reader, access.Project)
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

// listPendingPaths returns, by collection, the paths of r that the project with id has not removed since the restored state,
// and within which it has added nothing since r. Their removal would withdraw later files from the tags.
func (r Removal) listPendingPaths(reader kv.Reader, id uint64) (map[string][]*pb.ProjectPath, error) {
	isSuperseded := map[string]bool{}
	err := scanIndexedHistory(reader, id, func(logIndex uint64, record *pb.AuditRecord) error {
		for _, path := range record.Paths {
			if record.Action == "remove" && record.Tag == r.Tag && logIndex > r.RestoredIndex {
				isSuperseded[string(path)] = true
			} else if record.Action == "add" && r.Tag == "" && record.TimeNs > r.TimeNanos {
				for ancestor := range names.WalkAncestors(path) {
					isSuperseded[string(ancestor)] = true
				}
			}
		}
		return nil
	})
	paths := map[string][]*pb.ProjectPath{}
	for _, removed := range r.Paths {
		if !isSuperseded[string(removed.Path)] {
			collection, path := names.SplitProjectPath(removed.Path)
			paths[collection] = append(paths[collection], &pb.ProjectPath{Collection: collection, Path: path})
		}
	}
	return paths, err
}
