package store

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

// groupWriter turns a group stream into fragments. Its caller holds the stripe's lock.
type groupWriter struct {
	location groupLocation
	encoder  *erasure.LocalEncoder
	// fragments are those being written, which need not be all.
	fragments []*fragmentWriter
	// batch collects rows while previousBatch is written. It is nil between two batches.
	batch, previousBatch *rowBatch
	hasFiles, isDurable  bool
}

// newGroupWriter removes the stripe's dead files, and creates the fragments of location that are in
// fragmentIndexes, or all if that is nil. location is one of the placements of view.
func newGroupWriter(ctx context.Context, disks *diskSet, view *stripeView, location groupLocation, fragmentIndexes []int) (*groupWriter, error) {
	writer, err := newLazyGroupWriter(ctx, disks, view, location, fragmentIndexes)
	if err != nil {
		return nil, err
	}
	if err := writer.createFiles(); err != nil {
		writer.closeFiles()
		return nil, err
	}
	return writer, nil
}

// newLazyGroupWriter is newGroupWriter for a stream that may start late: its first row creates the files.
func newLazyGroupWriter(ctx context.Context, disks *diskSet, view *stripeView, location groupLocation, fragmentIndexes []int) (*groupWriter, error) {
	writer := &groupWriter{location: location, encoder: erasure.NewLocalEncoder(location.geometry)}
	seenDisks := map[uint64]bool{}
	for fragmentIndex, fragment := range location.group.GetFragments() {
		if seenDisks[fragment.GetDiskId()] {
			return nil, errcode.New(errcode.Placement, "two fragments are placed on disk %d", fragment.GetDiskId())
		}
		seenDisks[fragment.GetDiskId()] = true
		if fragmentIndexes != nil && !slices.Contains(fragmentIndexes, fragmentIndex) {
			continue
		}
		target, err := disks.getWritable(fragment.GetDiskId())
		if err != nil {
			return nil, err
		}
		writer.fragments = append(writer.fragments, &fragmentWriter{
			disks: disks, lock: view.lock, disk: target, diskID: fragment.GetDiskId(),
			path: target.getFragmentPath(location.stripeID), header: location.newHeader(fragmentIndex, view.fragmentFormat),
		})
	}
	// Every removal is durable before another position of the stripe is written.
	err := refuseKeptGroup(disks, view, location.groupIndex)
	if err == nil && view.refuseSiblingGroups != nil {
		err = view.refuseSiblingGroups(ctx, location.groupIndex)
	}
	if err == nil {
		err = removeDeadFilesDurably(disks, view)
	}
	if err == nil {
		err = runConcurrently(writer.fragments, func(fragment *fragmentWriter) error { return writer.resolveExistingFile(ctx, fragment, view) })
	}
	if err != nil {
		disks.problems.addIfResourceError(err)
		writer.closeFiles()
		return nil, err
	}
	return writer, nil
}

// createFiles has an effect only at its first call.
func (w *groupWriter) createFiles() error {
	if w.hasFiles {
		return nil
	}
	w.hasFiles = true
	return runConcurrently(w.fragments, func(fragment *fragmentWriter) error {
		if fragment.isRetained {
			return nil
		}
		return fragment.createFile()
	})
}

