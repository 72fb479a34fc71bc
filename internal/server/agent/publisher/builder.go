package publisher

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// MaxBatchChangeCount and MaxBatchSize, in bytes, are the limits of a pb.ChangeBatch.
	MaxBatchChangeCount = 4096
	MaxBatchSize        = 1 << 20
	// changeOverhead bounds the encoded size in bytes of a change without its path, and of a
	// batch without its changes.
	changeOverhead = 80
)

// Builder collects the changes of one batch. Of those to one path, the last one counts. The zero value is empty.
type Builder struct {
	deletedPaths [][]byte
	files        []*pb.FileVersion
	linkTargets  []*pb.LinkTarget
	size         int
	// isDeleted holds the paths whose last change is a deletion.
	isDeleted map[string]bool
}

// AddFile adds or replaces file. The builder must not be full.
func (b *Builder) AddFile(file *pb.FileVersion) {
	b.files = append(b.files, file)
	delete(b.isDeleted, string(file.Path))
	b.size += len(file.Path) + changeOverhead
}

// AddLinkTarget follows AddFile. It ignores a nil target.
func (b *Builder) AddLinkTarget(target *pb.LinkTarget) {
	if target != nil {
		b.linkTargets = append(b.linkTargets, target)
		b.size += len(target.Text) + len(target.RootAlias) + len(target.AliasedPath) + changeOverhead
	}
}

// AddDeletion deletes path. The builder must not be full.
func (b *Builder) AddDeletion(path []byte) {
	if b.isDeleted == nil {
		b.isDeleted = map[string]bool{}
	}
	b.deletedPaths, b.isDeleted[string(path)] = append(b.deletedPaths, path), true
	b.size += len(path) + changeOverhead
}

// GetChangeCount returns the number of changes since the last TakeBatch.
func (b *Builder) GetChangeCount() int { return len(b.files) + len(b.deletedPaths) }

// IsFull reports whether another change might exceed a limit.
func (b *Builder) IsFull() bool {
	return b.GetChangeCount() >= MaxBatchChangeCount || b.size+names.MaxPathSize+2*changeOverhead > MaxBatchSize
}

// TakeBatch returns the changes as a batch for Session.Send, and empties the builder.
func (b *Builder) TakeBatch(collectionID uint64) *pb.ChangeBatch {
	// The index applies the deletions first.
	b.files = slices.DeleteFunc(b.files, func(file *pb.FileVersion) bool { return b.isDeleted[string(file.Path)] })
	batch := &pb.ChangeBatch{CollectionId: collectionID, DeletedPaths: b.deletedPaths, Files: b.files, LinkTargets: b.linkTargets}
	*b = Builder{}
	return batch
}
