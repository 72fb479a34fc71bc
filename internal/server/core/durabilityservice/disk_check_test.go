package durabilityservice

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// diskCheckPeer answers for every store and every other core.
type diskCheckPeer struct {
	pb.UnimplementedDiskChecksServer
	pb.UnimplementedClockServer
	// editResponse changes the attachment IDs of a site's disks.
	editResponse atomic.Pointer[func(site string, attachmentIDs map[uint64]uint64)]
}

func (p *diskCheckPeer) CheckDisks(_ context.Context, request *pb.CheckDisksRequest) (*pb.CheckDisksResponse, error) {
	response := &pb.CheckDisksResponse{AttachmentIds: map[uint64]uint64{1: 0, 2: 0, 3: 0}}
	(*p.editResponse.Load())(request.Site, response.AttachmentIds)
	return response, nil
}

func (*diskCheckPeer) GetVoterTime(context.Context, *pb.Empty) (*pb.ClockReading, error) {
	return &pb.ClockReading{}, nil
}

func TestSaveWaitsUntilAChangeOfItsDisksIsLogged(t *testing.T) {
	f, peer := newFixture(t), &diskCheckPeer{}
	reports := map[string]*pb.ReportStoreRequest{}
	for site := range f.StoreKeys {
		store := f.Federation.NewServer(principal.Principal{Site: site, Role: principal.RoleStore, Name: "store"})
		pb.RegisterDiskChecksServer(store, peer)
		store.Start()
		reports[site] = f.NewReport(site)
		reports[site].Address = store.Target.Address
		f.sendReport(site, reports[site])
	}
	for site := range f.StoreKeys {
		if site != f.site {
			core := f.Federation.NewServer(principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"})
			pb.RegisterClockServer(core, peer)
			core.Start()
		}
	}
	reader := f.replica.GetReader(raftgroup.Durability)
	driver := durabilitytest.NewDriver(reader, func(command []byte) ([]byte, error) {
		result, err := f.replica.Propose(t.Context(), consensus.Proposal{Group: raftgroup.Durability, Command: command})
		return result.Value, errors.Join(err, f.replica.WaitApplied(t.Context(), raftgroup.Durability, result.Index))
	})
	file := &pb.FileVersion{CollectionId: f.CollectionID, Path: []byte("a"), Hash: make([]byte, content.HashSize), Size: 7}
	item := durabilitytest.NewBlobItem(file, 1000)
	stripe, err := driver.ReserveRecords(1, pb.SessionPurpose_SESSION_PURPOSE_PROJECT, "valley", item)
	require.NoError(t, err)
	_, err = driver.Execute(durabilitytest.NewCommitCommand(stripe, []*pb.PackItem{item}))
	require.NoError(t, err)
	durableCopy, err := contentstate.GetCopy(reader, file.CollectionId, file.Path, file.Hash)
	require.NoError(t, err)

	group := stripe.Groups[0]
	diskID := group.Fragments[0].DiskId
	waitAfterEdit := func(ctx context.Context, edit func(map[uint64]uint64)) error {
		peer.editResponse.Store(new(func(site string, attachmentIDs map[uint64]uint64) {
			if site == group.Site {
				edit(attachmentIDs)
			}
		}))
		return f.health.WaitForHolders(ctx, func(visit func(kv.Reader, *pb.DurableCopy) error) error { return visit(reader, durableCopy) })
	}
	require.NoError(t, waitAfterEdit(f.GetContext(), func(map[uint64]uint64) {}))

	failDisk := func(attachmentIDs map[uint64]uint64) { delete(attachmentIDs, diskID) }
	remountDisk := func(attachmentIDs map[uint64]uint64) { attachmentIDs[diskID]++ }
	for _, edit := range []func(map[uint64]uint64){failDisk, remountDisk} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*health.PingInterval)
		err := waitAfterEdit(ctx, edit)
		cancel()
		require.Equal(t, errcode.Unavailable, errcode.Get(err))
	}

	reports[group.Site].Disks[diskID-1].Failed = true
	require.NoError(t, f.replica.UpdateStore(t.Context(), group.Site, newStoreUpdate("store", nil, reports[group.Site])))
	require.NoError(t, waitAfterEdit(f.GetContext(), failDisk))
}
