package index

import (
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// AlignRestoredCollection adapts a restored shard to collection, which is of an earlier or a later time.
func AlignRestoredCollection(tx kv.Writer, entry kv.LogEntry, collection *pb.Collection) error {
	hasDeleted, err := deleteExcludedEntries(tx, collection)
	key, state := makeKey(prefixPublisher, collection.PublisherId), &pb.IndexPublisherState{}
	_, stateError := kv.GetMessage(tx, key, state)
	// The shard would reject every batch of the collection.
	isAhead := state.Incarnations[collection.Id] > collection.Incarnation
	if err := errors.Join(err, stateError); err != nil || !hasDeleted && !isAhead {
		return err
	}
	if isAhead {
		state.Incarnations[collection.Id] = collection.Incarnation
	}
	// This counts as a batch of another process, so that the agent does not take its stat cache for the index.
	state.LastBatchEpoch = entry.Index
	return kv.SetMessage(tx, key, state)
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
