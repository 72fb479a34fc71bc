package index

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func makeLinkKey(collectionID uint64, hash []byte) []byte {
	return append(makeKey(prefixLinkTarget, collectionID), hash...)
}

// GetLinkTarget returns where the collection's symbolic links with hash lead, or nil if that is unknown.
func GetLinkTarget(reader kv.Reader, collectionID uint64, hash []byte) (*pb.LinkTarget, error) {
	var record pb.IndexLinkRecord
	if found, err := kv.GetMessage(reader, makeLinkKey(collectionID, hash), &record); err != nil || !found {
		return nil, err
	}
	record.Target.Hash = bytes.Clone(hash)
	return record.Target, nil
}

// ScanLinkRecords visits the stored targets of a collection. hash is valid during the call.
func ScanLinkRecords(reader kv.Reader, collectionID uint64, visit func(hash []byte, record *pb.IndexLinkRecord)) error {
	prefix := makeLinkKey(collectionID, nil)
	return kv.ScanPrefix(reader, prefix, func(key, value []byte) error {
		record := &pb.IndexLinkRecord{}
		if err := proto.Unmarshal(value, record); err != nil {
			return fmt.Errorf("decode value of key %q: %w", key, err)
		}
		visit(key[len(prefix):], record)
		return nil
	})
}

// GetLinkMark reports whether a collection has had a symbolic link under federation version 4. backfillIndex is the
// log index of the last batch that had one without a target, or 0.
func GetLinkMark(reader kv.Reader, collectionID uint64) (hasLinks bool, backfillIndex uint64, _ error) {
	value, found, err := reader.Get(makeKey(prefixLinkMark, collectionID))
	backfillIndex, _ = binary.Uvarint(value)
	return found, backfillIndex, err
}

// ScanEntryLinks visits the symbolic links among the entries of a collection.
func ScanEntryLinks(reader kv.Reader, collectionID uint64, visit func(*pb.FileVersion) error) error {
	return scanLinks(reader, collectionID, makeKey(prefixEntry, collectionID), 0, visit)
}

// ScanItemLinks visits the symbolic links that any stage of a project has from a collection.
func ScanItemLinks(reader kv.Reader, projectID, collectionID uint64, visit func(*pb.FileVersion) error) error {
	return scanLinks(reader, collectionID, makeKey(prefixItem, projectID, collectionID), itemSuffixSize, visit)
}

func scanLinks(reader kv.Reader, collectionID uint64, prefix []byte, suffixSize int, visit func(*pb.FileVersion) error) error {
	return kv.ScanPrefix(reader, prefix, func(key, value []byte) error {
		if !isLink(value) {
			return nil
		}
		link, err := copyFile(collectionID, key[len(prefix):len(key)-suffixSize], value)
		if err != nil {
			return err
		}
		return visit(link)
	})
}

func isLink(value []byte) bool {
	return len(value) > sizeOffset && getType(value) == pb.EntryType_ENTRY_TYPE_SYMLINK
}

// ValidateLinkTargets returns errcode.Invalid for a target that a shard does not store.
func ValidateLinkTargets(targets []*pb.LinkTarget) error {
	for _, target := range targets {
		_, isKnown := pb.LinkTargetKind_name[int32(target.GetKind())]
		size := len(target.GetText()) + len(target.GetRootAlias()) + len(target.GetAliasedPath())
		if !isKnown || len(target.GetHash()) != hashSize || size > 4*names.MaxPathSize || bytes.IndexByte(target.Text, 0) >= 0 {
			return errcode.New(errcode.Invalid, "link target %.80q of kind %d, hash %.32x and %d bytes is malformed",
				target.GetText(), target.GetKind(), target.GetHash(), size)
		}
	}
	return nil
}

// storeBatchLinks follows the application of changes, whose targets are valid.
func storeBatchLinks(tx kv.Writer, entry kv.LogEntry, changes *pb.IndexChanges) error {
	if entry.Version < version.V4 {
		return nil
	}
	if err := storeLinkTargets(tx, entry, changes.CollectionId, changes.LinkTargets); err != nil {
		return err
	}
	return ScanChanges(changes.PackedChanges, nil, func(_, value []byte) error {
		if !isLink(value) {
			return nil
		}
		if _, found, err := tx.Get(makeLinkKey(changes.CollectionId, value[hashOffset:mtimeOffset])); err != nil || found {
			return err
		}
		return tx.Set(makeKey(prefixLinkMark, changes.CollectionId), binary.AppendUvarint(nil, entry.Index))
	})
}

// rankTarget orders the targets of one hash. A link that has led into the collection keeps its target after the root
// has moved or lost an alias, since projects and snapshots have it in that state.
func rankTarget(target *pb.LinkTarget) int {
	switch {
	case target == nil || target.Kind == pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL:
		return 0
	case target.IsInferred:
		return 1
	case len(target.RootAlias) == 0:
		return 2
	}
	return 3
}

func storeLinkTargets(tx kv.Writer, entry kv.LogEntry, collectionID uint64, targets []*pb.LinkTarget) error {
	if len(targets) == 0 {
		return nil
	}
	for _, target := range targets {
		key, record := makeLinkKey(collectionID, target.Hash), &pb.IndexLinkRecord{}
		if _, err := kv.GetMessage(tx, key, record); err != nil {
			return err
		}
		if rankTarget(target) >= rankTarget(record.Target) {
			record.Target = proto.CloneOf(target)
		}
		record.Target.Hash, record.LogIndex = nil, entry.Index
		if err := kv.SetMessage(tx, key, record); err != nil {
			return err
		}
	}
	if hasLinks, _, err := GetLinkMark(tx, collectionID); err != nil || hasLinks {
		return err
	}
	return tx.Set(makeKey(prefixLinkMark, collectionID), nil)
}

func changeLinkTargets(tx kv.Writer, entry kv.LogEntry, change *pb.IndexLinkTargets) error {
	if err := ValidateLinkTargets(change.Targets); err != nil {
		return err
	}
	for _, hash := range change.DeletedHashes {
		key, record := makeLinkKey(change.CollectionId, hash), &pb.IndexLinkRecord{}
		found, err := kv.GetMessage(tx, key, record)
		if err == nil && found && record.LogIndex <= change.ReadIndex {
			err = tx.Delete(key)
		}
		if err != nil {
			return err
		}
	}
	return storeLinkTargets(tx, entry, change.CollectionId, change.Targets)
}
