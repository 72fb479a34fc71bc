// Package index is the state machine of one index shard. It holds the current file entries of the
// shard's collections, and the project items that pin versions of them.
//
// A publisher's batches apply only in sequence and only in its latest epoch. An item is a copy of
// an entry, made inside the state machine, so it names a version that the index really held. The
// shard does not know which items are visible: the access group decides that.
package index

import (
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/logcommand"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Key prefixes. Integers are 8 bytes, big-endian.
const (
	prefixAccessIndex   = 'A' // collection ID -> varint, the highest IndexChanges.access_index
	prefixDeletionIndex = 'D' // collection ID -> varint, a Deletion
	prefixSkippedPaths  = 'K' // collection ID -> list of paths
	prefixOpenDeletions = 'O' // collection ID, log index -> list of paths
	prefixPendingScan   = 'S' // collection ID -> varint, a PendingScan
	prefixEntry         = 'e' // collection ID, path -> packed version
	prefixFirstMtime    = 'f' // collection ID, path -> the records of storeFirstMtimes
	prefixLastHash      = 'h' // collection ID, path -> hash
	prefixItem          = 'i' // project ID, collection ID, path, 0x00, stage ID -> packed version, or empty for a tombstone
	prefixLinkTarget    = 'l' // collection ID, hash of the link -> IndexLinkRecord
	prefixLinkMark      = 'L' // collection ID -> the varint of GetLinkMark, or empty
	prefixMoveCount     = 'm' // collection ID -> varint
	prefixVersionTime   = 'v' // collection ID, path -> the records of storeVersionTimes
	prefixDeletedFile   = 'x' // collection ID, generation, digest of the path -> start of the hash, version time
	prefixDeletionCount = 'X' // collection ID -> the deletionCount and maxSeconds of a deletionLog
	prefixPublisher     = 'p' // publisher ID -> IndexPublisherState
	prefixPruneMark     = 'q' // project ID, collection ID -> IndexPruneMark
	prefixPruned        = 'Q' // project ID -> varint, the highest IndexPruning.project_version since the last restore
)

// keyCapacity fits most keys without reallocation.
const keyCapacity = 160

func makeKey(prefix byte, ids ...uint64) []byte {
	key := append(make([]byte, 0, keyCapacity), prefix)
	for _, id := range ids {
		key = binary.BigEndian.AppendUint64(key, id)
	}
	return key
}

// Apply is the kv.ApplyFunc of an index shard. entry.Command is a pb.IndexCommand.
func Apply(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	var command pb.IndexCommand
	if err := logcommand.Decode(entry, &command); err != nil || entry.IsActivation {
		return nil, err
	}
	switch variant := command.Command.(type) {
	case *pb.IndexCommand_BeginEpoch:
		return beginEpoch(tx, variant.BeginEpoch)
	case *pb.IndexCommand_ApplyChanges:
		return nil, applyChanges(tx, entry, variant.ApplyChanges)
	case *pb.IndexCommand_ClearCollection:
		return nil, clearCollection(tx, entry, variant.ClearCollection)
	case *pb.IndexCommand_StageItems:
		return stageItems(tx, entry, variant.StageItems)
	case *pb.IndexCommand_PruneItems:
		return nil, pruneItems(tx, variant.PruneItems)
	case *pb.IndexCommand_ChangeLinkTargets:
		return nil, changeLinkTargets(tx, entry, variant.ChangeLinkTargets)
	default:
		return nil, errcode.New(errcode.Invalid, "index command %d has an unknown type", entry.Index)
	}
}

// GetEntry returns the current version of a file, or nil if the index has none. The result
// aliases path.
func GetEntry(reader kv.Reader, collectionID uint64, path []byte) (*pb.FileVersion, error) {
	value, found, err := reader.Get(append(makeKey(prefixEntry, collectionID), path...))
	if err != nil || !found {
		return nil, err
	}
	file := &pb.FileVersion{CollectionId: collectionID, Path: path}
	return file, DecodeVersion(value, file)
}

// ParseEntryKey reports whether key is that of a collection's entry. path aliases key.
func ParseEntryKey(key []byte) (collectionID uint64, path []byte, isEntry bool) {
	if len(key) < 9 || key[0] != prefixEntry {
		return 0, nil, false
	}
	return binary.BigEndian.Uint64(key[1:]), key[9:], true
}
