package listing

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

const (
	// maxLookupBatchCount and maxLookupBatchBytes bound the lookups of one connection that run at once.
	maxLookupBatchCount = 32
	maxLookupBatchBytes = 16 << 10
	// slowLookupDuration exceeds a lookup in memory, and is less than a read of a disk.
	slowLookupDuration = 40 * time.Microsecond
)

// pendingLookup is one message of a lookup connection.
type pendingLookup struct {
	request  view.Request
	message  pb.StatRequest
	reply    pb.StatReply
	duration time.Duration
}

// ServeLookups answers the StatRequests of a lookup connection in order. The replies to requests that
// arrived together leave in one write.
func (s *Service) ServeLookups(ctx context.Context, connection *transport.LookupConnection) {
	r, err := s.core.BeginRequest(ctx, view.ReaderRoles...)
	if err != nil {
		return // The client's gRPC call reports the cause.
	}
	r.MustNotWait = true
	endedContext, cancel := context.WithCancel(ctx)
	cancel() // The check must not wait either.
	checkRequest := s.core.Runtime.Server.BindRequestCheck(endedContext, pb.Catalog_Stat_FullMethodName)
	answerLookup := func(lookup *pendingLookup) {
		lookup.request = *r
		err := view.ErrWouldWait
		if checkRequest(&lookup.message) == nil {
			lookup.reply.Response, err = StatPath(ctx, &lookup.request, &lookup.message)
		}
		if err != nil {
			lookup.reply.Failure = errcode.ToFailure(err)
		}
	}
	var replies []byte
	for lookups, isSlow := make([]pendingLookup, maxLookupBatchCount), false; ; replies = replies[:0] {
		count, err := readLookups(connection, lookups)
		if err != nil {
			return
		}
		isSlow = answerLookups(lookups[:count], isSlow, answerLookup)
		for i := range count {
			if replies, err = transport.AppendMessage(replies, &lookups[i].reply); err != nil {
				return
			}
			lookups[i] = pendingLookup{}
		}
		if _, err := connection.Write(replies); err != nil {
			return
		}
	}
}

// readLookups waits for one message, and adds those that have arrived with it.
func readLookups(connection *transport.LookupConnection, lookups []pendingLookup) (count int, _ error) {
	for sizeBytes := 0; count == 0 || count < len(lookups) && sizeBytes < maxLookupBatchBytes && connection.HasBufferedInput(); count++ {
		if err := connection.ReadMessage(&lookups[count].message); err != nil {
			return 0, err
		}
		sizeBytes += proto.Size(&lookups[count].message)
	}
	return count, nil
}

// answerLookups calls answer for each of lookups, and reports whether they were slow on average. Slow ones wait for a
// disk, so they run concurrently if wereSlow. For the others, a goroutine would cost more than the lookup.
func answerLookups(lookups []pendingLookup, wereSlow bool, answer func(*pendingLookup)) (areSlow bool) {
	timeLookup := func(lookup *pendingLookup) {
		start := time.Now()
		answer(lookup)
		lookup.duration = time.Since(start)
	}
	var running sync.WaitGroup
	for i := range lookups {
		if wereSlow && i < len(lookups)-1 {
			running.Go(func() { timeLookup(&lookups[i]) })
		} else {
			timeLookup(&lookups[i])
		}
	}
	running.Wait()
	var total time.Duration
	for i := range lookups {
		total += lookups[i].duration
	}
	return total >= time.Duration(len(lookups))*slowLookupDuration
}
