package index

import (
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// DeleteExcludedEntries deletes the entries that collection excludes from its shard in a backup. An agent would do
// that too late for an addition without a scan, and never for a transferred collection.
func DeleteExcludedEntries(tx kv.Writer, entry kv.LogEntry, collection *pb.Collection) error {
	var exclusions []names.Exclusion
	for _, text := range collection.Excludes {
		// An invalid pattern matches nothing, and must not prevent a restore.
		if exclusion, err := names.ParseExclusion(string(collection.Root), text); err == nil && text != names.NoExclusion {
			exclusions = append(exclusions, exclusion)
		}
	}
	if len(exclusions) == 0 {
		return nil
	}
	prefix, hasDeleted := makeKey(prefixEntry, collection.Id), false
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
	if err != nil || !hasDeleted {
		return err
	}
	// This counts as a batch of another process, so that the agent does not take its stat cache for the index.
	key, state := makeKey(prefixPublisher, collection.PublisherId), &pb.IndexPublisherState{}
	_, err = kv.GetMessage(tx, key, state)
	state.LastBatchEpoch = entry.Index
	return errors.Join(err, kv.SetMessage(tx, key, state))
}
