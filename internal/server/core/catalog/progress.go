package catalog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	progressInterval = 100 * time.Millisecond
	// maxPendingWarningCount keeps a message with the longest paths under 4 MiB.
	maxPendingWarningCount = 128
)

type projectStream = grpc.ServerStreamingServer[pb.ProjectResponse]

// progressReporter sends the progress of a change of items. It is safe for concurrent use. That of a unary call
// is nil and reports nothing.
type progressReporter struct {
	send      func(*pb.ProjectResponse) error
	workCount atomic.Uint64

	mutex         sync.Mutex
	sentWorkCount uint64
	warnings      []*pb.FileFailure
	stallReason   string
}

func (p *progressReporter) addWork() {
	if p != nil {
		p.workCount.Add(1)
	}
}

func (p *progressReporter) addWarning(path []byte, format string, arguments ...any) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	p.warnings = append(p.warnings, &pb.FileFailure{Path: path,
		Failure: newRefusal(errcode.Other, format, arguments...)})
	isFull := len(p.warnings) >= maxPendingWarningCount
	p.mutex.Unlock()
	if isFull {
		p.sendProgress()
	}
}

// setStallReason tells the client what the change now waits for, or that it no longer does.
func (p *progressReporter) setStallReason(reason string) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	p.stallReason = reason
	p.mutex.Unlock()
	p.addWork()
	p.sendProgress()
}

// sendProgress sends a message if anything has changed.
func (p *progressReporter) sendProgress() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if workCount := p.workCount.Load(); workCount != p.sentWorkCount || len(p.warnings) > 0 {
		// A broken stream cancels the call.
		_ = p.send(&pb.ProjectResponse{WorkCount: workCount, Warnings: p.warnings, StallReason: p.stallReason})
		p.sentWorkCount, p.warnings = workCount, nil
	}
}

// streamProgress turns serve into a function for serveStream, which sends progress and then the response.
func streamProgress(
	serve func(*request, context.Context, *pb.ProjectRequest) (*pb.ProjectResponse, error),
) func(*request, context.Context, *pb.ProjectRequest, func(*pb.ProjectResponse) error) error {
	return func(r *request, ctx context.Context, message *pb.ProjectRequest,
		send func(*pb.ProjectResponse) error) error {
		if r.caller.Role != principal.RoleUser {
			return errcode.New(errcode.Denied, "only a user changes a project, and %q has role %q",
				r.caller.GetAddress(), r.caller.Role)
		}
		r.progress = &progressReporter{send: send}
		stopReports := timing.RepeatInBackground(progressInterval, r.progress.sendProgress)
		response, err := serve(r, ctx, message)
		stopReports()
		if err != nil {
			return err
		}
		response.Warnings = r.progress.warnings
		return send(response)
	}
}

func (s *server) StreamAddItems(message *pb.ProjectRequest, stream projectStream) error {
	return serveStream(s, message, stream, streamProgress((*request).addItems), pb.CatalogClient.StreamAddItems)
}

func (s *server) StreamRemoveItems(message *pb.ProjectRequest, stream projectStream) error {
	return serveStream(s, message, stream, streamProgress((*request).removeItems), pb.CatalogClient.StreamRemoveItems)
}

func (s *server) StreamUpdateItems(message *pb.ProjectRequest, stream projectStream) error {
	return serveStream(s, message, stream, streamProgress((*request).updateItems), pb.CatalogClient.StreamUpdateItems)
}
