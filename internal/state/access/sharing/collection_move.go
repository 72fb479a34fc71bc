package sharing

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// moveCollection binds the user's collection to publisher and options.Root. A repetition changes nothing.
func (m *mutation) moveCollection(publisher *pb.Publisher, options *pb.CollectionOptions) (*pb.SharingResult, error) {
	previous, err := GetOwnedCollection(m.tx, m.command.User, m.command.Name)
	if err != nil {
		return nil, err
	}
	collection := proto.CloneOf(previous)
	collection.PublisherId, collection.AgentSite, collection.AgentName = publisher.Id, publisher.Site, publisher.Name
	collection.Root, collection.Unpublished = options.Root, false
	addedPatterns, hasSameRoot := options.Excludes, bytes.Equal(previous.Root, options.Root)
	if !hasSameRoot {
		addedPatterns = slices.Concat(names.ListRelativeExclusions(string(previous.Root), previous.Excludes), addedPatterns)
	}
	collection.Excludes = names.MergeExclusions(previous.Excludes, addedPatterns, nil)
	if size := proto.Size(collection); size > maxOptionsSize {
		return nil, errcode.New(errcode.Invalid, "collection %q would have %d bytes of options, expected at most %d",
			collection.Name, size, maxOptionsSize)
	}
	if proto.Equal(collection, previous) {
		return &pb.SharingResult{Collection: collection}, nil
	}
	if previous.PublisherId != publisher.Id || !hasSameRoot {
		registry, err := membership.GetRegistry(m.tx)
		if err != nil {
			return nil, err
		}
		// Agents detect a move by its count, so that must differ from the count of each move that a restore has undone.
		collection.MoveCount = max(collection.MoveCount, registry.History.GetFirstIndex()) + 1
	}
	if previous.PublisherId != publisher.Id {
		change := &pb.NameChange{NameId: collection.Id, MoveCount: collection.MoveCount}
		if err := m.recordNameChange(collection.Owner, change); err != nil {
			return nil, err
		}
	}
	if err := m.fenceNewDirectory(previous, collection); err != nil {
		return nil, err
	}
	if err := m.tx.Delete(makeKey(tablePublisher, previous.PublisherId, collection.Id)); err != nil {
		return nil, err
	}
	if err := m.tx.Set(makeKey(tablePublisher, publisher.Id, collection.Id), nil); err != nil {
		return nil, err
	}
	result, err := m.saveCollection(collection, &pb.AuditRecord{Action: "publish"})
	result.Created = previous.Unpublished
	return result, err
}
