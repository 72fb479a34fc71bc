package protocol

import (
	"cmp"
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

var (
	errStaleCommand = errcode.New(errcode.Unavailable, "a concurrent command changed the same object")
	errSuperseded   = errcode.New(errcode.Conflict,
		"the command took effect in whole or in part, and then an opposite command did; check the state")
	errFenced = errcode.New(errcode.Other, "a command on the same object came after proposer_index")
)

func makeMarkKey(key uint64) []byte { return binary.BigEndian.AppendUint64([]byte{markPrefix}, key) }

// getStoredIndex returns 0 if key is absent.
func getStoredIndex(requests kv.Reader, key []byte) (uint64, error) {
	value, found, err := requests.Get(key)
	if !found {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), err
}

func getLatestMark(requests kv.Reader, keys []uint64) (latestIndex uint64, _ error) {
	for _, key := range keys {
		index, err := getStoredIndex(requests, makeMarkKey(key))
		if err != nil {
			return 0, err
		}
		latestIndex = max(latestIndex, index)
	}
	return latestIndex, nil
}

// runInOrder runs command unless its pb.CommandOrder rejects it.
func (a *Applier) runInOrder(spaces Spaces, command *pb.RaftCommand) (*pb.RaftResult, error) {
	order := command.GetOrder()
	if order == nil {
		return a.runMachine(spaces.Machine, command)
	}
	callKey := append([]byte{callPrefix}, order.CallId...)
	firstIndex, callErr := getStoredIndex(spaces.Requests, callKey)
	opposedIndex, opposedErr := getLatestMark(spaces.Requests, order.OpposedKeys)
	fenceIndex, fenceErr := getLatestMark(spaces.Requests, order.FenceKeys)
	checkedIndex, err := getLatestMark(spaces.Requests, order.CheckedKeys)
	if err := cmp.Or(callErr, opposedErr, fenceErr, err); err != nil {
		return nil, err
	}
	result := &pb.RaftResult{Index: a.state.GetIndex()}
	switch {
	case firstIndex != 0 && opposedIndex > firstIndex:
		result.IsOutOfOrder, result.Failure = true, errcode.ToFailure(errSuperseded)
	case max(opposedIndex, checkedIndex) > max(order.ReadIndex, firstIndex):
		result.IsOutOfOrder, result.Failure = true, errcode.ToFailure(errStaleCommand)
	case fenceIndex > order.ProposerIndex:
		result.IsOutOfOrder, result.Failure = true, errcode.ToFailure(errFenced)
	case len(command.GetBody()) > 0:
		result, err = a.runMachine(spaces.Machine, command)
	}
	index := binary.BigEndian.AppendUint64(nil, a.state.GetIndex())
	if err == nil && errcode.Code(result.Failure.GetCode()) == errcode.NotFound {
		return result, setMarks(spaces.Requests, order.AbsenceKeys, index)
	}
	if err != nil || result.Failure != nil || firstIndex != 0 {
		return result, err
	}
	return result, cmp.Or(setMarks(spaces.Requests, order.MarkedKeys, index),
		spaces.Requests.Set(callKey, index), a.scheduleExpiry(spaces.Requests, callKey))
}

func setMarks(requests kv.Writer, keys []uint64, encodedIndex []byte) error {
	for _, key := range keys {
		if err := requests.Set(makeMarkKey(key), encodedIndex); err != nil {
			return err
		}
	}
	return nil
}
