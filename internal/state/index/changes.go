package index

import (
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func beginEpoch(tx kv.Writer, publisherID uint64) ([]byte, error) {
	key := makeKey(prefixPublisher, publisherID)
	var state pb.IndexPublisherState
	if _, err := kv.GetMessage(tx, key, &state); err != nil {
		return nil, err
	}
	state.Epoch++
	if err := kv.SetMessage(tx, key, &state); err != nil {
		return nil, err
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(&state)
}

// applyChanges applies the next batch of a publisher and ignores an earlier one. It rejects a later
// one with errcode.Unavailable, because the publisher resends after a lost proposal.
func applyChanges(tx kv.Writer, entry kv.LogEntry, changes *pb.IndexChanges) error {
	publisherKey := makeKey(prefixPublisher, changes.PublisherId)
	var state pb.IndexPublisherState
	if _, err := kv.GetMessage(tx, publisherKey, &state); err != nil {
		return err
	}
	moveCount, err := getMoveCount(tx, changes.CollectionId)
	if err != nil {
		return err
	}
	nextSequence := uint64(1)
	if state.LastBatchEpoch == state.Epoch {
		nextSequence = state.LastBatchSequence + 1
	}
	switch {
	case changes.Epoch == 0 || changes.Sequence == 0:
		return errcode.New(errcode.Invalid, "batch has epoch %d and sequence %d, but both start at 1", changes.Epoch, changes.Sequence)
	case changes.Epoch != state.Epoch:
		return errcode.New(errcode.Conflict, "batch has epoch %d, but publisher %d is in epoch %d: another process has started as this agent",
			changes.Epoch, changes.PublisherId, state.Epoch)
	case changes.Sequence < nextSequence:
		return nil
	case changes.Sequence > nextSequence:
		return errcode.New(errcode.Unavailable, "batch has sequence %d, expected %d", changes.Sequence, nextSequence)
	case changes.MoveCount < moveCount:
		return errcode.New(errcode.Conflict, "collection %d has moved since batch %d was sent", changes.CollectionId, changes.Sequence)
	case changes.Incarnation < state.Incarnations[changes.CollectionId]:
		return errcode.New(errcode.Conflict, "collection %d was unpublished after batch %d was sent", changes.CollectionId, changes.Sequence)
	}
	entryPrefix := makeKey(prefixEntry, changes.CollectionId)
	// A rejected command must not have written, so the encoding is checked in a pass of its own.
	if err := ScanChanges(changes.PackedChanges, entryPrefix, checkChange); err != nil {
		return err
	}
	if err := ValidateLinkTargets(changes.LinkTargets); err != nil {
		return err
	}
	if err := validateSkippedPaths(changes.SkippedPaths); err != nil {
		return err
	}
	if err := advanceMoveCount(tx, &state, changes.CollectionId, changes.MoveCount); err != nil {
		return err
	}
	if err := advanceIncarnation(tx, entry, &state, changes.CollectionId, changes.Incarnation); err != nil {
		return err
	}
	if err := storeLastHashes(tx, entry, changes); err != nil {
		return err
	}
	if err := storeVersionTimes(tx, entry, changes); err != nil {
		return err
	}
	hasDeletion := false
	err = ScanChanges(changes.PackedChanges, entryPrefix, func(key, value []byte) error {
		if len(value) == 0 {
			hasDeletion = true
			return tx.Delete(key)
		}
		return tx.Set(key, value)
	})
	if err != nil {
		return err
	}
	if err := storeBatchLinks(tx, entry, changes); err != nil {
		return err
	}
	if err := recordScanState(tx, entry, changes, hasDeletion); err != nil {
		return err
	}
	if err := recordAccessIndex(tx, changes); err != nil {
		return err
	}
	state.LastBatchEpoch, state.LastBatchSequence = changes.Epoch, changes.Sequence
	return kv.SetMessage(tx, publisherKey, &state)
}

func checkChange(key, value []byte) error {
	if len(value) == 0 {
		return nil
	}
	if err := checkVersion(value); err != nil {
		return errcode.New(errcode.Invalid, "change of key %q: %w", key, err)
	}
	return nil
}

func clearCollection(tx kv.Writer, entry kv.LogEntry, target *pb.IndexIncarnation) error {
	if len(target.ReplacedPaths) > 0 {
		return storeCurrentHashes(tx, target.CollectionId, target.ReplacedPaths)
	}
	// The command that raised the move count had at least this incarnation.
	if moveCount, err := getMoveCount(tx, target.CollectionId); err != nil || target.MoveCount < moveCount {
		return err
	}
	key := makeKey(prefixPublisher, target.PublisherId)
	var state pb.IndexPublisherState
	if _, err := kv.GetMessage(tx, key, &state); err != nil {
		return err
	}
	if err := advanceMoveCount(tx, &state, target.CollectionId, target.MoveCount); err != nil {
		return err
	}
	if err := advanceIncarnation(tx, entry, &state, target.CollectionId, target.Incarnation); err != nil {
		return err
	}
	return kv.SetMessage(tx, key, &state)
}

// GetIncarnation returns the incarnation of collection to which its entries in reader belong.
func GetIncarnation(reader kv.Reader, collection *pb.Collection) (uint64, error) {
	if moveCount, err := getMoveCount(reader, collection.Id); err != nil {
		return 0, err
	} else if moveCount != collection.MoveCount {
		return findLatestIncarnation(reader, collection.Id)
	}
	var state pb.IndexPublisherState
	_, err := kv.GetMessage(reader, makeKey(prefixPublisher, collection.PublisherId), &state)
	return state.Incarnations[collection.Id], err
}

// advanceIncarnation deletes a collection's entries and updates state if incarnation is later than
// the one in state. A delayed command therefore never deletes newer entries.
func advanceIncarnation(tx kv.Writer, entry kv.LogEntry, state *pb.IndexPublisherState, collectionID, incarnation uint64) error {
	if incarnation <= state.Incarnations[collectionID] {
		return nil
	}
	setIncarnation(state, collectionID, incarnation)
	if err := requireScan(tx, entry, collectionID, pb.PendingScan_PENDING_SCAN_EMPTIED); err != nil {
		return err
	}
	if err := recordClearedFiles(tx, entry, collectionID); err != nil {
		return err
	}
	entryPrefix := makeKey(prefixEntry, collectionID)
	return tx.DeleteRange(entryPrefix, kv.GetPrefixEnd(entryPrefix))
}

func setIncarnation(state *pb.IndexPublisherState, collectionID, incarnation uint64) {
	if state.Incarnations == nil {
		state.Incarnations = map[uint64]uint64{}
	}
	state.Incarnations[collectionID] = incarnation
}

// PrepareRestore fences every publisher of a state from a backup, so that each begins a new epoch
// and reconciles. entry.Index must exceed every index, and so every epoch, of the lost history.
func PrepareRestore(tx kv.Writer, entry kv.LogEntry) error {
	if err := deletePrunedVersions(tx); err != nil {
		return err
	}
	return kv.ScanPrefix(tx, makeKey(prefixPublisher), func(key, value []byte) error {
		var state pb.IndexPublisherState
		if err := proto.Unmarshal(value, &state); err != nil {
			return err
		}
		state.Epoch = entry.Index
		return kv.SetMessage(tx, key, &state)
	})
}
