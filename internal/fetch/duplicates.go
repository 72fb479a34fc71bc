package fetch

import (
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/destination"
	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// minDuplicateSize is the size in bytes from which a local copy is cheaper than a transfer.
	minDuplicateSize = 4 << 10
	// maxOriginalCount bounds an originalTable, at about 350 bytes each.
	maxOriginalCount = 32 << 10
)

// original is the first file of a fetch with some content.
type original struct {
	parent *destination.Directory
	path   []byte
	// finished is closed when the file is complete or has failed.
	finished <-chan struct{}
	// hasFailed is valid once finished is closed.
	hasFailed bool
}

// originalKey is equal for duplicates. copyID is set for SourceDurable, which must read each distinct copy.
type originalKey struct {
	hash   content.Hash
	copyID uint64
}

// originalTable finds files whose content an earlier file of the fetch has. It remembers
// the latest maxOriginalCount hashes.
type originalTable struct {
	originals *cache.Cache[originalKey, *original]
}

// splitDuplicates sets the original of each duplicate among files, and remembers the other files.
func (t *originalTable) splitDuplicates(files []*file, finished <-chan struct{}) (originals, duplicates []*file) {
	for _, f := range files {
		if f.original = t.findOriginal(f, finished); f.original != nil {
			duplicates = append(duplicates, f)
		} else {
			originals = append(originals, f)
		}
	}
	return originals, duplicates
}

func (t *originalTable) findOriginal(f *file, finished <-chan struct{}) *original {
	version := f.entry.GetFile()
	hasSource := f.originErr == nil || f.durableErr == nil
	if !hasSource || version.GetType() != pb.EntryType_ENTRY_TYPE_FILE ||
		version.GetSize() < minDuplicateSize || len(version.GetHash()) != content.HashSize {
		return nil
	}
	key := originalKey{hash: content.Hash(version.GetHash())}
	if errors.Is(f.originErr, errSourceExcluded) {
		key.copyID = getCopyID(f.entry)
	}
	if first, isDuplicate := t.originals.Get(key); isDuplicate {
		return first
	}
	if t.originals == nil {
		t.originals = cache.New[originalKey, *original](maxOriginalCount)
	}
	f.asOriginal = &original{parent: f.parent, path: f.entry.GetPath(), finished: finished}
	t.originals.Set(key, f.asOriginal)
	return nil
}

// copyDuplicate completes f from the local copy of its original, and reports whether it could. The
// listing that named f was authorized, as for a skipped file. A present f needs only that its durable copy has been read.
func (d *directoryFetch) copyDuplicate(ctx context.Context, f *file) bool {
	<-f.original.finished
	if f.output.IsPresent {
		return !f.original.hasFailed
	}
	return d.countCopy(f, f.output.CopyFrom(ctx, f.original.parent, f.original.path))
}

// countCopy reports whether a local copy, whose result is err, has completed f. The transfer that follows a failure
// reports any cause that persists.
func (d *directoryFetch) countCopy(f *file, err error) bool {
	if errors.Is(err, destination.ErrNoSource) {
		return false
	} else if err != nil {
		f.output.Discard()
		f.clearBlocks()
		return false
	}
	d.counters.DuplicateBytes.Add(f.entry.GetFile().GetSize() - f.presentSize)
	return true
}
