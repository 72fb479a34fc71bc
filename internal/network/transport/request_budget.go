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
	// maxHeldAgentBytes and maxHeldBytesPerAgent are the same for agents. One has up to about 3 MiB in each open commit.
	maxHeldAgentBytes    = 256 << 20
	maxHeldBytesPerAgent = 128 << 20
)

// requestBudget bounds the encoded size of the requests of users and agents that a node holds. Other nodes are exempt,
// because they forward requests that have been charged.
type requestBudget struct {
	// running has only the requests of users. A user's call may wait for an agent's, and that for another of the agent.
	running       *semaphore.Weighted
	users, agents heldRequests
}

// heldRequests counts the bytes of one kind of caller.
type heldRequests struct {
	kindName                    string
	maxBytes, maxBytesPerSender int64

	mutex         sync.Mutex
	totalBytes    int64
	bytesBySender map[owner]int64
}

func newRequestBudget(maxRunningBytes int64) *requestBudget {
	return &requestBudget{
		running: semaphore.NewWeighted(maxRunningBytes),
		users:   heldRequests{kindName: "user", maxBytes: maxHeldBytes, maxBytesPerSender: maxHeldBytesPerUser, bytesBySender: map[owner]int64{}},
		agents: heldRequests{
			kindName: "agent", maxBytes: maxHeldAgentBytes, maxBytesPerSender: maxHeldBytesPerAgent, bytesBySender: map[owner]int64{},
		},
	}
}

// addBytes returns false, and changes nothing, if the result would exceed a limit.
func (h *heldRequests) addBytes(sender owner, sizeBytes int64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.totalBytes+sizeBytes > h.maxBytes || h.bytesBySender[sender]+sizeBytes > h.maxBytesPerSender {
		return false
	}
	h.totalBytes += sizeBytes
	h.bytesBySender[sender] += sizeBytes
	if h.bytesBySender[sender] == 0 {
		delete(h.bytesBySender, sender)
	}
	return true
}

// admitRequest waits until the request of sender may run. The caller must call release when its handler has returned.
func (b *requestBudget) admitRequest(ctx context.Context, sender owner, request any) (release func(), _ error) {
	var sizeBytes int64
	if message, isMessage := request.(proto.Message); isMessage && (sender.kind == kindUser || sender.kind == kindAgent) {
		sizeBytes = int64(proto.Size(message))
	}
	if sizeBytes < minBudgetedBytes {
		return func() {}, nil
	}
	held := &b.users
	if sender.kind == kindAgent {
		held = &b.agents
	}
	if !held.addBytes(sender, sizeBytes) {
		return nil, errcode.New(errcode.Unavailable,
			"the node is at its limit for open requests: %d MiB of one %s, or %d MiB of all",
			held.maxBytesPerSender>>20, held.kindName, held.maxBytes>>20)
	}
	if sender.kind == kindAgent {
		return func() { held.addBytes(sender, -sizeBytes) }, nil
	}
	if err := b.running.Acquire(ctx, sizeBytes); err != nil {
		held.addBytes(sender, -sizeBytes)
		return nil, errcode.New(errcode.Unavailable, "wait for other large requests: %w", err)
	}
	return func() {
		b.running.Release(sizeBytes)
		held.addBytes(sender, -sizeBytes)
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
