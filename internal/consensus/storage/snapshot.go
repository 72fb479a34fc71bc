package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/pb"
)

const (
	snapshotChunkBytes = 512 << 10
	// snapshotTableBytes is the uncompressed size at which a received snapshot starts a new table.
	snapshotTableBytes = 128 << 20
	groupNumberSize    = 2
)

// ScanChunks calls visit with the whole view, in the form that IncomingSnapshot.AddChunk takes.
// visit may keep its chunk.
func (v *View) ScanChunks(visit func(chunk []byte) error) error {
	iterator, err := v.snapshot.NewIter(&pebble.IterOptions{LowerBound: makePrefix(v.group, kindMachine), UpperBound: makePrefix(v.group, kindApplied)})
	if err != nil {
		return err
	}
	var chunk []byte
	for valid := iterator.First(); valid && err == nil; {
		chunk = protowire.AppendBytes(protowire.AppendBytes(chunk, iterator.Key()[groupNumberSize:]), iterator.Value())
		if valid = iterator.Next(); !valid || len(chunk) >= snapshotChunkBytes {
			if err = visit(chunk); valid {
				chunk = make([]byte, 0, snapshotChunkBytes+snapshotChunkBytes/16)
			}
		}
	}
	return errors.Join(err, iterator.Close())
}

// IncomingSnapshot writes a received state to tables, which replace the group's state in one step.
// Each table deletes its own key range. An excision would be cheaper, but Pebble lets it remove
// keys from under open views.
type IncomingSnapshot struct {
	// State is the position of the snapshot.
	State *pb.RaftAppliedState

	store      *Store
	group      uint32
	paths      []string
	table      *sstable.Writer // nil between tables
	tableStart []byte
	tableBytes int
	key        []byte // the last key added
}

// BeginSnapshot starts to receive the state of group at state. The caller must call Discard.
func (s *Store) BeginSnapshot(group uint32, state *pb.RaftAppliedState) *IncomingSnapshot {
	return &IncomingSnapshot{State: state, store: s, group: group, tableStart: makePrefix(group, 0), key: makePrefix(group, 0)}
}

// AddChunk adds the next chunk.
func (in *IncomingSnapshot) AddChunk(chunk []byte) error {
	for len(chunk) > 0 {
		key, keySize := protowire.ConsumeBytes(chunk)
		value, valueSize := protowire.ConsumeBytes(chunk[max(keySize, 0):])
		if keySize < 0 || valueSize < 0 || len(key) == 0 || key[0] != kindMachine && key[0] != kindRequests {
			return errcode.New(errcode.Invalid, "malformed pair after key %q in a snapshot of group %d", in.key, in.group)
		}
		if err := in.addPair(key, value); err != nil {
			return err
		}
		chunk = chunk[keySize+valueSize:]
	}
	return nil
}

func (in *IncomingSnapshot) addPair(key, value []byte) error {
	if bytes.Compare(key, in.key[groupNumberSize:]) <= 0 {
		return errcode.New(errcode.Invalid, "key %q follows %q in a snapshot of group %d", key, in.key[groupNumberSize:], in.group)
	}
	in.key = append(in.key[:groupNumberSize], key...)
	if in.tableBytes >= snapshotTableBytes {
		if err := in.finishTable(bytes.Clone(in.key)); err != nil {
			return err
		}
	}
	if in.table == nil {
		s := in.store
		path := s.Mirror.PathJoin(incomingDirectory, fmt.Sprintf("%d.sst", s.incomingCount.Add(1)))
		file, err := s.Mirror.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: s.stateOptions.BytesPerSync})
		in.paths = append(in.paths, path)
		in.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.stateOptions.MakeWriterOptions(0, s.getState(in.group).TableFormat()))
	}
	in.tableBytes += len(key) + len(value)
	return in.table.Set(in.key, value)
}

func (in *IncomingSnapshot) finishTable(end []byte) error {
	err := errors.Join(in.table.DeleteRange(in.tableStart, end), in.table.Close())
	in.table, in.tableStart, in.tableBytes = nil, end, 0
	return err
}

// Finish syncs the tables after the last chunk.
func (in *IncomingSnapshot) Finish() error {
	state, err := proto.Marshal(in.State)
	if err == nil {
		err = in.addPair([]byte{kindApplied}, state)
	}
	if err != nil {
		return err
	}
	return in.finishTable(makePrefix(in.group, 0xff))
}

// Install durably replaces the group's state. It follows Finish.
func (in *IncomingSnapshot) Install() error {
	ingestTables := func() error { return in.store.getState(in.group).Ingest(context.Background(), in.paths) }
	if err := in.store.getReadCache(in.group).runWrite(nil, ingestTables); err != nil {
		return fmt.Errorf("install a snapshot of group %d at index %d: %w", in.group, in.State.GetIndex(), err)
	}
	in.paths = nil // Pebble has moved them
	return nil
}

// Discard removes the files of a snapshot that was not installed. The next Open removes any that remain.
func (in *IncomingSnapshot) Discard() {
	if in.table != nil {
		_ = in.table.Close()
	}
	for _, path := range in.paths {
		_ = in.store.Mirror.Remove(path)
	}
	in.table, in.paths = nil, nil
}
