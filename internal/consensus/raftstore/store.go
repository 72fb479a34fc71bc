// Package raftstore keeps a core's Raft logs and applied states in Pebble, mirrored on its disks.
//
// One database holds the logs of all groups, so that one fsync serves them all. The applied states
// are in three more, for access, durability and the index shards, so that compaction of the index
// cannot stall the other two. They have no write-ahead log: after a crash they lose their latest
// entries, which the Raft log replays.
package raftstore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/pebbledb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/consensus/mirrorfs"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// MaxGroupCount follows from the two bytes of group number in a key.
const MaxGroupCount = 1<<16 - 1

const (
	// subdirectory is the store's part of each metadata directory.
	subdirectory      = "raft"
	logDirectory      = "log"
	incomingDirectory = "incoming"
	logMemtableBytes  = 8 << 20
)

// stateDatabases is indexed by min(group, 2). A memtable's size bounds the replay after a crash.
var stateDatabases = [...]struct {
	name               string
	memtableBytes      uint64
	maxCompactionCount int
	// bulkKeyBytes are the first bytes of the state machine's keys that exist for each file, in ascending order.
	bulkKeyBytes string
}{{"access", 4 << 20, 1, ""}, {"durability", 64 << 20, 2, "BCNcirt"}, {"index", 64 << 20, 4, ""}}

// A key is two bytes of group number, one of these kinds, and a suffix.
const (
	kindEntry    = 'e' // log database: index -> pb.RaftEntry
	kindLogState = 'l' // log database: pb.RaftLogState
	kindMachine  = 'm' // state database: the state machine's key space
	kindRequests = 'r' // state database: request IDs
	kindApplied  = 's' // state database: pb.RaftAppliedState
	prefixSize   = 3
)

var (
	identityKey  = []byte("\xff\xffidentity")   // format version (4 bytes), Raft ID (8 bytes)
	mismatchKey  = []byte("\xff\xffmismatches") // pb.ReplicaMismatches
	bootTableKey = []byte("\xff\xffboots")
	rollbackKey  = []byte("\xff\xffrollback") // pb.SiteRegistry
)

func makePrefix(group uint32, kind byte) []byte { return []byte{byte(group >> 8), byte(group), kind} }

// Options configures a Store.
type Options struct {
	// FS is vfs.Default outside tests.
	FS                            vfs.FS
	Directories, SpareDirectories []string
	// CheckDirectory, ListSpareDirectories and CanWriteSpare may be nil.
	CheckDirectory       func(directory string) error
	ListSpareDirectories func() []string
	CanWriteSpare        func(spare string) bool
	SiteID               uint32
	// CacheBytes is the size of the block cache, to which ResizeCache adds up to MaxCacheGrowthBytes.
	CacheBytes, MaxCacheGrowthBytes int64
	Logger                          *slog.Logger
	// Abort ends the process, because a write may or may not be durable. It must not return.
	Abort func(cause error)
	// StartsProvisional makes a new or stale store yield to one on a disk that is mounted later, until it receives a
	// snapshot or a log entry.
	StartsProvisional bool
}

// Store is safe for concurrent use, except that the writes to one group's state, and those to the
// log, must each come from one goroutine at a time.
type Store struct {
	// Mirror is the file system. Its owner calls Check periodically.
	Mirror *mirrorfs.FS
	// RaftID is 0 until SaveRaftID if the disks were empty.
	RaftID uint64

	// formatVersion is that of the identity record. identityMutex serializes its changes.
	formatVersion atomic.Uint32
	identityMutex sync.Mutex

	options       Options
	cache         *pebble.Cache
	releaseCache  func()
	log           *pebble.DB
	states        [len(stateDatabases)]*pebble.DB
	stateOptions  *pebble.Options
	incomingCount atomic.Uint64
	readCaches    sync.Map // group -> *readCache
	corruptFiles  sync.Map // path -> error of its repair
}

func addSubdirectory(directories []string) (roots []string) {
	for _, directory := range directories {
		roots = append(roots, filepath.Join(directory, subdirectory))
	}
	return roots
}

