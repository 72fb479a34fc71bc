package client

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/readpositions"
)

// positionStore holds the log position of the latest write in each Raft group. Lookups send them,
// so that a replica answers only once it has applied those writes.
//
// On disk, each position is an empty file named GROUP-INDEX, and the greatest index of a group
// counts. A file is on the disk before smaller ones are removed, so concurrent processes need no
// lock and never lose a position. A read-only profile cannot know what other processes have written, so
// its lookups are linearizable.
type positionStore struct {
	// directory is empty if the positions are kept only in memory.
	directory     string
	isReadOnly    func() bool
	syncDirectory func(path string) error
	// reads has the positions of the lookups, which are sent too.
	reads *readpositions.Tracker

	mutex   sync.Mutex
	indexes map[uint32]uint64
}

func newPositionStore(profileDirectory string) *positionStore {
	s := &positionStore{indexes: map[uint32]uint64{}, syncDirectory: statedir.SyncDirectory}
	s.isReadOnly = sync.OnceValue(func() bool { return s.directory != "" && !profile.IsWritable(s.directory) })
	readsDirectory := ""
	if profileDirectory != "" {
		readsDirectory = filepath.Join(profileDirectory, profile.ReadPositionsDirectory)
		s.directory = filepath.Join(profileDirectory, profile.PositionsDirectory)
		s.mergeFiles()
	}
	s.reads = readpositions.NewTracker(readsDirectory)
	return s
}

// mergeFiles raises s.indexes to the positions on disk, and removes the files that are outdated.
func (s *positionStore) mergeFiles() {
	// A missing directory means that the profile has written nothing.
	entries, _ := os.ReadDir(s.directory)
	found := map[uint32]uint64{}
	for _, entry := range entries {
		var group uint32
		var index uint64
		if _, err := fmt.Sscanf(entry.Name(), "%d-%d", &group, &index); err != nil {
			continue
		}
		if previous, ok := found[group]; ok && s.syncFiles() == nil {
			_ = os.Remove(s.getPath(group, min(previous, index))) // An outdated file is harmless.
		}
		found[group] = max(found[group], index)
		s.indexes[group] = max(s.indexes[group], index)
	}
}

// syncFiles makes the position files and their directory survive a power loss, where directories can be synced.
func (s *positionStore) syncFiles() error {
	for _, directory := range []string{s.directory, filepath.Dir(s.directory)} {
		if err := s.syncDirectory(directory); err != nil && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	return nil
}

// dropAbandonedPositions forgets the positions of a restore that was undone, which no replica will reach.
func (s *positionStore) dropAbandonedPositions(trust *identity.Trust) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for group, index := range s.indexes {
		if !trust.IsAbandoned(index) {
			trust.ObserveLogIndex(index)
		} else {
			delete(s.indexes, group)
			_ = os.Remove(s.getPath(group, index)) // The lookups of a read-only profile send no positions.
		}
	}
}

func (s *positionStore) getPath(group uint32, index uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%d-%d", group, index))
}

// recordPositions adds the positions of a committed write. It ignores a nil one, as most progress messages have.
func (s *positionStore) recordPositions(positions []*pb.Position) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var paths []string
	for _, position := range positions {
		if position.GetIndex() > s.indexes[position.GetGroup()] {
			s.indexes[position.GetGroup()] = position.GetIndex()
			paths = append(paths, s.getPath(position.GetGroup(), position.GetIndex()))
		}
	}
	if s.directory == "" || !slices.ContainsFunc(positions, func(position *pb.Position) bool { return position != nil }) {
		return nil
	}
	err := os.MkdirAll(s.directory, 0o700)
	for i := 0; i < len(paths) && err == nil; i++ {
		err = os.WriteFile(paths[i], nil, 0o600)
	}
	if err == nil {
		err = s.syncFiles() // Also without paths: another process may not have synced its greater position yet.
	}
	if err != nil && profile.IsWritable(s.directory) {
		return fmt.Errorf("the change is committed, but the profile cannot record it, so the next lookup may not show it yet: %w", err)
	}
	s.mergeFiles()
	return nil
}

func (s *positionStore) getAccessIndex() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.indexes[raftgroup.Access]
}

func (s *positionStore) getConsistency() *pb.Consistency {
	if s.isReadOnly() {
		return &pb.Consistency{Linearizable: true}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.directory != "" {
		s.mergeFiles() // Another process may have written with the profile.
	}
	consistency := &pb.Consistency{}
	s.reads.AddToRequest(consistency)
	for group, index := range s.indexes {
		consistency.MinPositions = append(consistency.MinPositions, &pb.Position{Group: group, Index: index})
	}
	return consistency
}
