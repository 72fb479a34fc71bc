package raftstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

const (
	snapshotChunkBytes = 512 << 10
	// snapshotTableBytes is the uncompressed size at which a received snapshot starts a new table.
	snapshotTableBytes = 8 << 20
	// snapshotWriterCount tables are written at a time. One takes about 350 Mbit/s of a snapshot.
	snapshotWriterCount = 6
	groupNumberSize     = 2
)

// ScanChunks calls visit with the whole view, in the form that IncomingSnapshot.AddChunk takes.
// visit may keep its chunk.
func (v *View) ScanChunks(visit func(chunk []byte) error) error {
	iterator, err := v.source.NewIter(&pebble.IterOptions{LowerBound: makePrefix(v.group, kindMachine), UpperBound: makePrefix(v.group, kindApplied)})
	if err != nil {
		return err
	}
	var chunk []byte
	for valid := iterator.First(); valid && err == nil; {
		var value []byte
		value, err = iterator.ValueAndErr()
		if err != nil {
			break
		}
		chunk = appendPair(chunk, iterator.Key()[groupNumberSize:], value)
		if valid = iterator.Next(); !valid || len(chunk) >= snapshotChunkBytes {
			err = visit(chunk)
			if valid {
				chunk = make([]byte, 0, snapshotChunkBytes+snapshotChunkBytes/16)
			}
		}
	}
	return errors.Join(err, iterator.Close())
}

// IncomingSnapshot writes a received state to tables, several at a time, which replace the group's
// state in one step. Each table deletes its own key range. An excision would be cheaper, but Pebble
// lets it remove keys from under open views.
type IncomingSnapshot struct {
	// State is the position of the snapshot.
	State *pb.RaftAppliedState

	store   *Store
	group   uint32
	paths   []string
	writers errgroup.Group
	// chunks, of tableBytes in total, are the contents of the table that starts at tableStart.
	chunks     [][]byte
	tableStart []byte
	tableBytes int
	lastKey    []byte // without the group number
}

// BeginSnapshot starts to receive the state of group at state. The caller must call Discard.
func (s *Store) BeginSnapshot(group uint32, state *pb.RaftAppliedState) *IncomingSnapshot {
	in := &IncomingSnapshot{State: state, store: s, group: group, tableStart: makePrefix(group, 0)}
	in.writers.SetLimit(snapshotWriterCount)
	return in
}

func appendPair(chunk, key, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(chunk, key), value)
}

// cutPair splits the first pair off chunk. key is empty if that is malformed.
func cutPair(chunk []byte) (key, value, rest []byte) {
	key, keySize := protowire.ConsumeBytes(chunk)
	value, valueSize := protowire.ConsumeBytes(chunk[max(keySize, 0):])
	if keySize < 0 || valueSize < 0 {
		return nil, nil, nil
	}
	return key, value, chunk[keySize+valueSize:]
}

// AddChunk adds the next chunk, which the caller must not modify afterwards. Finish reports errors
// of the disks.
func (in *IncomingSnapshot) AddChunk(chunk []byte) error {
	for rest := chunk; len(rest) > 0; {
		var key []byte
		if key, _, rest = cutPair(rest); len(key) == 0 || key[0] != kindMachine && key[0] != kindRequests {
			return errcode.New(errcode.Invalid, "malformed pair after key %q in a snapshot of group %d", in.lastKey, in.group)
		}
		if bytes.Compare(key, in.lastKey) <= 0 {
			return errcode.New(errcode.Invalid, "key %q follows %q in a snapshot of group %d", key, in.lastKey, in.group)
		}
		in.lastKey = key
		if in.tableBytes >= snapshotTableBytes {
			in.startTable(slices.Concat(in.tableStart[:groupNumberSize], key))
		}
	}
	in.chunks, in.tableBytes = append(in.chunks, chunk), in.tableBytes+len(chunk)
	return nil
}

// startTable writes the waiting chunks in the background, as the table that ends before end.
func (in *IncomingSnapshot) startTable(end []byte) {
	s, chunks, start := in.store, in.chunks, in.tableStart
	path := s.Mirror.PathJoin(incomingDirectory, fmt.Sprintf("%d.sst", s.incomingCount.Add(1)))
	in.paths, in.chunks, in.tableStart, in.tableBytes = append(in.paths, path), nil, end, 0
	in.writers.Go(func() error { return in.writeTable(path, chunks, start, end) })
}

func (in *IncomingSnapshot) writeTable(path string, chunks [][]byte, start, end []byte) error {
	s := in.store
	file, err := s.Mirror.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: s.stateOptions.BytesPerSync})
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.stateOptions.MakeWriterOptions(0, s.getState(in.group).TableFormat()))
	prefixedKey := slices.Clone(start)
	for _, chunk := range chunks {
		for len(chunk) > 0 && err == nil {
			var key, value []byte
			key, value, chunk = cutPair(chunk)
			prefixedKey = append(prefixedKey[:groupNumberSize], key...)
			err = table.Set(prefixedKey, value)
		}
	}
	return errors.Join(err, table.DeleteRange(start, end), table.Close())
}

// Finish syncs the tables after the last chunk.
func (in *IncomingSnapshot) Finish() error {
	state, err := proto.Marshal(in.State)
	if err != nil {
		return err
	}
	in.chunks = append(in.chunks, appendPair(nil, []byte{kindApplied}, state))
	in.startTable(makePrefix(in.group, 0xff))
	return in.writers.Wait()
}

// Install durably replaces the group's state. It follows Finish.
func (in *IncomingSnapshot) Install() error {
	if err := in.store.Mirror.Confirm(); err != nil {
		return err
	}
	if err := in.store.RaiseFormatVersion(protocol.GetVersion(in.State)); err != nil {
		return err
	}
	ingestTables := func() error { return in.store.getState(in.group).Ingest(context.Background(), in.paths) }
	if err := in.store.getReadCache(in.group).runWrite(nil, ingestTables); err != nil {
		return fmt.Errorf("install a snapshot of group %d at index %d: %w", in.group, in.State.GetIndex(), err)
	}
	in.paths = nil // Pebble has moved them
	return nil
}

// Discard removes the files of a snapshot that was not installed. The next Open removes any that remain.
func (in *IncomingSnapshot) Discard() {
	_ = in.writers.Wait()
	for _, path := range in.paths {
		_ = in.store.Mirror.Remove(path)
	}
	in.paths = nil
}
