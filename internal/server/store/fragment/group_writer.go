package fragment

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

// GroupWriter turns a group stream into fragments. Its caller holds the stripe's lock.
type GroupWriter struct {
	Location Location
	encoder  *erasure.LocalEncoder
	// fragments are those being written, which need not be all.
	fragments []*fragmentWriter
	// batch collects rows while previousBatch is written. It is nil between two batches.
	batch, previousBatch *rowBatch
	hasFiles, isDurable  bool
}

// NewGroupWriter removes the stripe's dead files, and creates the fragments of location that are in
// fragmentIndexes, or all if that is nil. location is one of the placements of view.
func NewGroupWriter(ctx context.Context, disks *disk.Set, view *View, location Location, fragmentIndexes []int) (*GroupWriter, error) {
	writer, err := NewLazyGroupWriter(ctx, disks, view, location, fragmentIndexes)
	if err != nil {
		return nil, err
	}
	if err := writer.createFiles(); err != nil {
		writer.CloseFiles()
		return nil, err
	}
	return writer, nil
}

// NewLazyGroupWriter is NewGroupWriter for a stream that may start late: its first row creates the files.
func NewLazyGroupWriter(ctx context.Context, disks *disk.Set, view *View, location Location, fragmentIndexes []int) (*GroupWriter, error) {
	writer := &GroupWriter{Location: location, encoder: erasure.NewLocalEncoder(location.Geometry)}
	seenDisks := map[uint64]bool{}
	for fragmentIndex, fragment := range location.Group.GetFragments() {
		if seenDisks[fragment.GetDiskId()] {
			return nil, errcode.New(errcode.Placement, "two fragments are placed on disk %d", fragment.GetDiskId())
		}
		seenDisks[fragment.GetDiskId()] = true
		if fragmentIndexes != nil && !slices.Contains(fragmentIndexes, fragmentIndex) {
			continue
		}
		target, err := disks.GetWritable(fragment.GetDiskId())
		if err != nil {
			return nil, err
		}
		writer.fragments = append(writer.fragments, &fragmentWriter{
			disks: disks, lock: view.Lock, disk: target, diskID: fragment.GetDiskId(),
			path: target.GetFragmentPath(location.StripeID), header: location.newHeader(fragmentIndex, view.fragmentFormat),
		})
	}
	// Every removal is durable before another position of the stripe is written.
	err := RefuseKeptGroup(disks, view, location.GroupIndex)
	if err == nil && view.refuseSiblingGroups != nil {
		err = view.refuseSiblingGroups(ctx, location.GroupIndex)
	}
	if err == nil {
		err = RemoveDeadFilesDurably(disks, view)
	}
	if err == nil {
		err = disk.RunConcurrently(writer.fragments, func(fragment *fragmentWriter) error { return writer.resolveExistingFile(ctx, fragment, view) })
	}
	if err != nil {
		disks.Problems.AddIfResourceError(err)
		writer.CloseFiles()
		return nil, err
	}
	return writer, nil
}

// createFiles has an effect only at its first call.
func (w *GroupWriter) createFiles() error {
	if w.hasFiles {
		return nil
	}
	w.hasFiles = true
	return disk.RunConcurrently(w.fragments, func(fragment *fragmentWriter) error {
		if fragment.isRetained {
			return nil
		}
		return fragment.createFile()
	})
}

// RefuseKeptGroup returns Conflict if groupIndex is new to the store, which must keep fragments of another.
func RefuseKeptGroup(disks *disk.Set, view *View, groupIndex int) error {
	isCommitted := view.Stripe.GetState() == pb.StripeState_STRIPE_STATE_COMMITTED
	if view.GetCommitted() != nil || !isCommitted && len(view.restores) == 0 {
		return nil
	}
	for _, source := range disks.ListWritable() {
		path := source.GetFragmentPath(view.StripeID)
		header, err := ReadHeaderPrefix(disks.Files, path)
		if disk.IsInconclusive(err) {
			return errcode.New(errcode.Unavailable, "identify %q: %w", path, err)
		}
		// A file that predates the reservation of its stripe ID belongs to another stripe.
		if err == nil && (header.GroupIndex != groupIndex || !isCommitted) && view.mustKeep(disks, header) {
			return newKeptGroupError(path, header)
		}
	}
	return nil
}

