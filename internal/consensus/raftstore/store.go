// Package raftstore keeps a core's Raft logs and applied states in Pebble, mirrored on its disks.
//
// One database holds the logs of all groups, so that one fsync serves them all. The applied states
// are in three more, for access, durability and the index shards, so that compaction of the index
// cannot stall the other two. They have no write-ahead log: after a crash they lose their latest
// entries, which the Raft log replays.
package raftstore

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/consensus/mirrorfs"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// FormatVersion is the version of the keys, values and snapshots of this package.
const FormatVersion = 1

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
}{{"access", 4 << 20, 1}, {"durability", 32 << 20, 2}, {"index", 64 << 20, 4}}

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
	identityKey  = []byte("\xff\xffidentity") // format version (4 bytes), Raft ID (8 bytes)
	bootTableKey = []byte("\xff\xffboots")
	rollbackKey  = []byte("\xff\xffrollback") // pb.Directory
)

func makePrefix(group uint32, kind byte) []byte { return []byte{byte(group >> 8), byte(group), kind} }

// Options configures a Store.
type Options struct {
	// FS is vfs.Default outside tests.
	FS                            vfs.FS
	Directories, SpareDirectories []string
	SiteID                        uint32
	CacheBytes                    int64
	Logger                        *slog.Logger
	// Abort ends the process, because a write may or may not be durable. It must not return.
	Abort func(cause error)
}

// Store is safe for concurrent use, except that the writes to one group's state, and those to the
// log, must each come from one goroutine at a time.
type Store struct {
	// Mirror is the file system. Its owner calls Check periodically.
	Mirror *mirrorfs.FS
	// RaftID is 0 until SaveRaftID if the disks were empty.
	RaftID uint64

	options       Options
	log           *pebble.DB
	states        [len(stateDatabases)]*pebble.DB
	stateOptions  *pebble.Options
	incomingCount atomic.Uint64
	readCaches    sync.Map // group -> *readCache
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
		IsSpareUsable: func(spare string) bool { return statedir.IsUsableSpare(filepath.Dir(spare)) },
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
		if _, statErr := options.FS.Stat(filepath.Join(root, logDirectory)); statErr != nil {
			err = errors.Join(err, options.FS.RemoveAll(root))
		} else if renameErr := options.FS.Rename(root, root+suffix); renameErr != nil {
			err = errors.Join(err, renameErr)
		} else {
			moved = append(moved, root+suffix)
		}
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
	cache := pebble.NewCache(s.options.CacheBytes)
	defer cache.Unref()
	logOptions := s.makeDatabaseOptions(cache, logMemtableBytes, 1)
	logOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	if s.log, err = openDatabase(logDirectory, logOptions); err != nil {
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
		options.EnsureDefaults()
		s.stateOptions = options
		if s.states[i], err = openDatabase(database.name, options); err != nil {
			return err
		}
	}
	return errors.Join(s.Mirror.RemoveAll(incomingDirectory), s.Mirror.MkdirAll(incomingDirectory, 0o700))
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
				// The retry and later reads use another disk.
				logger.Error("corrupt metadata file", "path", info.Path, "error", errors.Join(info.Details, s.Mirror.DropReadMember(info.Details)))
			},
		},
	}
	options.TargetFileSizes[0] = 8 << 20
	return options
}

func (s *Store) loadIdentity() error {
	value, found, err := getValue(s.log, identityKey)
	if !found {
		return err
	}
	if len(value) < 4 || binary.BigEndian.Uint32(value) > FormatVersion || len(value) != 12 {
		return errcode.New(errcode.Invalid, "the identity record %x has a newer format than version %d", value, FormatVersion)
	}
	s.RaftID = binary.BigEndian.Uint64(value[4:])
	if siteID := protocol.GetSiteID(s.RaftID); siteID != s.options.SiteID {
		return errcode.New(errcode.Invalid, "it belongs to site ID %d, not %d", siteID, s.options.SiteID)
	}
	return nil
}

// DrawRaftID returns a Raft ID that this site has not used before.
func (s *Store) DrawRaftID() uint64 {
	var incarnation [4]byte
	rand.Read(incarnation[:])
	return protocol.MakeRaftID(s.options.SiteID, binary.BigEndian.Uint32(incarnation[:]))
}

// SaveRaftID durably records the identity of a new store.
func (s *Store) SaveRaftID(raftID uint64) error {
	s.RaftID = raftID
	return s.log.Set(identityKey, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, FormatVersion), raftID), pebble.Sync)
}

// LoadBootTable returns the last boot table written, or nil.
func (s *Store) LoadBootTable() (*pb.CoreBootTable, error) {
	return getMessage[pb.CoreBootTable](s.log, bootTableKey)
}

// SaveRollback durably marks the store as an old copy that must not be used. directory is that of
// the sites that reported it.
func (s *Store) SaveRollback(directory *pb.Directory) error {
	batch := s.log.NewBatch()
	defer batch.Close()
	return errors.Join(setMessage(batch, rollbackKey, directory), batch.Commit(pebble.Sync))
}

// LoadRollback returns the directory of SaveRollback, or nil.
func (s *Store) LoadRollback() (*pb.Directory, error) {
	return getMessage[pb.Directory](s.log, rollbackKey)
}

// LoadGroup returns what is stored for group.
func (s *Store) LoadGroup(group uint32) (protocol.StoredGroup, error) {
	log, logErr := getMessage[pb.RaftLogState](s.log, makePrefix(group, kindLogState))
	applied, err := getMessage[pb.RaftAppliedState](s.getState(group), makePrefix(group, kindApplied))
	return protocol.StoredGroup{Log: log, Applied: applied}, errors.Join(logErr, err)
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
