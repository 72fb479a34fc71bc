package view

import (
	"bytes"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/audit"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// maxPredictionStaleness keeps a core that is cut off from logging reads that it cannot confirm. Each group is
// confirmed every second.
const maxPredictionStaleness = 2 * time.Second

// ErrPredicted ends a prediction at the point where the real call would take effect.
var ErrPredicted = errors.New("the prediction of the audit record has ended")

// prediction is a run of a request on the unconfirmed local replica, whose only effect is a provisional record.
type prediction struct {
	// The other fields are valid once ended is closed. They are nil if the run has logged nothing.
	ended       chan struct{}
	record      *pb.AuditRecord
	provisional *audit.Provisional
}

// PredictRecord logs the read that serve would permit on the local replica, while r confirms that replica with a
// majority. RecordRead then finds its record stored and witnessed, which saves a round trip. The prediction permits
// nothing. The caller must call end, which retracts a record that r has not made too.
func (r *Request) PredictRecord(serve func(*Request)) (end func()) {
	if r.Replica.GetVersion(raftgroup.Access) < version.V4 || r.Replica.GetStaleness(raftgroup.Access) > maxPredictionStaleness {
		return func() {}
	}
	r.prediction = &prediction{ended: make(chan struct{})}
	predicting := &Request{Core: r.Core, Caller: r.Caller, MustNotWait: true, isPredicting: true, prediction: r.prediction}
	go func() {
		defer close(predicting.prediction.ended)
		serve(predicting)
	}()
	return func() { r.takePrediction(nil) }
}

// takePrediction returns the provisional record if it equals actual, and otherwise retracts it.
func (r *Request) takePrediction(actual *pb.AuditRecord) *audit.Provisional {
	predicted := r.prediction
	if r.prediction = nil; predicted == nil {
		return nil
	}
	<-predicted.ended
	if predicted.provisional != nil && !proto.Equal(predicted.record, actual) {
		predicted.provisional.Retract()
		return nil
	}
	return predicted.provisional
}

// RecordRead completes record and returns once it is durable.
func (r *Request) RecordRead(resolved *Resolution, record *pb.AuditRecord) error {
	record.User, record.Name, record.IsProject, record.Site = resolved.User, resolved.Name, resolved.Project != nil, r.Runtime.Principal.Site
	record.Tag, record.NameId = resolved.Tag.GetName(), resolved.GetID()
	record.ProjectVersion = resolved.Project.GetVersion()
	if record.IsProject {
		record.CollectionOwners = GetCollectionOwners(resolved, record.Paths)
	}
	if r.isPredicting {
		r.prediction.record, r.prediction.provisional = record, r.AuditLog.AppendProvisional(proto.CloneOf(record))
		return ErrPredicted
	}
	if provisional := r.takePrediction(record); provisional != nil {
		return provisional.Confirm()
	}
	return r.AuditLog.Append(record)
}

// GetCollectionOwners returns, by name, the owners of the collections of a project's paths.
func GetCollectionOwners(resolved *Resolution, paths [][]byte) map[string]string {
	owners := map[string]string{}
	for _, path := range paths {
		name, _, _ := bytes.Cut(path, []byte("/"))
		owners[string(name)] = ""
	}
	for _, collection := range resolved.Collections {
		if _, isRead := owners[collection.Name]; isRead {
			owners[collection.Name] = collection.Owner
		}
	}
	return owners
}

// The actions of the audit records of authorized reads.
const (
	ActionReadOrigin    = "read-origin"
	ActionReadFragments = "read-fragments"
	ActionReadKeys      = "read-keys"
)
