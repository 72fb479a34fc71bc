package store

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/pb"
)

// runDeletionPass deletes and confirms one page of the fragments that the core has retired. It
// returns how many it confirmed.
func (s *server) runDeletionPass(ctx context.Context) (int, error) {
	listContext, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	listed, err := s.durability.ListDeletions(listContext, &pb.Empty{})
	if err != nil {
		return 0, err
	}
	// From here on no upload can see a listed fragment as reserved.
	s.deletionLogIndex.Store(max(s.deletionLogIndex.Load(), listed.GetLogIndex()))
	s.markReady()

	byDisk := map[uint64][]*pb.FragmentDeletion{}
	for _, deletion := range listed.GetDeletions() {
		byDisk[deletion.GetDiskId()] = append(byDisk[deletion.GetDiskId()], deletion)
	}
	results := make(chan []*pb.FragmentDeletion, len(byDisk))
	for diskID, deletions := range byDisk {
		go func() {
			deleted, err := s.deleteFromDisk(ctx, diskID, deletions)
			if err != nil && ctx.Err() == nil {
				s.logger.Warn("deleting fragments failed", "disk_id", diskID, "error", err)
			}
			results <- deleted
		}()
	}
	confirmed := &pb.FragmentDeletions{}
	for range byDisk {
		confirmed.Deletions = append(confirmed.Deletions, <-results...)
	}
	if len(confirmed.Deletions) == 0 {
		return 0, nil
	}
	confirmContext, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	_, err = s.durability.ConfirmDeletions(confirmContext, confirmed)
	return len(confirmed.Deletions), err
}

// deleteFromDisk returns the members of deletions that are now durably absent from the disk.
func (s *server) deleteFromDisk(ctx context.Context, diskID uint64, deletions []*pb.FragmentDeletion) ([]*pb.FragmentDeletion, error) {
	target, err := s.disks.getWritable(diskID)
	if err != nil {
		return nil, err
	}
	var deleted []*pb.FragmentDeletion
	var lastError error
	directories := map[string]bool{}
	for _, deletion := range deletions {
		switch err := s.deleteFragment(ctx, target, deletion); {
		case err == nil:
			deleted = append(deleted, deletion)
			directories[filepath.Dir(target.getFragmentPath(deletion.GetStripeId()))] = true
		case errcode.Get(err) != errcode.Conflict: // a newer upload holds the stripe: the next pass retries
			lastError = err
		}
	}
	// An absent file is synced too, because a failed upload removes its files without a sync.
	for directory := range directories {
		if err := s.disks.syncDirectory(target, directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, s.disks.recordWriteError(target, err)
		}
	}
	// The files of an unmounted disk also look absent.
	if err := s.disks.confirmAttached(target, diskID); err != nil {
		return nil, err
	}
	return deleted, lastError
}

// deleteFragment stops any upload of the deletion's generation and removes its file, but not the
// file of another generation.
func (s *server) deleteFragment(ctx context.Context, target *disk, deletion *pb.FragmentDeletion) error {
	release, err := s.locks.acquire(ctx, deletion.GetStripeId(), &stripeLock{generation: deletion.GetGeneration()})
	if err != nil {
		return err
	}
	defer release()
	path := target.getFragmentPath(deletion.GetStripeId())
	header, err := readHeaderPrefix(s.disks.files, path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errcode.Get(err) == errcode.Corrupt: // unreadable, whichever generation wrote it
	case err != nil:
		return err
	case header.Generation != deletion.GetGeneration():
		return nil
	}
	if err := s.disks.files.Remove(path); err != nil {
		return s.disks.recordWriteError(target, err)
	}
	return nil
}