func openMirror(options Options) (*mirrorfs.FS, error) {
	return mirrorfs.Open(mirrorfs.Options{
		Base: options.FS, Roots: addSubdirectory(options.Directories), Spares: addSubdirectory(options.SpareDirectories), Logger: options.Logger,
		StartsProvisional: options.StartsProvisional,
		CheckRoot: func(root string) error {
			if options.CheckDirectory == nil {
				return nil
			}
			return options.CheckDirectory(filepath.Dir(root))
		},
		ListSpares: func() []string {
			if options.ListSpareDirectories == nil {
				return nil
			}
			return addSubdirectory(options.ListSpareDirectories())
		},
		IsSpareUsable: func(spare string) bool {
			spare = filepath.Dir(spare)
			return (options.CanWriteSpare == nil || options.CanWriteSpare(spare)) && statedir.IsUsableSpare(spare)
		},
	})
}

// MoveAside renames the store's directories by adding suffix, and returns the new names of those
// that held a copy. It fails if the store is open.
func MoveAside(options Options, suffix string) (moved []string, err error) {
	// A store that cannot be opened for any other reason is to be moved all the more.
	if mirror, err := openMirror(options); errors.Is(err, mirrorfs.ErrLocked) {
		return nil, err
	} else if err == nil {
		_ = mirror.Close()
	}
	for _, root := range addSubdirectory(slices.Concat(options.Directories, options.SpareDirectories)) {
		if _, statErr := options.FS.Stat(filepath.Join(root, logDirectory)); errors.Is(statErr, fs.ErrNotExist) {
			err = errors.Join(err, options.FS.RemoveAll(root))
		} else if renameErr := options.FS.Rename(root, root+suffix); renameErr != nil {
			err = errors.Join(err, renameErr)
		} else {
			moved = append(moved, root+suffix)
		}
	}
	if err == nil {
		err = labelEmptyMirror(options, suffix)
	}
	return moved, err
}

// Open opens the store, or creates it if the directories hold none.
func Open(options Options) (*Store, error) {
	mirror, err := openMirror(options)
	if err == nil {
		s := &Store{Mirror: mirror, options: options}
		if err = s.openDatabases(); err == nil {
			return s, nil
		}
		err = errors.Join(err, s.Close())
	}
	return nil, fmt.Errorf("open the metadata in %q: %w", options.Directories, err)
}

func (s *Store) openDatabases() (err error) {
	if err := s.removeOptionsFiles(); err != nil {
		return err
	}
	cache := s.createCache()
	defer cache.Unref()
	logOptions := s.makeDatabaseOptions(cache, logMemtableBytes, 1)
	logOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	if s.log, err = pebbledb.OpenDatabase(logDirectory, logOptions); err != nil {
		return err
	}
	if err := s.loadIdentity(); err != nil {
		return err
	}
	for i, database := range stateDatabases {
		options := s.makeDatabaseOptions(cache, database.memtableBytes, database.maxCompactionCount)
		options.DisableWAL = true
		options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
		// An ingestion that is queued behind the memtables would rely on the write-ahead log.
		options.Experimental.DisableIngestAsFlushable = func() bool { return true }
		options.Experimental.SpanPolicyFunc = newSpanPolicy(uint32(i), database.bulkKeyBytes)
		options.EnsureDefaults()
		s.stateOptions = options
		if s.states[i], err = pebbledb.OpenDatabase(database.name, options); err != nil {
			return err
		}
	}
	if err := s.checkSiteID(); err != nil {
		return err
	}
	return errors.Join(s.Mirror.RemoveAll(incomingDirectory), s.Mirror.MkdirAll(incomingDirectory, 0o700))
}

// removeOptionsFiles removes the only files that have no checksum. Pebble refuses a damaged one, and
// writes them anew.
func (s *Store) removeOptionsFiles() (err error) {
	directories := []string{logDirectory}
	for _, database := range stateDatabases {
		directories = append(directories, database.name)
	}
	for _, directory := range directories {
		names, _ := s.Mirror.List(directory) // Pebble creates it, or reports the error.
		for _, name := range names {
			if strings.HasPrefix(name, "OPTIONS-") {
				err = errors.Join(err, s.Mirror.Remove(s.Mirror.PathJoin(directory, name)))
			}
		}
	}
	return err
}

