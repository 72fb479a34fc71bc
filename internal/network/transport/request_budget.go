package transport

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// A handler holds several times the encoded size of its request, so the number of calls does not bound its memory.
const (
	// minBudgetedBytes exempts small requests, which thus never wait behind large ones.
	minBudgetedBytes = 16 << 10
	// maxRunningUnaryBytes admits two of the largest requests.
	maxRunningUnaryBytes = 32 << 20
	// maxHeldBytes bounds the requests that run or wait, and maxHeldBytesPerUser those of one user.
	maxHeldBytes        = 256 << 20
	maxHeldBytesPerUser = 64 << 20
)

// requestBudget bounds the encoded size of the users' requests that a node holds. Nodes and agents are exempt:
// they bound their own concurrency, and the call of a user may wait for theirs.
type requestBudget struct {
	running *semaphore.Weighted

	mutex           sync.Mutex
	heldBytes       int64
	heldBytesByUser map[owner]int64
}

func newRequestBudget(maxRunningBytes int64) *requestBudget {
	return &requestBudget{running: semaphore.NewWeighted(maxRunningBytes), heldBytesByUser: map[owner]int64{}}
}

// addHeldBytes returns false, and changes nothing, if the result would exceed a limit.
func (b *requestBudget) addHeldBytes(user owner, sizeBytes int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.heldBytes+sizeBytes > maxHeldBytes || b.heldBytesByUser[user]+sizeBytes > maxHeldBytesPerUser {
		return false
	}
	b.heldBytes += sizeBytes
	b.heldBytesByUser[user] += sizeBytes
	if b.heldBytesByUser[user] == 0 {
		delete(b.heldBytesByUser, user)
	}
	return true
}

// admitRequest waits until the request of sender may run. The caller must call release when its handler has returned.
func (b *requestBudget) admitRequest(ctx context.Context, sender owner, request any) (release func(), _ error) {
	var sizeBytes int64
	if message, isMessage := request.(proto.Message); isMessage && sender.kind == kindUser {
		sizeBytes = int64(proto.Size(message))
	}
	if sizeBytes < minBudgetedBytes {
		return func() {}, nil
	}
	if !b.addHeldBytes(sender, sizeBytes) {
		return nil, errcode.New(errcode.Unavailable,
			"the node is at its limit for open requests: %d MiB of one user, or %d MiB of all",
			maxHeldBytesPerUser>>20, maxHeldBytes>>20)
	}
	if err := b.running.Acquire(ctx, sizeBytes); err != nil {
		b.addHeldBytes(sender, -sizeBytes)
		return nil, errcode.New(errcode.Unavailable, "wait for other large requests: %w", err)
	}
	return func() {
		b.running.Release(sizeBytes)
		b.addHeldBytes(sender, -sizeBytes)
	}, nil
}

// budgetedStream charges the only request of a server stream to budget.
type budgetedStream struct {
	grpc.ServerStream
	budget *requestBudget
	// release is nil while no request is charged.
	release func()
}

func (s *budgetedStream) RecvMsg(request any) (err error) {
	if err = s.ServerStream.RecvMsg(request); err == nil {
		s.release, err = s.budget.admitRequest(s.Context(), getCaller(s.Context()).owner, request)
	}
	return err
}

func (s *budgetedStream) releaseRequest() {
	if s.release != nil {
		s.release()
	}
}
