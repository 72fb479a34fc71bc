package index

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// AlignRestoredCollection adapts a restored shard to collection, which is of an earlier or a later time.
func AlignRestoredCollection(tx kv.Writer, entry kv.LogEntry, collection *pb.Collection) error {
	hasDeleted, deletionError := deleteExcludedEntries(tx, collection)
	wasAhead, fenceError := lowerFences(tx, collection)
	key, state := makeKey(prefixPublisher, collection.PublisherId), &pb.IndexPublisherState{}
	_, err := kv.GetMessage(tx, key, state)
	scanError := requireScan(tx, entry, collection.Id, pb.PendingScan_PENDING_SCAN_RESTORED)
	if err := errors.Join(err, deletionError, fenceError, scanError); err != nil || !hasDeleted && !wasAhead {
		return err
	}
	// This counts as a batch of another process, so that the agent does not take its stat cache for the index.
	state.LastBatchEpoch = entry.Index
	return kv.SetMessage(tx, key, state)
}

// lowerFences gives the shard at most the incarnation and the move count of collection. With higher ones, it would
// reject every batch.
func lowerFences(tx kv.Writer, collection *pb.Collection) (wasAhead bool, _ error) {
	moveCount, err := getMoveCount(tx, collection.Id)
	if wasAhead = moveCount > collection.MoveCount; wasAhead {
		err = tx.Set(makeKey(prefixMoveCount, collection.Id), binary.AppendUvarint(nil, collection.MoveCount))
	}
	scanError := kv.ScanPrefix(tx, makeKey(prefixPublisher), func(key, value []byte) error {
		state := &pb.IndexPublisherState{}
		if err := proto.Unmarshal(value, state); err != nil || state.Incarnations[collection.Id] <= collection.Incarnation {
			return err
		}
		wasAhead, state.Incarnations[collection.Id] = true, collection.Incarnation
		return kv.SetMessage(tx, key, state)
	})
	return wasAhead, errors.Join(err, scanError)
}

// deleteExcludedEntries deletes the entries that collection excludes. An agent would do that too late for an addition
// without a scan, and never for a transferred collection.
func deleteExcludedEntries(tx kv.Writer, collection *pb.Collection) (hasDeleted bool, _ error) {
	var exclusions []names.Exclusion
	for _, text := range collection.Excludes {
		// An invalid pattern matches nothing, and must not prevent a restore.
		if exclusion, err := names.ParseExclusion(string(collection.Root), text); err == nil && text != names.NoExclusion {
			exclusions = append(exclusions, exclusion)
		}
	}
	if len(exclusions) == 0 {
		return false, nil
	}
	prefix := makeKey(prefixEntry, collection.Id)
	err := kv.ScanPrefix(tx, prefix, func(key, value []byte) error {
		if err := checkVersion(value); err != nil {
			return err
		}
		if !slices.ContainsFunc(exclusions, func(exclusion names.Exclusion) bool {
			return exclusion.CoversEntry(key[len(prefix):], getType(value).IsDirectory())
		}) {
			return nil
		}
		hasDeleted = true
		return tx.Delete(key)
	})
	return hasDeleted, err
}
