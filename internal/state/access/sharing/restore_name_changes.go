package sharing

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// recordNameChange lets every node tell a restore of a transfer from owner, or of an unpublication by owner.
func (m *mutation) recordNameChange(owner string, change *pb.NameChange) error {
	_, site, _ := strings.Cut(owner, "@")
	return membership.RecordNameChange(m.tx, m.entry, site, change)
}

// CarryOverNameChanges repeats the transfers and unpublications that the directory in tx lists after backupIndex and
// that no replica has supplied, and describes them. It follows each call of CarryOver.
func CarryOverNameChanges(tx kv.Writer, entry kv.LogEntry, backupIndex uint64) (descriptions []string, _ error) {
	directory, err := membership.GetDirectory(tx)
	if err != nil {
		return nil, err
	}
	c := &carryOver{tx: tx}
	for _, change := range slices.Backward(directory.NameChanges) {
		appliedIndex, err := findNameChangeIndex(tx, change)
		if err == nil && appliedIndex == 0 && change.LogIndex > backupIndex {
			err = c.repeatNameChange(entry, change)
		}
		if err != nil {
			return nil, err
		}
	}
	return c.Descriptions, nil
}

// CarryOverOtherNameChanges repeats the changes of other, a directory that does not continue the history of tx, that
// CarryOverNameChanges omits for a change of that history. The indexes of the two histories have no order.
func CarryOverOtherNameChanges(tx kv.Writer, entry kv.LogEntry, other *pb.Directory) (descriptions []string, _ error) {
	c := &carryOver{tx: tx}
	for _, change := range slices.Backward(other.GetNameChanges()) {
		if appliedIndex, err := findNameChangeIndex(tx, change); err != nil {
			return nil, err
		} else if !raftgroup.IsLaterHistory(appliedIndex, change.LogIndex) {
			continue
		}
		change, collection := proto.CloneOf(change), &pb.Collection{}
		_, err := kv.GetMessage(tx, makeKey(tableCollection, change.NameId), collection)
		if change.NewOwner == "" && !collection.Unpublished {
			change.Incarnation = max(change.Incarnation, collection.Incarnation+1)
		}
		err = errors.Join(err, c.repeatNameChange(entry, change), membership.RecordRestoredNameChange(tx, entry, change))
		if err != nil {
			return nil, err
		}
	}
	return c.Descriptions, nil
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

// repeatNameChange gives the history change under its original index, but without its user and its time.
func (c *carryOver) repeatNameChange(entry kv.LogEntry, change *pb.NameChange) error {
	m := &mutation{
		tx: c.tx, entry: kv.LogEntry{Index: change.LogIndex, TimeNanos: entry.TimeNanos}, command: &pb.SharingCommand{},
	}
	return errors.Join(c.repeatCollectionChange(m, change), c.repeatProjectTransfer(m, change))
}

func (c *carryOver) repeatCollectionChange(m *mutation, change *pb.NameChange) (err error) {
	collection, record := &pb.Collection{}, &pb.AuditRecord{Action: "transfer", TargetUser: change.NewOwner}
	if found, err := kv.GetMessage(c.tx, makeKey(tableCollection, change.NameId), collection); !found {
		return err
	}
	if change.NewOwner != "" {
		err = c.moveName(collection.Name, &collection.Owner, change.NewOwner)
	} else {
		// If the owner has published again, the agent repeats that.
		record.Action = "unpublish"
		collection.Unpublished, collection.Incarnation = true, max(collection.Incarnation, change.Incarnation)
		c.Descriptions = append(c.Descriptions, describeCollection(collection))
	}
	_, saveError := m.saveCollection(collection, record)
	return errors.Join(err, saveError)
}

func (c *carryOver) repeatProjectTransfer(m *mutation, change *pb.NameChange) error {
	project, err := FindProject(c.tx, change.NameId)
	if project == nil || change.NewOwner == "" {
		return err
	}
	err = errors.Join(m.deleteGrant(project, change.NewOwner), c.moveName(project.Name, &project.Owner, change.NewOwner))
	record := &pb.AuditRecord{Action: "transfer", Name: project.Name, IsProject: true, TargetUser: change.NewOwner}
	return errors.Join(err, m.appendHistory(project.Id, record),
		kv.SetMessage(c.tx, makeKey(tableProject, project.Id), project))
}
