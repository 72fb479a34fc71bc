package rebuild

import (
	"context"
	"io"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/storeclient"
)

// supplyStream uploads the second group of a double loss. Its failure does not affect the first.
type supplyStream struct {
	ctx    context.Context
	clock  watchdog.Clock
	pacer  *bandwidth.Pacer
	writer *io.PipeWriter
	// start begins the upload at the first write, so that it does not idle while a chunk waits for its budget.
	start func()
	// done is closed once acknowledgement or err is set.
	done            chan struct{}
	acknowledgement *pb.GroupAcknowledgement
	err             error
}

func (t *transfer) startSupply(ctx context.Context) *supplyStream {
	reader, writer := io.Pipe()
	supply := &supplyStream{ctx: ctx, pacer: bandwidth.NewPacer(t.limiter.WaitToSend, t.geometry.GetGroupSize()), writer: writer, done: make(chan struct{})}
	groupIndex, stripe := int(t.Supplied.GetGroupIndex()), proto.CloneOf(t.Stripe)
	stripe.Groups[groupIndex] = t.Supplied.GetGroup()
	supply.start = sync.OnceFunc(func() {
		go func() {
			defer close(supply.done)
			ctx, stop := t.watchSite(ctx, t.Supplied.GetGroup().GetSite(), &supply.clock)
			defer stop()
			context.AfterFunc(ctx, func() { _ = reader.CloseWithError(context.Cause(ctx)) })
			supply.acknowledgement, supply.err = storeclient.PutGroup(ctx, t.dialer, stripe, groupIndex, t.Supplied.GetLogIndex(), reader)
		}()
	})
	return supply
}

// writeBytes sends the next bytes, unless the upload has failed.
func (s *supplyStream) writeBytes(data []byte) {
	select {
	case <-s.done:
		return
	default:
	}
	if err := s.pacer.WaitForBytes(s.ctx, len(data)); err != nil {
		_ = s.writer.CloseWithError(err)
	}
	s.start()
	_, _ = s.writer.Write(data) // the upload reports the error
	s.clock.ReportProgress()
}

// finishUpload ends the stream, with the decoder's error if it failed, and returns a function that waits
// for the result. s may be nil.
func (s *supplyStream) finishUpload(decodeError error) func() (*pb.GroupAcknowledgement, error) {
	return func() (*pb.GroupAcknowledgement, error) {
		if s == nil {
			return nil, nil
		}
		_ = s.writer.CloseWithError(decodeError)
		if decodeError != nil {
			return nil, decodeError
		}
		<-s.done
		return s.acknowledgement, s.err
	}
}