func newKeptGroupError(path string, header *erasure.Header) error {
	return errcode.New(errcode.Conflict, "%q may be the only copy of fragment %d of group %d of stripe %d",
		path, header.FragmentIndex, header.GroupIndex, header.StripeID)
}

// RemoveDeadFilesDurably applies RemoveDeadFiles to every working disk.
func RemoveDeadFilesDurably(disks *disk.Set, view *View) error {
	writable := disks.ListWritable()
	return disk.RunConcurrently(slices.Collect(maps.Keys(writable)), func(diskID uint64) error {
		target := writable[diskID]
		hasRemoved, err := RemoveDeadFiles(disks, view, diskID, target)
		if err != nil || !hasRemoved {
			return err
		}
		if err := disks.SyncDirectory(target, filepath.Dir(target.GetFragmentPath(view.StripeID))); err != nil {
			return disks.RecordWriteError(target, err)
		}
		return nil
	})
}

// resolveExistingFile decides about a file that already has the fragment's name. An intact one of
// the same generation is retained, a complete one of the same position or the only copy of another
// fragment of the group is replaced at the end, and anything else is removed.
func (w *GroupWriter) resolveExistingFile(ctx context.Context, fragment *fragmentWriter, view *View) error {
	// The header cache may know the name with an inode number that is used again, so only a complete file gets it.
	defer func() {
		isCounted := FindIndex(view.GetCommitted().GetGroup(), fragment.diskID) >= 0
		fragment.isReplacing = fragment.isReplacing || isCounted && !fragment.isRetained
	}()
	files := fragment.disks.Files
	header, err := ReadHeaderPrefix(files, fragment.path)
	if err == nil && view.isRolledBack(header) {
		return newFutureGenerationError(fragment.path, header, view)
	}
	// A committed position has the same bytes in every generation. Any other file is about to be lost.
	if err == nil && header.Generation != fragment.header.Generation {
		isSamePosition := header.GroupIndex == fragment.header.GroupIndex && header.FragmentIndex == fragment.header.FragmentIndex
		if !isSamePosition || view.Stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
			if err := view.confirmPlacement(w.Location); err != nil {
				return err
			}
		}
	}
	var existing *fragmentReader
	if err == nil {
		existing, err = openFragment(uncachedFileSystem{files}, fragment.disk, w.Location, fragment.header.FragmentIndex)
	}
	if errcode.Get(err) == errcode.Corrupt && view.GetCommitted() != nil {
		// With damage in its header, the file may still be a source of its own replacement.
		corrected, failure := openCorrectedFragment(files, fragment.disk, w.Location, fragment.header.FragmentIndex)
		if failure == nil {
			_ = corrected.file.Close()
			fragment.isReplacing = true
			return nil
		} else if disk.IsResourceError(failure) {
			err = failure
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errcode.Get(err) == errcode.Corrupt && view.MatchesManifest(header) && view.mustKeep(fragment.disks, header):
		if header.GroupIndex != w.Location.GroupIndex {
			return newKeptGroupError(fragment.path, header)
		}
	case errcode.Get(err) == errcode.Corrupt:
		if err = fragment.disks.RemoveFile(view.Lock, fragment.disk, fragment.path); err == nil {
			logDeletion(fragment.disks, fragment.path, "replaced", view)
			err = fragment.disks.SyncDirectory(fragment.disk, filepath.Dir(fragment.path))
		}
		return fragment.recordError(err)
	case disk.IsMediaError(err):
	case err != nil:
		return errcode.New(errcode.Unavailable, "identify %q: %w", fragment.path, err)
	case existing.header.Generation == fragment.header.Generation:
		if _, err = existing.verifyFile(ctx); err == nil {
			fragment.file, fragment.header, fragment.isRetained = existing.file, existing.header, true
			return nil
		}
		_ = existing.file.Close()
		if !disk.IsDamage(err) {
			return errcode.New(errcode.Unavailable, "verify %q: %w", fragment.path, err)
		}
	default:
		_ = existing.file.Close()
	}
	fragment.isReplacing = true
	return nil
}

