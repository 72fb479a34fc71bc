package consensus

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
)

const (
	// maxIndexSnapshotCount bounds the index snapshots that a node sends at a time. Those of access
	// and durability never wait.
	maxIndexSnapshotCount = 8
	// snapshotLinkShare is the part of the site's link that the node's snapshots may take together.
	snapshotLinkShare  = 0.95
	snapshotBurstBytes = 1 << 20
	// snapshotRetryDelay follows a failed transfer.
	snapshotRetryDelay = 250 * time.Millisecond
	// snapshotConnectionName keeps the large snapshots, of durability and the index, from delaying entries.
	snapshotConnectionName = "raft-snapshot"
)

// startSnapshot sends a snapshot in the background. Only the loop calls it.
func (n *Node) startSnapshot(ctx context.Context, task protocol.SnapshotTask) {
	l := n.links[task.SiteID]
	n.tasks.Go(func() {
		err := errcode.New(errcode.Unavailable, "the site has no address")
		if l != nil {
			err = n.sendSnapshot(l, task.Header)
		}
		if err != nil && ctx.Err() == nil {
			level := slog.LevelWarn
			if errcode.Get(err) == errcode.Conflict {
				level = slog.LevelDebug // the receiver has or is getting the state
			}
			n.config.Logger.Log(ctx, level, "a snapshot was not delivered", "group", task.Header.GetGroup(), "site", n.getSiteName(task.SiteID), "error", errcode.FromRPC(err))
			time.Sleep(snapshotRetryDelay)
		}
		n.reportEvent(func() { n.replica.ReportSnapshotSent(task, err) })
	})
}

// sendSnapshot sends one view of the group's state, in as many streams as interruptions require.
func (n *Node) sendSnapshot(l *link, header *pb.RaftSnapshotHeader) (err error) {
	lane := protocol.GetLane(header.GetGroup())
	connection := l.lanes[lane].connection
	if lane != protocol.AccessLane {
		if connection, err = n.config.Dialer.GetMultipathConnection(l.target, snapshotConnectionName); err != nil {
			return err
		}
	}
	transfer := &snapshotTransfer{client: pb.NewRaftClient(connection), header: header}
	defer transfer.closeView()
	header.TransferId = rand.Uint64()
	var deadline time.Time
	for hasProgressed := true; ; {
		err = n.runSnapshotStream(l.ctx, transfer)
		if transfer.view == nil || !isInterruption(err) {
			return err
		}
		if hasProgressed {
			deadline = time.Now().Add(snapshotResumeTimeout)
		}
		chunkCount := waitForProgress(l.ctx, transfer.client, header, deadline)
		if chunkCount == 0 {
			return err
		}
		hasProgressed, header.FirstChunkIndex = chunkCount > header.GetFirstChunkIndex(), chunkCount
	}
}

// snapshotTransfer is the sender's state of one snapshot.
type snapshotTransfer struct {
	client pb.RaftClient
	header *pb.RaftSnapshotHeader
	// view is nil until the first stream is open.
	view *raftstore.View
	// awaitsAdmission is false for a receiver of an earlier release, which sends no metadata before its reply.
	awaitsAdmission bool
}

func (t *snapshotTransfer) closeView() {
	if t.view != nil {
		t.view.Close()
	}
}

