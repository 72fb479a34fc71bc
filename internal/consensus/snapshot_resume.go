package consensus

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
)

// snapshotResumeTimeout is how long the sender keeps its view, and the receiver its chunks, of a transfer that
// makes no progress.
const snapshotResumeTimeout = 5 * time.Minute

// partialSnapshot is the first chunkCount chunks of a transfer.
type partialSnapshot struct {
	snapshot               *raftstore.IncomingSnapshot
	transferID, chunkCount uint64
}

// GetSnapshotProgress tells the sender of an interrupted transfer where to continue. It fails with errcode.Conflict
// while the group is receiving a snapshot, and ends that stream if its sender has lost it.
func (s server) GetSnapshotProgress(
	ctx context.Context, header *pb.RaftSnapshotHeader,
) (*pb.RaftSnapshotProgress, error) {
	if _, err := s.node.authorizeCore(ctx); err != nil {
		return nil, err
	}
	g, err := s.node.getGroup(header.GetGroup())
	if err != nil {
		return nil, err
	}
	if incoming := g.snapshotStream.Load(); incoming != nil {
		incoming.cancelIfAbandoned(header.GetTransferId())
		return nil, errcode.New(errcode.Conflict, "a snapshot stream of group %d is still open", g.id)
	}
	progress := &pb.RaftSnapshotProgress{}
	if partial := g.interruptedSnapshot.Load(); partial != nil && partial.transferID == header.GetTransferId() {
		progress.ChunkCount = partial.chunkCount
	}
	return progress, nil
}

// waitForProgress returns the number of chunks that the receiver holds of the transfer of header. It returns 0 if
// the receiver cannot resume it, or does not answer before deadline.
func waitForProgress(
	ctx context.Context, client pb.RaftClient, header *pb.RaftSnapshotHeader, deadline time.Time,
) uint64 {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for timing.Sleep(ctx, snapshotRetryDelay) == nil {
		progress, err := client.GetSnapshotProgress(ctx, header, grpc.WaitForReady(true))
		if !isInterruption(err) && !isReceiverBusy(err) {
			return progress.GetChunkCount()
		}
	}
	return 0
}

// takePartialSnapshot returns the snapshot that header begins or continues. The caller must have set g.snapshotStream.
func (g *groupState) takePartialSnapshot(header *pb.RaftSnapshotHeader) (partialSnapshot, error) {
	partial, firstIndex := g.interruptedSnapshot.Swap(nil), header.GetFirstChunkIndex()
	if partial != nil {
		if partial.transferID == header.GetTransferId() && partial.chunkCount == firstIndex {
			return *partial, nil
		}
		partial.snapshot.Discard()
	}
	if firstIndex > 0 {
		return partialSnapshot{}, errcode.New(errcode.Conflict,
			"site %q no longer has the first %d chunks of the snapshot", g.node.config.Site, firstIndex)
	}
	snapshot := g.node.store.BeginSnapshot(g.id, header.GetState())
	return partialSnapshot{snapshot: snapshot, transferID: header.GetTransferId()}, nil
}

// retainPartialSnapshot discards partial after snapshotResumeTimeout, unless a transfer has taken it.
func (g *groupState) retainPartialSnapshot(partial partialSnapshot) {
	g.interruptedSnapshot.Store(&partial)
	time.AfterFunc(snapshotResumeTimeout, func() {
		g.node.storeMutex.RLock()
		defer g.node.storeMutex.RUnlock()
		// After a stop, the next Open removes the files.
		if g.interruptedSnapshot.CompareAndSwap(&partial, nil) && !g.node.isStopped() {
			partial.snapshot.Discard()
		}
	})
}

// receiveSnapshot reads the chunks after header. The caller must have set g.snapshotStream, and hold storeMutex.
func (g *groupState) receiveSnapshot(header *pb.RaftSnapshotHeader, stream *incomingStream) (*raftstore.IncomingSnapshot, error) {
	partial, err := g.takePartialSnapshot(header)
	if err != nil {
		return nil, err
	}
	var streamErr error
	err = receiveState(partial.snapshot, func() (chunk *pb.RaftSnapshotChunk, _ error) {
		if g.node.isStopped() {
			return nil, errStopped
		}
		if index := header.GetState().GetIndex(); g.appliedIndex.Load() >= index && header.GetTerm() < g.getStatus().Term {
			return nil, errcode.New(errcode.Conflict, "a later leader has brought site %q past index %d",
				g.node.config.Site, index)
		}
		if chunk, streamErr = stream.receiveChunk(); streamErr == nil {
			partial.chunkCount++
		}
		return chunk, streamErr
	})
	if err == nil {
		return partial.snapshot, nil
	}
	// receiveState returns streamErr only if it has added every received chunk.
	if errors.Is(err, streamErr) && partial.transferID != 0 && partial.chunkCount > 0 {
		g.retainPartialSnapshot(partial)
	} else {
		partial.snapshot.Discard()
	}
	return nil, err
}

func isReceiverBusy(progressErr error) bool { return errcode.Get(progressErr) == errcode.Conflict }

func isInterruption(err error) bool { return status.Code(err) == codes.Unavailable }
