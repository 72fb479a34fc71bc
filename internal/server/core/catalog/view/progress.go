package view

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func NewRefusal(code errcode.Code, format string, arguments ...any) *pb.Failure {
	return errcode.ToFailure(errcode.New(code, format, arguments...))
}

const (
	ProgressInterval = 100 * time.Millisecond
	// maxPendingWarningCount keeps a message with the longest paths under 4 MiB.
	maxPendingWarningCount = 128
)

// ProgressReporter sends the progress of a change of items. It is safe for concurrent use. That of a unary call
// is nil and reports nothing.
type ProgressReporter struct {
	Send      func(*pb.ProjectResponse) error
	WorkCount atomic.Uint64

	mutex         sync.Mutex
	sentWorkCount uint64
	Warnings      []*pb.FileFailure
	stallReason   string
}

func (p *ProgressReporter) AddWork() {
	if p != nil {
		p.WorkCount.Add(1)
	}
}

func (p *ProgressReporter) AddWarning(path []byte, format string, arguments ...any) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	p.Warnings = append(p.Warnings, &pb.FileFailure{Path: path,
		Failure: NewRefusal(errcode.Other, format, arguments...)})
	isFull := len(p.Warnings) >= maxPendingWarningCount
	p.mutex.Unlock()
	if isFull {
		p.SendProgress()
	}
}

// SetStallReason tells the client what the change now waits for, or that it no longer does.
func (p *ProgressReporter) SetStallReason(reason string) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	p.stallReason = reason
	p.mutex.Unlock()
	p.AddWork()
	p.SendProgress()
}

// SendProgress sends a message if anything has changed.
func (p *ProgressReporter) SendProgress() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if workCount := p.WorkCount.Load(); workCount != p.sentWorkCount || len(p.Warnings) > 0 {
		// A broken stream cancels the call.
		_ = p.Send(&pb.ProjectResponse{WorkCount: workCount, Warnings: p.Warnings, StallReason: p.stallReason})
		p.sentWorkCount, p.Warnings = workCount, nil
	}
}