// GetRowTarget returns the memory for the r cells of the next row, which WriteRow need not copy.
func (w *GroupWriter) GetRowTarget(rowIndex int) []byte {
	if w.batch == nil {
		w.batch = newRowBatch(w.Location.Geometry, rowIndex)
	}
	return w.batch.getCells(rowIndex, 0, w.Location.Geometry.GetDataFragmentCount())
}

// WriteRow takes the r cells of each row in order. The error may be that of an earlier row.
func (w *GroupWriter) WriteRow(rowIndex int, cells []byte) error {
	if err := w.createFiles(); err != nil {
		return err
	}
	copy(w.GetRowTarget(rowIndex), cells)
	batch := w.batch
	copy(batch.getCells(rowIndex, w.Location.Geometry.GetDataFragmentCount(), 1), w.encoder.AddRow(cells))
	for _, fragment := range w.fragments {
		if !fragment.isRetained {
			fragment.addCell(rowIndex, batch.getCells(rowIndex, fragment.header.FragmentIndex, 1))
		}
	}
	if rowIndex+1 < batch.endRow {
		return nil
	}
	if err := w.previousBatch.finishWrites(); err != nil {
		return err
	}
	w.batch, w.previousBatch = nil, batch
	batch.startWrites(w.fragments)
	return nil
}

// finishGroup checks the hashes that the location expects, makes the fragments durable, and returns the
// unsigned acknowledgement of the whole group.
func (w *GroupWriter) finishGroup() (*pb.GroupAcknowledgement, error) {
	if err := w.previousBatch.finishWrites(); err != nil {
		return nil, err
	}
	acknowledgement := &pb.GroupAcknowledgement{
		StripeId: w.Location.StripeID, GroupIndex: uint32(w.Location.GroupIndex), Generation: w.Location.Group.GetGeneration(),
	}
	hashes := w.encoder.GetHashes()
	for fragmentIndex, fragment := range w.Location.Group.GetFragments() {
		actual := hashes[fragmentIndex][:]
		if expected := fragment.GetHash(); len(expected) > 0 && !bytes.Equal(expected, actual) {
			return nil, errcode.New(errcode.Corrupt, "rebuilt fragment %d has hash %x, expected %x", fragmentIndex, actual, expected)
		}
		acknowledgement.Fragments = append(acknowledgement.Fragments, &pb.Fragment{DiskId: fragment.GetDiskId(), Hash: actual})
	}
	err := disk.RunConcurrently(w.fragments, func(fragment *fragmentWriter) error {
		return fragment.finishFragment(hashes[fragment.header.FragmentIndex])
	})
	if err != nil {
		return nil, err
	}
	for _, fragment := range w.fragments {
		if err := fragment.confirmPresent(); err != nil {
			return nil, err
		}
	}
	w.isDurable = true
	return acknowledgement, nil
}

// CloseFiles releases the files, and removes the new ones unless finishGroup succeeded.
func (w *GroupWriter) CloseFiles() {
	_, _ = w.previousBatch.finishWrites(), w.batch.finishWrites() // finishGroup reports an error
	for _, fragment := range w.fragments {
		if fragment.file != nil {
			_ = fragment.file.Close() // a durable file has nothing left to write
		}
		if !w.isDurable {
			fragment.discardFile()
		}
	}
}
