package sharing

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const registrationDigestSize = 16

// recordNameChange lets every node tell a restore of a transfer from owner, or of an unpublication or move by owner.
func (m *mutation) recordNameChange(owner string, change *pb.NameChange) error {
	if m.entry.Version >= version.V4 && change.NewOwner != "" {
		collection := &pb.Collection{}
		found, err := kv.GetMessage(m.tx, makeKey(tableCollection, change.NameId), collection)
		if found && raftgroup.IsLaterHistory(change.NameId, 0) {
			change.RegistrationDigest = hashRegistration(collection)
		}
		if err == nil && m.entry.Version >= version.V5 && len(collection.Excludes) > 0 {
			change.RegistrationIndex, err = GetRegistrationIndex(m.tx, collection.Id)
		}
		if err != nil {
			return err
		}
	}
	_, site, _ := strings.Cut(owner, "@")
	return membership.RecordNameChange(m.tx, m.entry, site, change)
}

// hashRegistration returns pb.NameChange.RegistrationDigest. Every member reads that, and only the owner the root.
func hashRegistration(c *pb.Collection) []byte {
	digest := sha256.Sum256(fmt.Appendf(nil, "fedstore registration %s@%s %s %x", c.AgentName, c.AgentSite, c.Name, c.Root))
	return digest[:registrationDigestSize]
}

// NameMerger repeats in a restored state the transfers that survivors know. The registry lists unpublications and
// moves with them, and no confirmation could know of those, so it unpublishes their collections.
type NameMerger struct {
	Tx    kv.Writer
	Entry kv.LogEntry
	// Source is the registry before the restore.
	Source *pb.SiteRegistry
	// ContainsProject reports whether other, a project in otherState, has each file of restored and of its tags.
	ContainsProject func(otherState kv.Reader, other, restored *pb.Project) (bool, error)

	descriptions []string
}

// MergeSurvivors takes survivors ordered newest first, and describes the changes.
func (n *NameMerger) MergeSurvivors(survivors []membership.Survivor) (descriptions []string, _ error) {
	collections, err := ListCollections(n.Tx)
	if err != nil {
		return nil, err
	}
	idByDigest := map[string]uint64{}
	for _, collection := range collections {
		idByDigest[string(hashRegistration(collection))] = collection.Id
	}
	var merged []*pb.NameChange
	for i, survivor := range slices.Backward(survivors) {
		changes, err := n.listChanges(survivor, idByDigest)
		if err != nil {
			return nil, err
		}
		// The nodes follow a history with lower indexes, so the restored one was undone, and its changes are the earlier.
		isSourceUndone := i == 0 && raftgroup.IsLaterHistory(n.Source.Version, survivor.Registry.Version)
		for _, change := range changes {
			appliedIndex, err := findNameChangeIndex(n.Tx, change)
			if isSourceUndone && raftgroup.IsLaterHistory(appliedIndex, change.LogIndex) &&
				!membership.IncludesChange(n.Source, change.LogIndex) {
				change = proto.CloneOf(change)
				appliedIndex, change.LogIndex = 0, n.Entry.Index
			}
			if err == nil && appliedIndex == 0 {
				err = errors.Join(n.repeatCollectionChange(change), n.repeatProjectTransfer(change), n.repeatGroupTransfer(change))
			}
			if err != nil {
				return nil, err
			}
			merged = append(merged, change)
		}
	}
	// Agents, and the restore of a later backup, need the changes of the names that this state lacks.
	return n.descriptions, membership.AddRestoredNameChanges(n.Tx, merged)
}

// listChanges returns the changes that survivor knows, oldest first. After an earlier restore that lacked a name, its
// owner may have created it again, so a transfer is also listed under the name's ID in the restored state.
func (n *NameMerger) listChanges(survivor membership.Survivor, idByDigest map[string]uint64) ([]*pb.NameChange, error) {
	changes := slices.Clone(survivor.Registry.NameChanges)
	// The registry has only the latest changes.
	if survivor.State != nil && !membership.IncludesChange(n.Source, survivor.Registry.Version) {
		transfers, err := n.listReplicaTransfers(survivor.State)
		if err != nil {
			return nil, err
		}
		changes = append(changes, transfers...)
	}
	for _, change := range changes {
		if id := idByDigest[string(change.RegistrationDigest)]; id != 0 && id != change.NameId && id < change.LogIndex {
			changes = append(changes, &pb.NameChange{NameId: id, LogIndex: change.LogIndex, NewOwner: change.NewOwner})
		}
	}
	slices.SortStableFunc(changes, func(a, b *pb.NameChange) int { return cmp.Compare(a.LogIndex, b.LogIndex) })
	return changes, nil
}

