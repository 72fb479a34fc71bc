package contentstate

import (
	"bytes"
	"crypto/sha256"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// A release or a deletion names its copies by a range, because every replica has their paths and hashes. The proposer's
// checks were of particular versions, so the range has their digest, and applies to exactly those or to none.

// minRangeCopyCount copies take about two packets as a list.
const minRangeCopyCount = 64

// ConvertToRange returns a command with the effect of command, whose files are replaced by a range. It returns nil
// if they are few, are not consecutive in reader, or have fields that their action reads.
func ConvertToRange(reader kv.Reader, command *pb.UpdateCopiesCommand) (*pb.UpdateCopiesCommand, error) {
	files := command.Files
	if len(files) < minRangeCopyCount || len(files) > MaxCopyBatchSize || command.PinsCopies || command.VerifiesCopies {
		return nil, nil
	}
	first := &pb.FileVersion{CollectionId: files[0].CollectionId, Path: files[0].Path, Hash: files[0].Hash}
	copyRange := &pb.CopyRange{First: first, CopyCount: uint32(len(files)), Digest: digestVersions(files)}
	if command.Action == pb.CopyAction_COPY_ACTION_DELETE {
		durableCopy, err := GetCopy(reader, first.CollectionId, first.Path, first.Hash)
		if err != nil {
			return nil, err
		}
		copyRange.DeleteAfterNs = durableCopy.GetDeleteAfterNs()
	}
	if listed, err := listRangeCopies(reader, command.Action, copyRange); listed == nil {
		return nil, err
	}
	converted := cloneWithoutFiles(command)
	converted.Range = copyRange
	return converted, nil
}

func cloneWithoutFiles(command *pb.UpdateCopiesCommand) *pb.UpdateCopiesCommand {
	clone := &pb.UpdateCopiesCommand{}
	command.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		clone.ProtoReflect().Set(field, value)
		return true
	})
	clone.Files = nil
	return clone
}

func digestVersions(files []*pb.FileVersion) []byte {
	digest := sha256.New()
	var version []byte
	for _, file := range files {
		version = keyspace.AppendVersion(version[:0], file.CollectionId, file.Path, file.Hash)
		digest.Write(version)
	}
	return digest.Sum(nil)
}

// listRangeCopies returns nil unless the copies in copyRange have its digest.
func listRangeCopies(reader kv.Reader, action pb.CopyAction, copyRange *pb.CopyRange) ([]*pb.FileVersion, error) {
	first, prefix := copyRange.First, keyspace.EncodeKey(keyspace.PrefixCopy)
	if action == pb.CopyAction_COPY_ACTION_DELETE {
		prefix = keyspace.EncodeKey(keyspace.PrefixRelease, uint64(copyRange.DeleteAfterNs))
	}
	files := make([]*pb.FileVersion, 0, copyRange.CopyCount)
	lower := keyspace.AppendVersion(bytes.Clone(prefix), first.GetCollectionId(), first.GetPath(), first.GetHash())
	err := kv.ScanRange(reader, lower, []byte{prefix[0] + 1}, func(key, _ []byte) error {
		// The rest has the layout of a copy's key.
		key = bytes.Clone(key[len(prefix)-1:])
		file := &pb.FileVersion{CollectionId: keyspace.DecodeNumber(key, 0)}
		file.Path, file.Hash = splitCopyKey(key)
		if files = append(files, file); len(files) == cap(files) {
			return kv.ErrStopScan
		}
		return nil
	})
	if err != nil || !bytes.Equal(digestVersions(files), copyRange.Digest) {
		return nil, err
	}
	return files, nil
}

// updateCopyRange is UpdateCopies for a command with a range.
func (t *Transaction) updateCopyRange(command *pb.UpdateCopiesCommand) (err error) {
	if count := command.Range.CopyCount; count == 0 || count > MaxCopyBatchSize || len(command.Files) > 0 || command.PinsCopies {
		return errcode.New(errcode.Invalid, "a range has %d copies; expected 1 to %d, and no files or pins", count, MaxCopyBatchSize)
	}
	expanded := proto.CloneOf(command)
	expanded.Range = nil
	if expanded.Files, err = listRangeCopies(t.Tx, command.Action, command.Range); len(expanded.Files) == 0 {
		t.Result.IsRangeOutdated = true
		return err
	}
	return t.UpdateCopies(expanded)
}