func (n *Node) runSnapshotStream(ctx context.Context, transfer *snapshotTransfer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group := transfer.header.GetGroup()
	if protocol.GetLane(group) == protocol.IndexLane {
		select {
		case n.snapshotSlots <- struct{}{}:
			defer func() { <-n.snapshotSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if transfer.view == nil {
		_, err := transfer.client.GetSnapshotProgress(ctx, transfer.header)
		if isReceiverBusy(err) {
			return err
		}
		transfer.awaitsAdmission = err == nil
	}
	stream, err := transfer.client.SendSnapshot(ctx)
	if err == nil && transfer.view == nil {
		transfer.view, err = n.store.OpenView(group)
	}
	if err != nil {
		return err
	}
	// Send returns io.EOF when the receiver has ended the call; its reason follows.
	if err := n.sendState(ctx, stream, transfer); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	_, err = stream.CloseAndRecv()
	return err
}

func (n *Node) sendState(ctx context.Context, stream pb.Raft_SendSnapshotClient, transfer *snapshotTransfer) error {
	if err := cmp.Or(n.CheckNotDissenting(), n.checkReceiverVersion(stream.Context())); err != nil {
		return err
	}
	view, header := transfer.view, transfer.header
	return streamView(view, header, func(chunk *pb.RaftSnapshotChunk) error {
		// The access group is small, and a new replica needs it first.
		for remaining := len(chunk.GetPairs()); remaining > 0 && header.GetGroup() != raftgroup.Access; remaining -= snapshotBurstBytes {
			if err := n.snapshotLimiter.WaitN(ctx, min(remaining, snapshotBurstBytes)); err != nil {
				return err
			}
		}
		err := stream.Send(chunk)
		if err == nil && chunk.GetHeader() != nil && transfer.awaitsAdmission {
			// The previous leader may still be sending. Chunks of a stream that is refused for that would fill the
			// socket's buffers, and its repetitions would take much of a slow link.
			_, err = stream.Header()
		}
		return err
	})
}

// streamView calls send with header, which it completes, then the pairs of view from header.FirstChunkIndex,
// then the end.
func streamView(view *raftstore.View, header *pb.RaftSnapshotHeader, send func(*pb.RaftSnapshotChunk) error) error {
	header.FormatVersion, header.State = protocol.GetVersion(view.State), view.State
	if err := send(&pb.RaftSnapshotChunk{Header: header}); err != nil {
		return err
	}
	compress := func(pairs []byte) ([]byte, error) {
		return protocol.Compress(make([]byte, 0, len(pairs)/2), pairs), nil
	}
	produce := func(emit func([]byte) error) error {
		var chunkCount uint64
		return view.ScanChunks(func(pairs []byte) error {
			chunkCount++
			if chunkCount <= header.GetFirstChunkIndex() {
				return nil
			}
			return emit(pairs)
		})
	}
	if err := runPipeline(produce, compress, func(frame []byte) error { return send(&pb.RaftSnapshotChunk{Pairs: frame}) }); err != nil {
		return err
	}
	return send(&pb.RaftSnapshotChunk{IsLast: true})
}

// SendSnapshot receives a snapshot and offers it to the replica.
func (s server) SendSnapshot(stream pb.Raft_SendSnapshotServer) error {
	n := s.node
	siteID, err := n.authorizeCore(stream.Context())
	if err != nil {
		return err
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	header := first.GetHeader()
	g, err := n.getGroup(header.GetGroup())
	if err != nil {
		return err
	}
	if err := n.validateSnapshotHeader(siteID, header); err != nil {
		return err
	}
	incoming := newIncomingStream(stream, header.GetTransferId())
	defer incoming.closeStream()
	if !g.snapshotStream.CompareAndSwap(nil, incoming) {
		return errcode.New(errcode.Conflict, "site %q is already receiving a snapshot of group %d", n.config.Site, g.id)
	}
	defer g.snapshotStream.Store(nil)
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	n.storeMutex.RLock()
	defer n.storeMutex.RUnlock()
	if n.isStopped() {
		return errStopped
	}
	snapshot, err := g.receiveSnapshot(header, incoming)
	if err != nil {
		return err
	}
	// From here the snapshot belongs to the loop. If that stops, the next Open removes its files.
	isAccepted := make(chan bool, 1)
	n.reportEvent(func() { isAccepted <- n.replica.ReceiveSnapshot(header, snapshot) })
	select {
	case <-n.stopped:
		return errStopped
	case accepted := <-isAccepted:
		if !accepted {
			snapshot.Discard()
			return errcode.New(errcode.Conflict, "site %q has no use for the snapshot at index %d", n.config.Site, header.GetState().GetIndex())
		}
	}
	// The acknowledgement follows the installation. Answering earlier would invite another snapshot.
	if err := g.waitApplied(stream.Context(), header.GetState().GetIndex()); err != nil {
		return err
	}
	return stream.SendAndClose(&pb.Empty{})
}

func (n *Node) validateSnapshotHeader(siteID uint32, header *pb.RaftSnapshotHeader) error {
	switch {
	case header.GetFormatVersion() > version.Supported:
		return errcode.New(errcode.Invalid, "the snapshot has format %d; site %q reads up to format %d",
			header.GetFormatVersion(), n.config.Site, version.Supported)
	case n.isDiverged.Load():
		return n.CheckNotDissenting() // Its state is evidence.
	case protocol.GetSiteID(header.GetSender().GetRaftId()) != siteID || len(header.GetState().GetMembership().GetVoterSet().GetVoters()) == 0:
		return errcode.New(errcode.Invalid, "the snapshot from site ID %d names sender %x or has no voters", siteID, header.GetSender().GetRaftId())
	case header.GetReceiverId() != n.store.RaftID:
		return errcode.New(errcode.Conflict, "the snapshot is for Raft ID %x, but site %q now has %x", header.GetReceiverId(), n.config.Site, n.store.RaftID)
	}
	return nil
}

// receiveState reads the chunks after the header.
func receiveState(snapshot *raftstore.IncomingSnapshot, receive func() (*pb.RaftSnapshotChunk, error)) error {
	produce := func(emit func([]byte) error) error {
		for {
			chunk, err := receive()
			if errors.Is(err, io.EOF) {
				return errcode.New(errcode.Invalid, "the snapshot ended before its last chunk")
			} else if err != nil || chunk.GetIsLast() {
				return err
			}
			if err := emit(chunk.GetPairs()); err != nil {
				return err
			}
		}
	}
	decompress := func(frame []byte) ([]byte, error) {
		pairs, err := protocol.Decompress(nil, frame)
		if err != nil {
			return nil, errcode.New(errcode.Invalid, "decompress a snapshot chunk: %v", err)
		}
		return pairs, nil
	}
	if err := runPipeline(produce, decompress, snapshot.AddChunk); err != nil {
		return err
	}
	return snapshot.Finish()
}
