package collections

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	registrationsFileName = "registrations"
	// recordRetryInterval separates the attempts to write registrations that the disks have refused.
	recordRetryInterval = 2 * time.Second
)

// pendingRegistrations holds the record while it is newer than its file.
type pendingRegistrations struct {
	// mutex is held during each read and update of the record.
	mutex  sync.Mutex
	record *pb.AgentRegistrations
	// isRetrying is set while retryRegistrations runs.
	isRetrying bool
}

// mergeInto requires mutex. The pending record lacks the other names if the file was unreadable too.
func (p *pendingRegistrations) mergeInto(record *pb.AgentRegistrations) {
	if p.record != nil {
		proto.Merge(record, p.record) // It replaces the values of a map.
	}
}

// readRegistrations returns a copy of the record.
func (r *Registry) readRegistrations() (*pb.AgentRegistrations, error) {
	r.pendingRegistrations.mutex.Lock()
	defer r.pendingRegistrations.mutex.Unlock()
	record := &pb.AgentRegistrations{}
	err := r.ReadRecord(registrationsFileName, record)
	r.pendingRegistrations.mergeInto(record)
	return record, err
}

// recordRegistrations records the options that collections have in the history of logIndex. An agent whose disks
// take no write still publishes, since the replicas have the options too, and repeats the write until it succeeds.
func (r *Registry) recordRegistrations(logIndex uint64, collections ...*pb.Collection) {
	pending := &r.pendingRegistrations
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	if err := r.writeRegistrationsLocked(logIndex, collections); err != nil {
		r.Runtime.Logger.Error("cannot record the options of the collections for restores; retrying", "error", err)
		if !pending.isRetrying {
			pending.isRetrying = r.StartBackground(r.retryRegistrations)
		}
	}
}

// writeRegistrationsLocked also writes the pending record, and replaces that if the write fails.
func (r *Registry) writeRegistrationsLocked(logIndex uint64, collections []*pb.Collection) error {
	pending, record, isChanged := &r.pendingRegistrations, &pb.AgentRegistrations{}, false
	err := r.UpdateRecord(registrationsFileName, record, func() {
		isChanged = true
		pending.mergeInto(record)
		if record.Registrations == nil {
			record.Registrations = map[string]*pb.AgentRegistrations_Registration{}
		}
		for _, collection := range collections {
			known := record.Registrations[collection.Name]
			if !proto.Equal(known.GetCollection(), collection) || !raftgroup.IsSameHistory(known.LogIndex, logIndex) {
				record.Registrations[collection.Name] = &pb.AgentRegistrations_Registration{
					Collection: proto.CloneOf(collection), LogIndex: logIndex,
				}
			}
		}
	})
	if err == nil {
		pending.record = nil
	} else if isChanged {
		pending.record = record
	}
	return err
}

func (r *Registry) retryRegistrations(ctx context.Context) {
	pending := &r.pendingRegistrations
	for isRetrying := true; isRetrying && timing.Sleep(ctx, recordRetryInterval) == nil; {
		pending.mutex.Lock()
		isRetrying = pending.record != nil && r.writeRegistrationsLocked(0, nil) != nil
		pending.isRetrying = isRetrying
		pending.mutex.Unlock()
	}
}
