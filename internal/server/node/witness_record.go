package node

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	// witnessFile holds the pb.CommittedEntries that the node repeats to the cores after its own restart.
	witnessFile = "witnessed-entries"
	// witnessSaveInterval bounds the entries that a crash makes the node forget, and the rate of its syncs.
	witnessSaveInterval = time.Second
)

// loadWitnessedEntries returns no entry if the record is absent or unreadable, like a node that has seen none.
func (r *Runtime) loadWitnessedEntries() *pb.CommittedEntries {
	entries := &pb.CommittedEntries{}
	if encoded, err := r.State.Read(witnessFile); err != nil || proto.Unmarshal(encoded, entries) != nil {
		return &pb.CommittedEntries{}
	}
	return entries
}

// saveWitnessedEntries records each change of getEntries until ctx ends, and then the last one.
func (r *Runtime) saveWitnessedEntries(ctx context.Context, getEntries func() *pb.CommittedEntries) {
	saved := getEntries()
	for isRunning := true; isRunning; {
		isRunning = timing.Sleep(ctx, witnessSaveInterval) == nil
		if entries := getEntries(); !proto.Equal(entries, saved) {
			// The next interval repeats a failed write, and the repair of State reports the disks.
			if encoded, err := proto.Marshal(entries); err == nil && r.State.Write(witnessFile, encoded) == nil {
				saved = entries
			}
		}
	}
}