// listReplicaTransfers returns the last transfer of each name in state.
func (n *NameMerger) listReplicaTransfers(state kv.Reader) (transfers []*pb.NameChange, _ error) {
	prefix := makeKey(tableHistory)
	err := kv.ScanPrefix(state, prefix, func(key, value []byte) error {
		record := &pb.AuditRecord{}
		if err := decodeValue(key, value, record); err != nil || record.Action != "transfer" {
			return err
		}
		id := binary.BigEndian.Uint64(key[len(prefix):])
		if len(transfers) == 0 || transfers[len(transfers)-1].NameId != id {
			transfers = append(transfers, &pb.NameChange{NameId: id})
		}
		last := transfers[len(transfers)-1]
		last.LogIndex, last.NewOwner = binary.BigEndian.Uint64(key[len(prefix)+8:]), record.TargetUser
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, transfer := range transfers {
		collection := &pb.Collection{}
		isCollection, err := kv.GetMessage(state, makeKey(tableCollection, transfer.NameId), collection)
		if isCollection && raftgroup.IsLaterHistory(transfer.NameId, 0) {
			transfer.RegistrationDigest = hashRegistration(collection)
		}
		restored, projectError := n.findRepeatedProject(state, transfer)
		if err := errors.Join(err, projectError); err != nil {
			return nil, err
		} else if restored != nil {
			transfers = append(transfers, &pb.NameChange{NameId: restored.Id, LogIndex: transfer.LogIndex, NewOwner: transfer.NewOwner})
		}
	}
	return transfers, nil
}

// findRepeatedProject returns the restored project of which the project of transfer in state is a repetition, or nil.
// One with a further file is another project, since the transfer has not given that file to the new owner.
func (n *NameMerger) findRepeatedProject(state kv.Reader, transfer *pb.NameChange) (*pb.Project, error) {
	other, err := FindProject(state, transfer.NameId)
	if other == nil {
		return nil, err
	}
	access, err := findAccess(n.Tx, "", other.Name)
	if access == nil || access.Project == nil || access.Project.Id == other.Id || access.Project.Id > transfer.LogIndex {
		return nil, err
	}
	if isContained, err := n.ContainsProject(state, other, access.Project); !isContained {
		return nil, err
	}
	return access.Project, nil
}

// findNameChangeIndex returns the index of change in the name's history, or that of the next one of its kind, or 0. The
// index of a replica does not tell: it may stem from a backup that lacked the name.
func findNameChangeIndex(reader kv.Reader, change *pb.NameChange) (index uint64, _ error) {
	action := "unpublish"
	if change.NewOwner != "" {
		action = "transfer"
	}
	lower, upper := makeKey(tableHistory, change.NameId, change.LogIndex), makeKey(tableHistory, change.NameId+1)
	err := kv.ScanRange(reader, lower, upper, func(key, value []byte) error {
		record := &pb.AuditRecord{}
		err := decodeValue(key, value, record)
		if index == 0 && record.Action == action {
			index = binary.BigEndian.Uint64(key[len(upper):])
		}
		return err
	})
	return index, err
}

// newMutation records change under its original index, but without its user and its time.
func (n *NameMerger) newMutation(change *pb.NameChange) *mutation {
	entry := kv.LogEntry{Index: change.LogIndex, TimeNanos: n.Entry.TimeNanos, Version: n.Entry.Version}
	return &mutation{tx: n.Tx, entry: entry, command: &pb.SharingCommand{}}
}

// moveName transfers name. A new owner whom the restored state lacks has it once that user is added again.
func (n *NameMerger) moveName(name string, owner *string, newOwner string) error {
	if *owner == newOwner {
		return nil
	}
	n.descriptions = append(n.descriptions, fmt.Sprintf("%s belongs to %s", name, newOwner))
	err := n.Tx.Delete(makeUserKey(*owner, name))
	*owner = newOwner
	return errors.Join(err, n.Tx.Set(makeUserKey(newOwner, name), nil))
}

func (n *NameMerger) repeatCollectionChange(change *pb.NameChange) (err error) {
	collection, record := &pb.Collection{}, &pb.AuditRecord{Action: "transfer", TargetUser: change.NewOwner}
	if found, err := kv.GetMessage(n.Tx, makeKey(tableCollection, change.NameId), collection); !found {
		return err
	}
	switch {
	case change.NewOwner != "":
		err = errors.Join(n.unpublishOutdatedCollection(collection, change),
			n.newMutation(change).deleteGrant(&Access{Name: collection.Name, Collection: collection}, change.NewOwner),
			n.moveName(collection.Name, &collection.Owner, change.NewOwner))
	case change.MoveCount != 0 && change.MoveCount <= collection.MoveCount:
		return nil
	default:
		// If the owner has published again, the agent repeats that.
		if !collection.Unpublished {
			collection.Unpublished, collection.Incarnation = true, collection.Incarnation+1
		}
		record.Action, collection.Incarnation = "unpublish", max(collection.Incarnation, change.Incarnation)
		description := fmt.Sprintf("collection %s is unpublished", collection.Name)
		// The former agent has a stale root, and no record of the later exclusions and regions.
		if change.MoveCount != 0 {
			description += " until its owner repeats 'fedstore publish --move'"
		}
		n.descriptions = append(n.descriptions, description)
	}
	_, saveError := n.newMutation(change).saveCollection(collection, record)
	return errors.Join(err, saveError)
}

// unpublishOutdatedCollection precedes the repetition of transfer. The restored index may have files that were excluded
// before that, and the former owner's agent can no longer delete them.
func (n *NameMerger) unpublishOutdatedCollection(collection *pb.Collection, transfer *pb.NameChange) error {
	restoredIndex, err := GetRegistrationIndex(n.Tx, collection.Id)
	if err != nil || restoredIndex >= transfer.RegistrationIndex || collection.Unpublished || collection.Owner == transfer.NewOwner {
		return err
	}
	collection.Unpublished, collection.Incarnation = true, collection.Incarnation+1
	n.descriptions = append(n.descriptions, fmt.Sprintf("collection %s is unpublished, because its exclusions may have changed before its transfer",
		collection.Name))
	return n.newMutation(transfer).appendHistory(collection.Id, &pb.AuditRecord{Action: "unpublish", Name: collection.Name})
}

func (n *NameMerger) repeatProjectTransfer(change *pb.NameChange) error {
	project, err := FindProject(n.Tx, change.NameId)
	if project == nil || project.Deleted || change.NewOwner == "" {
		return err
	}
	if hasOriginalOwner(project) {
		project.OwnerStartIndex = 0 // Unknown, as in a project of an earlier version.
	}
	project.WasTransferred = project.OwnerStartIndex == 0
	m := n.newMutation(change)
	err = errors.Join(m.deleteGrant(&Access{Name: project.Name, Project: project}, change.NewOwner),
		n.moveName(project.Name, &project.Owner, change.NewOwner))
	record := &pb.AuditRecord{Action: "transfer", Name: project.Name, IsProject: true, TargetUser: change.NewOwner}
	return errors.Join(err, m.appendHistory(project.Id, record),
		kv.SetMessage(n.Tx, makeKey(tableProject, project.Id), project))
}

func (n *NameMerger) repeatGroupTransfer(change *pb.NameChange) error {
	group, err := findGroup(n.Tx, change.NameId)
	if group == nil || change.NewOwner == "" {
		return err
	}
	m := n.newMutation(change)
	return errors.Join(m.deleteGrant(&Access{Name: group.Name, Group: group}, change.NewOwner),
		n.moveName(group.Name, &group.Owner, change.NewOwner),
		m.saveGroup(group, &pb.AuditRecord{Action: "transfer", TargetUser: change.NewOwner}))
}
