package raftstore

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// errUnfinished describes a store without a Raft ID. Its groups have the indexes of a history that never began.
var errUnfinished = errors.New("it is empty, or the output of an interrupted 'init' or 'core restore'")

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

// unlockedFS creates no lock file, which root would otherwise own in a copy that stays in use.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// ListStoredIndexes returns the applied index of group in each readable copy of a stopped store, which it does not change.
func ListStoredIndexes(options Options, group uint32) (indexes []uint64) {
	for _, root := range addSubdirectory(slices.Concat(options.Directories, options.SpareDirectories)) {
		if database, err := openReadOnly(root, stateDatabases[min(int(group), len(stateDatabases)-1)].name); err == nil {
			state, _ := getMessage[pb.RaftAppliedState](database, makePrefix(group, kindApplied))
			indexes = append(indexes, state.GetIndex())
			_ = database.Close() // Nothing was written.
		}
	}
	return indexes
}

func openReadOnly(root, name string) (*pebble.DB, error) {
	return pebble.Open(filepath.Join(root, name), &pebble.Options{
		ReadOnly: true, FS: unlockedFS{vfs.Default}, Logger: pebbleLogger{slog.New(slog.DiscardHandler)},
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
// lags the acknowledged entries, so it applies only if the log is superseded.
func getLastRetainedIndex(log *pb.RaftLogState, committedTerms []uint64) uint64 {
	if protocol.IsSuperseded(GetLogEnd(log).Term, committedTerms) {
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
	if err := s.loadIdentity(); err != nil {
		return err
	} else if s.RaftID == 0 {
		return errUnfinished
	}
	stored, err := s.LoadGroup(group)
	if err != nil {
		return err
	}
	return s.ReadAfterLog(group, machine, getLastRetainedIndex(stored.Log, committedTerms), visit)
}