// refuseKeptGroup returns Conflict if groupIndex is new to the store, which must keep fragments of another.
func refuseKeptGroup(disks *diskSet, view *stripeView, groupIndex int) error {
	isCommitted := view.stripe.GetState() == pb.StripeState_STRIPE_STATE_COMMITTED
	if view.getCommitted() != nil || !isCommitted && len(view.restores) == 0 {
		return nil
	}
	for _, source := range disks.listWritable() {
		path := source.getFragmentPath(view.stripeID)
		header, err := readHeaderPrefix(disks.files, path)
		if isInconclusive(err) {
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

// removeDeadFilesDurably applies removeDeadFiles to every working disk.
func removeDeadFilesDurably(disks *diskSet, view *stripeView) error {
	writable := disks.listWritable()
	return runConcurrently(slices.Collect(maps.Keys(writable)), func(diskID uint64) error {
		target := writable[diskID]
		hasRemoved, err := removeDeadFiles(disks, view, diskID, target)
		if err != nil || !hasRemoved {
			return err
		}
		if err := disks.syncDirectory(target, filepath.Dir(target.getFragmentPath(view.stripeID))); err != nil {
			return disks.recordWriteError(target, err)
		}
		return nil
	})
}

// resolveExistingFile decides about a file that already has the fragment's name. An intact one of
// the same generation is retained, a complete one of the same position or the only copy of another
// fragment of the group is replaced at the end, and anything else is removed.
func (w *groupWriter) resolveExistingFile(ctx context.Context, fragment *fragmentWriter, view *stripeView) error {
	files := fragment.disks.files
	header, err := readHeaderPrefix(files, fragment.path)
	if err == nil && header.Generation > view.logIndex {
		return newFutureGenerationError(fragment.path, header, view)
	}
	// A committed position has the same bytes in every generation. Any other file is about to be lost.
	if err == nil && header.Generation != fragment.header.Generation {
		isSamePosition := header.GroupIndex == fragment.header.GroupIndex && header.FragmentIndex == fragment.header.FragmentIndex
		if !isSamePosition || view.stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
			if err := view.confirmPlacement(w.location); err != nil {
				return err
			}
		}
	}
	var existing *fragmentReader
	if err == nil {
		existing, err = openFragment(uncachedFileSystem{files}, fragment.disk, w.location, fragment.header.FragmentIndex)
	}
	if errcode.Get(err) == errcode.Corrupt && view.getCommitted() != nil {
		// With damage in its header, the file may still be a source of its own replacement.
		corrected, failure := openCorrectedFragment(files, fragment.disk, w.location, fragment.header.FragmentIndex)
		if failure == nil {
			_ = corrected.file.Close()
			fragment.isReplacing = true
			return nil
		} else if isResourceError(failure) {
			err = failure
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errcode.Get(err) == errcode.Corrupt && view.matchesManifest(header) && view.mustKeep(fragment.disks, header):
		if header.GroupIndex != w.location.groupIndex {
			return newKeptGroupError(fragment.path, header)
		}
	case errcode.Get(err) == errcode.Corrupt:
		if err = fragment.disks.removeFile(view.lock, fragment.disk, fragment.path); err == nil {
			fragment.disks.logDeletion(fragment.path, "replaced", view)
			err = fragment.disks.syncDirectory(fragment.disk, filepath.Dir(fragment.path))
		}
		return fragment.recordError(err)
	case isMediaError(err):
	case err != nil:
		return errcode.New(errcode.Unavailable, "identify %q: %w", fragment.path, err)
	case existing.header.Generation == fragment.header.Generation:
		if _, err = existing.verifyFile(ctx); err == nil {
			fragment.file, fragment.header, fragment.isRetained = existing.file, existing.header, true
			return nil
		}
		_ = existing.file.Close()
		if !isDamage(err) {
			return errcode.New(errcode.Unavailable, "verify %q: %w", fragment.path, err)
		}
	default:
		_ = existing.file.Close()
	}
	fragment.isReplacing = true
	return nil
}

// getRowTarget returns the memory for the r cells of the next row, which writeRow need not copy.
func (w *groupWriter) getRowTarget(rowIndex int) []byte {
	if w.batch == nil {
		w.batch = newRowBatch(w.location.geometry, rowIndex)
	}
	return w.batch.getCells(rowIndex, 0, w.location.geometry.GetDataFragmentCount())
}

// writeRow takes the r cells of each row in order. The error may be that of an earlier row.
func (w *groupWriter) writeRow(rowIndex int, cells []byte) error {
	if err := w.createFiles(); err != nil {
		return err
	}
	copy(w.getRowTarget(rowIndex), cells)
	batch := w.batch
	copy(batch.getCells(rowIndex, w.location.geometry.GetDataFragmentCount(), 1), w.encoder.AddRow(cells))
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
func (w *groupWriter) finishGroup() (*pb.GroupAcknowledgement, error) {
	if err := w.previousBatch.finishWrites(); err != nil {
		return nil, err
	}
	acknowledgement := &pb.GroupAcknowledgement{
		StripeId: w.location.stripeID, GroupIndex: uint32(w.location.groupIndex), Generation: w.location.group.GetGeneration(),
	}
	hashes := w.encoder.GetHashes()
	for fragmentIndex, fragment := range w.location.group.GetFragments() {
		actual := hashes[fragmentIndex][:]
		if expected := fragment.GetHash(); len(expected) > 0 && !bytes.Equal(expected, actual) {
			return nil, errcode.New(errcode.Corrupt, "rebuilt fragment %d has hash %x, expected %x", fragmentIndex, actual, expected)
		}
		acknowledgement.Fragments = append(acknowledgement.Fragments, &pb.Fragment{DiskId: fragment.GetDiskId(), Hash: actual})
	}
	err := runConcurrently(w.fragments, func(fragment *fragmentWriter) error {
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

// closeFiles releases the files, and removes the new ones unless finishGroup succeeded.
func (w *groupWriter) closeFiles() {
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

// runConcurrently calls visit for each item in its own goroutine, and returns the first error.
func runConcurrently[T any](items []T, visit func(T) error) error {
	var group errgroup.Group
	for _, item := range items {
		group.Go(func() error { return visit(item) })
	}
	return group.Wait()
}
