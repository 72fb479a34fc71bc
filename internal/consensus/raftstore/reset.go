package raftstore

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// replayBatchBytes bounds the log entries that ReadMovedGroup decodes at a time.
const replayBatchBytes = 16 << 20

// labelEmptyMirror supersedes the copy on a disk that is absent or hung, from which Open would otherwise start.
// That copy gets suffix when it returns.
func labelEmptyMirror(options Options, suffix string) error {
	mirror, err := openMirror(options)
	if err != nil {
		return nil //nolint:nilerr // Every metadata disk has failed, which Open reports.
	}
	err = errors.Join(mirror.RecordReset(suffix), mirror.Close())
	for _, root := range addSubdirectory(options.Directories) {
		names, _ := options.FS.List(root) // An absent disk has no label.
		for _, name := range append(names, "") {
			if ownerErr := statedir.CopyOwner(filepath.Join(root, name), filepath.Dir(root)); !errors.Is(ownerErr, os.ErrNotExist) {
				err = errors.Join(err, ownerErr)
			}
		}
	}
	return err
}

// ListMovedCopies returns the readable results of MoveAside whose suffix begins with suffixPrefix.
func ListMovedCopies(options Options, suffixPrefix string) (roots []string) {
	for _, directory := range slices.Concat(options.Directories, options.SpareDirectories) {
		entries, _ := os.ReadDir(directory) // a failed disk has no copy
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), subdirectory+suffixPrefix) {
				roots = append(roots, filepath.Join(directory, entry.Name()))
			}
		}
	}
	return roots
}

func openReadOnly(root, name string) (*pebble.DB, error) {
	return pebble.Open(filepath.Join(root, name), &pebble.Options{
		ReadOnly: true, Logger: pebbleLogger{slog.New(slog.DiscardHandler)},
		// The read returns the error. Pebble's default listener would end the process.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
}

// HasMovedMismatch reports whether the copy at root had found a replica that differs from it.
func HasMovedMismatch(root string) (bool, error) {
	log, err := openReadOnly(root, logDirectory)
	if err != nil {
		return false, err
	}
	mismatches, err := (&Store{log: log}).LoadMismatches()
	return len(mismatches) > 0, errors.Join(err, log.Close())
}

// getLastRetainedIndex returns the index up to which a new leader with log would commit it. The stored commit index
// lags the acknowledged entries, so it applies only if one of committedTerms shows that a later leader has committed.
func getLastRetainedIndex(log *pb.RaftLogState, committedTerms []uint64) uint64 {
	var lastTerm uint64
	for _, start := range log.GetTermStarts() {
		lastTerm = start.Term
	}
	isLater := func(term uint64) bool { return term > lastTerm && protocol.IsSameLineage(term, lastTerm) }
	if slices.ContainsFunc(committedTerms, isLater) {
		return min(log.GetCommit(), log.GetLastIndex())
	}
	return log.GetLastIndex()
}

// ReadMovedGroup calls visit with the state of group after the log of the copy at root, which it does not change.
// committedTerms are those of entries that other nodes know to be committed. visit must not close the view.
func ReadMovedGroup(
	root string, group uint32, machine kv.ApplyFunc, committedTerms []uint64, visit func(*View) error,
) (err error) {
	s, databaseIndex := &Store{}, min(int(group), len(stateDatabases)-1)
	if s.log, err = openReadOnly(root, logDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.log.Close()) }()
	if s.states[databaseIndex], err = openReadOnly(root, stateDatabases[databaseIndex].name); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.getState(group).Close()) }()
	stored, err := s.LoadGroup(group)
	if err != nil {
		return err
	}
	batch := s.getState(group).NewIndexedBatch()
	defer batch.Close()
	spaces, closeIterators := newSpaces(batch, group)
	defer closeIterators()
	applier, state := protocol.NewApplier(machine, stored.Applied), stored.Applied
	lastIndex := getLastRetainedIndex(stored.Log, committedTerms)
	for state != nil && state.GetIndex() < lastIndex {
		entries, err := s.scanEntries(group, state.GetIndex()+1, lastIndex+1, replayBatchBytes)
		if err != nil {
			return err
		}
		if state, _, err = applier.Apply(spaces, entries); err != nil {
			return err
		}
	}
	return visit(&View{spaceReader: spaceReader{batch, makePrefix(group, kindMachine)}, State: state, group: group})
}
