package raftstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

func makeEntryKey(group uint32, index uint64) []byte {
	return binary.BigEndian.AppendUint64(makePrefix(group, kindEntry), index)
}

// setMessage encodes message directly into batch.
func setMessage(batch *pebble.Batch, key []byte, message proto.Message) error {
	operation := batch.SetDeferred(len(key), proto.Size(message))
	copy(operation.Key, key)
	_, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(operation.Value[:0], message)
	return errors.Join(err, operation.Finish())
}

// WriteLog makes writes durable, atomically and with at most one fsync. Entries beyond a group's last
// index are left in place: they are overwritten before they can be read.
func (s *Store) WriteLog(writes []protocol.LogWrite) error {
	if slices.ContainsFunc(writes, func(write protocol.LogWrite) bool { return len(write.Entries) > 0 }) {
		if err := s.Mirror.Confirm(); err != nil {
			return err
		}
	}
	batch := s.log.NewBatch()
	defer batch.Close()
	var err error
	options := pebble.NoSync
	for _, write := range writes {
		if !write.SkipsSync {
			options = pebble.Sync
		}
		if write.BootTable != nil {
			err = errors.Join(err, setMessage(batch, bootTableKey, write.BootTable))
			continue
		}
		if write.Compacts {
			err = errors.Join(err, batch.DeleteRange(makeEntryKey(write.Group, 0), makeEntryKey(write.Group, write.State.GetCompactedIndex()+1), nil))
		}
		for _, entry := range write.Entries {
			err = errors.Join(err, setMessage(batch, makeEntryKey(write.Group, entry.GetIndex()), protocol.EncodeEntry(entry)))
		}
		err = errors.Join(err, setMessage(batch, makePrefix(write.Group, kindLogState), write.State))
	}
	if err == nil {
		err = batch.Commit(options)
	}
	if err != nil {
		return fmt.Errorf("write the Raft log: %w", err)
	}
	return nil
}

// ReadEntries implements protocol.LogReader.
func (s *Store) ReadEntries(group uint32, low, high, maxBytes uint64) (entries []*raftpb.Entry, err error) {
	err = RetryAfterRepair(func() error {
		entries, err = s.scanEntries(group, low, high, maxBytes)
		return err
	})
	return entries, err
}

func (s *Store) scanEntries(group uint32, low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	iterator, err := s.log.NewIter(&pebble.IterOptions{LowerBound: makeEntryKey(group, low), UpperBound: makeEntryKey(group, high)})
	if err != nil {
		return nil, err
	}
	var entries []*raftpb.Entry
	var sizeBytes uint64
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		index, value, encoded := low+uint64(len(entries)), iterator.Value(), &pb.RaftEntry{}
		if sizeBytes += uint64(len(value)); len(entries) > 0 && sizeBytes > maxBytes || binary.BigEndian.Uint64(iterator.Key()[prefixSize:]) != index {
			break
		}
		err = proto.Unmarshal(value, encoded)
		entries = append(entries, protocol.DecodeEntry(index, encoded))
	}
	if err = errors.Join(err, iterator.Close()); err == nil && len(entries) == 0 {
		err = errors.New("the entry is missing")
	}
	if err != nil {
		return nil, fmt.Errorf("read the log of group %d from index %d: %w", group, low, err)
	}
	return entries, nil
}