func (s *Store) makeDatabaseOptions(cache *pebble.Cache, memtableBytes uint64, maxCompactionCount int) *pebble.Options {
	logger := s.options.Logger
	options := &pebble.Options{
		FS:                          failStopFS{s.Mirror, s},
		Cache:                       cache,
		FormatMajorVersion:          pebble.FormatWALSyncChunks,
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (int, int) { return 1, maxCompactionCount },
		Logger:                      pebbleLogger{logger},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { logger.Error("metadata storage failed", "error", err) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				if err := s.Mirror.RepairFile(info.Path); err != nil {
					logger.Error("corrupt metadata file", "path", info.Path, "error", errors.Join(info.Details, err))
					s.corruptFiles.Store(info.Path, err)
				} else {
					s.corruptFiles.Delete(info.Path)
				}
			},
		},
	}
	setTableLimits(options)
	return options
}

// ListCorruptFiles returns an error for each file that a read found damaged, and that no disk could repair.
func (s *Store) ListCorruptFiles() (failures []error) {
	for path, cause := range s.corruptFiles.Range {
		failures = append(failures, fmt.Errorf("metadata file %q is corrupt on every disk: %w", path, cause.(error)))
	}
	return failures
}

// LoadBootTable returns the last boot table written, or nil.
func (s *Store) LoadBootTable() (*pb.CoreBootTable, error) {
	return getMessage[pb.CoreBootTable](s.log, bootTableKey)
}

// SaveRollback durably marks the store as an old copy that must not be used. registry is that of
// the sites that reported it.
func (s *Store) SaveRollback(registry *pb.SiteRegistry) error {
	return s.saveMessage(rollbackKey, registry)
}

func (s *Store) saveMessage(key []byte, message proto.Message) error {
	batch := s.log.NewBatch()
	defer batch.Close()
	return errors.Join(setMessage(batch, key, message), batch.Commit(pebble.Sync))
}

// SaveMismatches durably replaces the mismatches that this replica has found.
func (s *Store) SaveMismatches(mismatches []*pb.ReplicaMismatch) error {
	return s.saveMessage(mismatchKey, &pb.ReplicaMismatches{Mismatches: mismatches})
}

// LoadMismatches returns the argument of the last SaveMismatches.
func (s *Store) LoadMismatches() ([]*pb.ReplicaMismatch, error) {
	saved, err := getMessage[pb.ReplicaMismatches](s.log, mismatchKey)
	return saved.GetMismatches(), err
}

// LoadRollback returns the registry of SaveRollback, or nil.
func (s *Store) LoadRollback() (*pb.SiteRegistry, error) {
	return getMessage[pb.SiteRegistry](s.log, rollbackKey)
}

// LoadGroup returns what is stored for group.
func (s *Store) LoadGroup(group uint32) (protocol.StoredGroup, error) {
	log, logErr := getMessage[pb.RaftLogState](s.log, makePrefix(group, kindLogState))
	applied, err := getMessage[pb.RaftAppliedState](s.getState(group), makePrefix(group, kindApplied))
	return protocol.StoredGroup{Log: log, Applied: applied, RetainedLogBytes: s.GetRetainedLogBytes(group)}, errors.Join(logErr, err)
}

func (s *Store) getState(group uint32) *pebble.DB {
	return s.states[min(int(group), len(s.states)-1)]
}

// Close flushes the states, which spares the next start a replay, and releases the directories.
func (s *Store) Close() (err error) {
	isWritable := s.Mirror.CheckMembers() == nil
	for _, database := range s.states {
		if database != nil && isWritable {
			err = errors.Join(err, database.Flush())
		}
		if database != nil {
			err = errors.Join(err, database.Close())
		}
	}
	if s.log != nil {
		err = errors.Join(err, s.log.Close())
	}
	return errors.Join(err, s.Mirror.Close())
}

type pebbleLogger struct{ logger *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, values ...any) {
	l.logger.Error("metadata storage failed", "error", fmt.Sprintf(format, values...))
}

// Fatalf must not return. With failStopFS, no failed write reaches it.
func (pebbleLogger) Fatalf(format string, values ...any) {
	panic("metadata storage failed: " + fmt.Sprintf(format, values...))
}
