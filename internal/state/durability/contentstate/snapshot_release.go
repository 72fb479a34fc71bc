package contentstate

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// An unprotect releases its copies in batches. The first that releases one aborts the open stage,
// whose protect then leaves the path out. A protect that begins later makes the unprotect start again.
// So both end as if one had run before the other.

// maxPathReleaseCount bounds the releases of one collection that a running protect can learn of.
const maxPathReleaseCount = 1024

// errReleaseOvertaken rejects a batch of an unprotect that must start again.
var errReleaseOvertaken = errcode.New(errcode.Conflict, "a protect of the same files began during the unprotect")

func (u *collectionUpdate) scanReleases(visit func(logIndex uint64, release *pb.PathRelease) error) error {
	if u.state.LastReleaseIndex == 0 {
		return nil
	}
	return kv.ScanPrefix(u.Tx, keyspace.EncodeKey(keyspace.PrefixPathRelease, u.collectionID), func(key, value []byte) error {
		release := &pb.PathRelease{}
		if err := proto.Unmarshal(value, release); err != nil {
			return err
		}
		return visit(keyspace.DecodeNumber(key, 1), release)
	})
}

// listReleasedPaths returns the paths of the releases that began after logIndex.
func (u *collectionUpdate) listReleasedPaths(logIndex uint64) (paths [][]byte, err error) {
	if u.state.DroppedReleaseIndex > logIndex {
		return nil, errcode.New(errcode.Conflict, "over %d paths were released during this protect; run it again",
			maxPathReleaseCount)
	}
	err = u.scanReleases(func(releaseIndex uint64, release *pb.PathRelease) error {
		if releaseIndex > logIndex {
			paths = append(paths, release.Path)
		}
		return nil
	})
	return paths, err
}

func (u *collectionUpdate) overtakeReleases(isOverlapping func(path []byte) bool) error {
	return u.scanReleases(func(logIndex uint64, release *pb.PathRelease) error {
		if release.IsOvertaken || !isOverlapping(release.Path) {
			return nil
		}
		release.IsOvertaken = true
		return u.SetMessage(keyspace.EncodeKey(keyspace.PrefixPathRelease, u.collectionID, logIndex), release)
	})
}

// overtakeEnclosingReleases makes the unprotects of claimedPaths start again, and returns the log index of their
// last batch. The opening of a stage does that only for its own path, and not for the targets of its links.
func (w *copyWriter) overtakeEnclosingReleases() (lastBatchIndex uint64, _ error) {
	if len(w.claimedPaths) == 0 || w.Entry.Version < version.V3 {
		return 0, nil
	}
	isEnclosing := map[string]bool{}
	err := w.scanReleases(func(_ uint64, release *pb.PathRelease) error {
		if slices.ContainsFunc(w.claimedPaths, func(path []byte) bool { return names.IsWithin(path, release.Path) }) {
			isEnclosing[string(release.Path)], lastBatchIndex = true, max(lastBatchIndex, release.LastBatchIndex)
		}
		return nil
	})
	if err != nil || len(isEnclosing) == 0 {
		return 0, err
	}
	return lastBatchIndex, w.overtakeReleases(func(path []byte) bool { return isEnclosing[string(path)] })
}

func (t *Transaction) beginRelease(collectionID uint64, path []byte) error {
	u, err := t.beginCollectionUpdate(collectionID)
	if err != nil {
		return err
	}
	var logIndexes []uint64
	err = u.scanReleases(func(logIndex uint64, _ *pb.PathRelease) error {
		logIndexes = append(logIndexes, logIndex)
		return nil
	})
	if err == nil && len(logIndexes) >= maxPathReleaseCount {
		u.state.DroppedReleaseIndex = logIndexes[0]
		err = u.DeleteKey(keyspace.EncodeKey(keyspace.PrefixPathRelease, u.collectionID, logIndexes[0]))
	}
	if err != nil {
		return err
	}
	u.state.LastReleaseIndex = u.Entry.Index
	if err := u.SetMessage(keyspace.EncodeKey(keyspace.PrefixPathRelease, u.collectionID, u.Entry.Index), &pb.PathRelease{Path: path}); err != nil {
		return err
	}
	return errors.Join(u.abortStage(), u.saveState())
}

// orderCopyUpdate puts command in order with the protects of its collection. It may reject command.
func (t *Transaction) orderCopyUpdate(command *pb.UpdateCopiesCommand) error {
	if len(command.Files) == 0 || command.ReleaseIndex == 0 && !command.PinsCopies {
		return nil
	}
	u, err := t.beginCollectionUpdate(command.Files[0].CollectionId)
	switch {
	case err != nil:
		return err
	case command.PinsCopies:
		return u.overtakeReleases(func(path []byte) bool {
			return slices.ContainsFunc(command.Files, func(file *pb.FileVersion) bool { return names.IsWithin(file.Path, path) })
		})
	}
	key, release := keyspace.EncodeKey(keyspace.PrefixPathRelease, u.collectionID, command.ReleaseIndex), &pb.PathRelease{}
	found, err := kv.GetMessage(t.Tx, key, release)
	if err == nil && (!found || release.IsOvertaken) {
		return errReleaseOvertaken
	}
	if err != nil || t.Entry.Version < version.V3 {
		return err
	}
	release.LastBatchIndex = t.Entry.Index
	return t.SetMessage(key, release)
}
