package simulation

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// maxReadEntryCount makes reads of the log return short results, as size limits do.
const maxReadEntryCount = 20

// groupState is the applied state of one group.
type groupState struct {
	machine, requests *kv.Memory
	applied           *pb.RaftAppliedState
}

func (s groupState) makeCopy() groupState {
	return groupState{s.machine.Clone(), s.requests.Clone(), s.applied}
}

type entryKey struct {
	group uint32
	index uint64
}

// disk is what survives a crash. Its states are never modified in place.
type disk struct {
	raftID    uint64
	bootTable *pb.CoreBootTable
	logs      []*pb.RaftLogState
	entries   map[entryKey]*raftpb.Entry
	states    []groupState
}

func newDisk(groupCount int) *disk {
	d := &disk{logs: make([]*pb.RaftLogState, groupCount), entries: map[entryKey]*raftpb.Entry{}}
	for range groupCount {
		d.states = append(d.states, groupState{machine: kv.NewMemory(), requests: kv.NewMemory()})
	}
	return d
}

func (d *disk) makeCopy() *disk {
	return &disk{d.raftID, d.bootTable, slices.Clone(d.logs), maps.Clone(d.entries), slices.Clone(d.states)}
}

func (d *disk) writeLog(write protocol.LogWrite) {
	if write.BootTable != nil {
		d.bootTable = write.BootTable
		return
	}
	if write.Compacts {
		maps.DeleteFunc(d.entries, func(key entryKey, _ *raftpb.Entry) bool {
			return key.group == write.Group && key.index <= write.State.GetCompactedIndex()
		})
	}
	for _, entry := range write.Entries {
		d.entries[entryKey{write.Group, entry.GetIndex()}] = entry
	}
	d.logs[write.Group] = write.State
}
