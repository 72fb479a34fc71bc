package store

import (
	"errors"
	"io/fs"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/erasure"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/pb"
)

// groupWriter turns a group stream into fragments. Its caller holds the stripe's lock.
type groupWriter struct {
	location  groupLocation
	encoder   *erasure.LocalEncoder
	fragments []*fragmentWriter
	isDurable bool
}

// newGroupWriter creates the fragments of location after removing every other fragment of its
// stripe. The caller has checked that, at durability log index logIndex, location is the stripe's
// only live placement at this store.
func newGroupWriter(disks *diskSet, location groupLocation, logIndex uint64) (*groupWriter, error) {
	writer := &groupWriter{location: location, encoder: erasure.NewLocalEncoder(location.geometry)}
	byDisk := map[*disk]*fragmentWriter{}
	for fragmentIndex, fragment := range location.group.GetFragments() {
		target, err := disks.getWritable(fragment.GetDiskId())
		if err != nil {
			return nil, err
		}
		if byDisk[target] != nil {
			return nil, errcode.New(errcode.Placement, "two fragments are placed on disk %d", fragment.GetDiskId())
		}
		byDisk[target] = &fragmentWriter{
			disks: disks, disk: target, diskID: fragment.GetDiskId(),
			path: target.getFragmentPath(location.stripeID), header: location.newHeader(fragmentIndex),
		}
		writer.fragments = append(writer.fragments, byDisk[target])
	}
	err := runConcurrently(disks.listWritable(), func(target *disk) error {
		return writer.resolveExistingFile(disks, target, byDisk[target], logIndex)
	})
	if err == nil {
		err = runConcurrently(writer.fragments, func(fragment *fragmentWriter) error {
			if fragment.isRetained {
				return nil
			}
			return fragment.create()
		})
	}
	if err != nil {
		writer.close()
		return nil, err
	}
	return writer, nil
}

// resolveExistingFile retains or removes the stripe's file on target, if it has one. fragment is nil
// if target gets none of the new fragments.
func (w *groupWriter) resolveExistingFile(disks *diskSet, target *disk, fragment *fragmentWriter, logIndex uint64) error {
	path := target.getFragmentPath(w.location.stripeID)
	header, err := readHeaderPrefix(disks.files, path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errcode.Get(err) == errcode.Corrupt:
	case err != nil:
		return errcode.New(errcode.Unavailable, "identify %q: %w", path, err)
	case header.Generation > logIndex:
		return errcode.New(errcode.Conflict, "%q has generation %d, which is newer than the reservation at log index %d", path, header.Generation, logIndex)
	case fragment != nil && header.Generation == fragment.header.Generation:
		existing, err := openFragment(disks.files, target, w.location, fragment.header.FragmentIndex)
		if err == nil {
			if err = existing.verify(); err == nil {
				fragment.file, fragment.header, fragment.isRetained = existing.file, existing.header, true
				return nil
			}
			_ = existing.file.Close()
		}
		if errcode.Get(err) != errcode.Corrupt {
			return errcode.New(errcode.Unavailable, "verify %q: %w", path, err)
		}
	}
	// The removal must be durable before another position of the stripe is written.
	if err = disks.files.Remove(path); err == nil {
		err = disks.syncDirectory(target, filepath.Dir(path))
	}
	if err != nil {
		return disks.recordWriteError(target, err)
	}
	return nil
}

// writeRow takes the r cells of each row in order.
func (w *groupWriter) writeRow(rowIndex int, cells []byte) error {
	parity := w.encoder.AddRow(cells)
	for fragmentIndex, fragment := range w.fragments {
		cell := parity
		if offset := fragmentIndex * len(parity); offset < len(cells) {
			cell = cells[offset:][:len(parity)]
		}
		if err := fragment.writeCell(rowIndex, cell); err != nil {
			return err
		}
	}
	return nil
}

// finish makes the fragments durable and returns their unsigned acknowledgement. No sync depends on
// another, so all files and directories are synced concurrently.
func (w *groupWriter) finish() (*pb.GroupAcknowledgement, error) {
	acknowledgement := &pb.GroupAcknowledgement{
		StripeId: w.location.stripeID, GroupIndex: uint32(w.location.groupIndex), Generation: w.location.group.GetGeneration(),
	}
	var syncs errgroup.Group
	for fragmentIndex, hash := range w.encoder.GetHashes() {
		fragment := w.fragments[fragmentIndex]
		syncs.Go(func() error { return fragment.finish(hash) })
		syncs.Go(fragment.syncDirectory)
		acknowledgement.Fragments = append(acknowledgement.Fragments, &pb.Fragment{DiskId: fragment.diskID, Hash: hash[:]})
	}
	if err := syncs.Wait(); err != nil {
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

// close releases the files, and removes the new ones unless finish succeeded.
func (w *groupWriter) close() {
	for _, fragment := range w.fragments {
		if fragment.file != nil {
			_ = fragment.file.Close() // a durable file has nothing left to write
		}
		if !w.isDurable {
			fragment.discard()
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
