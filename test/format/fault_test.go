package format

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// maxFaultSampleCount is the number of accepted, and of rejected, commands of each kind and version
// whose operations fail in turn. The work is quadratic in the operations of a command.
const maxFaultSampleCount = 3

// faultInjector fails one operation of a transaction.
type faultInjector struct {
	operationCount, failingOperation int
	cause                            error
}

func (f *faultInjector) countOperation() error {
	f.operationCount++
	if f.operationCount == f.failingOperation {
		return f.cause
	}
	return nil
}

// runOperation calls operation unless it is the failing one.
func (f *faultInjector) runOperation(operation func() error) error {
	if err := f.countOperation(); err != nil {
		return err
	}
	return operation()
}

type faultyWriter struct {
	*faultInjector
	memory *kv.Memory
}

func (w faultyWriter) Get(key []byte) ([]byte, bool, error) {
	if err := w.countOperation(); err != nil {
		return nil, false, err
	}
	return w.memory.Get(key)
}

func (w faultyWriter) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	if err := w.countOperation(); err != nil {
		return nil, err
	}
	iterator, err := w.memory.NewIterator(lower, upper)
	return &faultyIterator{Iterator: iterator, injector: w.faultInjector}, err
}

func (w faultyWriter) Set(key, value []byte) error {
	return w.runOperation(func() error { return w.memory.Set(key, value) })
}

func (w faultyWriter) Delete(key []byte) error {
	return w.runOperation(func() error { return w.memory.Delete(key) })
}

func (w faultyWriter) DeleteRange(lower, upper []byte) error {
	return w.runOperation(func() error { return w.memory.DeleteRange(lower, upper) })
}

type faultyIterator struct {
	kv.Iterator
	injector *faultInjector
	err      error
}

func (it *faultyIterator) canContinue() bool {
	if it.err == nil {
		it.err = it.injector.countOperation()
	}
	return it.err == nil
}

func (it *faultyIterator) First() bool            { return it.canContinue() && it.Iterator.First() }
func (it *faultyIterator) Last() bool             { return it.canContinue() && it.Iterator.Last() }
func (it *faultyIterator) Next() bool             { return it.canContinue() && it.Iterator.Next() }
func (it *faultyIterator) SeekGE(key []byte) bool { return it.canContinue() && it.Iterator.SeekGE(key) }
func (it *faultyIterator) SeekLT(key []byte) bool { return it.canContinue() && it.Iterator.SeekLT(key) }
func (it *faultyIterator) GetError() error        { return it.err }

func (it *faultyIterator) SeekExact(key []byte) bool {
	return it.canContinue() && it.Iterator.SeekExact(key)
}

func (it *faultyIterator) Close() error {
	it.canContinue()
	return it.err
}

// applyWithFault applies an encoded pb.RaftEntry to a copy of r.
func (r *replica) applyWithFault(t *testing.T, encoded []byte, injector *faultInjector) error {
	entry, branch := &pb.RaftEntry{}, r.cloneReplica()
	require.NoError(t, proto.Unmarshal(encoded, entry))
	spaces := protocol.Spaces{
		Machine: faultyWriter{injector, branch.machine}, Requests: faultyWriter{injector, branch.requests},
	}
	_, _, err := branch.applier.Apply(spaces, []*raftpb.Entry{protocol.DecodeEntry(r.state.GetIndex()+1, entry)})
	return err
}

// failEachOperation returns the number of faults that it has injected.
func failEachOperation(t *testing.T, r *replica, entry []byte, kind string) (faultCount int) {
	counter := &faultInjector{}
	require.NoError(t, r.applyWithFault(t, entry, counter))
	for operation := 1; operation <= counter.operationCount; operation++ {
		for _, cause := range []error{syscall.EIO, syscall.EBADMSG, syscall.ENOSPC} {
			err := r.applyWithFault(t, entry, &faultInjector{failingOperation: operation, cause: cause})
			if _, isRejection := errors.AsType[*errcode.Error](err); isRejection || !errors.Is(err, cause) {
				t.Errorf("%s: operation %d of %d failed with %q, and Apply returned %v",
					kind, operation, counter.operationCount, cause, err)
				return faultCount
			}
			faultCount++
		}
	}
	return faultCount
}

func TestApplyReportsAFailureOfAnyOperation(t *testing.T) {
	t.Parallel()
	sampleCounts, acceptedKinds, faultCount := map[string]int{}, map[string]bool{}, 0
	applyEntry := func(logVersion uint32, r *replica, entry []byte) {
		before := r.cloneReplica()
		applied, err := r.applyEntry(entry)
		require.NoError(t, err)
		isAccepted := applied.result != nil && applied.result.GetFailure() == nil
		class := fmt.Sprint(logVersion, applied.kind, isAccepted, len(applied.changes) > 0)
		sampleCounts[class]++
		if sampleCounts[class] <= maxFaultSampleCount {
			count := failEachOperation(t, before, entry, applied.kind)
			acceptedKinds[applied.kind] = acceptedKinds[applied.kind] || isAccepted
			faultCount += count
		}
	}
	for logVersion := version.V1; logVersion <= version.Supported; logVersion++ {
		for _, log := range readLogs(t, logVersion) {
			r := newReplica(t, log)
			for _, entry := range log.Entries {
				for _, probe := range entry.Probes {
					branch := r.cloneReplica()
					for _, command := range probe {
						applyEntry(logVersion, branch, branch.encodeNextEntry(command))
					}
				}
				applyEntry(logVersion, r, entry.Entry)
			}
		}
	}
	t.Logf("injected %d faults into %d kinds of command", faultCount, len(acceptedKinds))
	for _, group := range []raftgroup.ID{raftgroup.Access, raftgroup.Durability, raftgroup.Durability + 1} {
		for _, kind := range listKinds(newCommand(group).Descriptor()) {
			assert.True(t, acceptedKinds[kind], "no accepted %s was tested", kind)
		}
	}
}
