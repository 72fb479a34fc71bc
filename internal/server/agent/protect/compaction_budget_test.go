package protect

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
)

type budgetRecorder struct {
	pb.UnimplementedRepairServer
	sendBytes, receiveBytes atomic.Uint64
}

func (r *budgetRecorder) AcquireBandwidth(
	_ context.Context, request *pb.AcquireBandwidthRequest,
) (*pb.AcquireBandwidthResponse, error) {
	if request.PartnerSite == "partner" {
		r.sendBytes.Add(request.SendBytes)
		r.receiveBytes.Add(request.ReceiveBytes)
	}
	return &pb.AcquireBandwidthResponse{}, nil
}

func TestCompactionAcquiresBandwidthFromThePartnersCore(t *testing.T) {
	federation := transporttest.NewFederation(t, "owner", "partner")
	recorders := map[string]*budgetRecorder{"owner": {}, "partner": {}}
	for site, recorder := range recorders {
		core := federation.NewServer(principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"})
		pb.RegisterRepairServer(core, recorder)
		core.Start()
	}
	registry := proto.CloneOf(federation.Trust.GetRegistry())
	registry.Version, registry.FederationVersion = registry.Version+1, version.V3
	federation.Trust.Update(registry)
	agent := federation.NewServer(principal.Principal{Site: "owner", Role: principal.RoleAgent, Name: "agent"})

	const readBytes, writtenBytes = 1000, bandwidth.PieceSize + 1
	stripe := &pb.Stripe{Groups: []*pb.Group{{Site: "partner"}}}
	readPacer, writePacer := newPartnerPacers(Compaction{Runtime: agent.Runtime})
	require.NoError(t, readPacer.waitForTransfer(t.Context(), stripe, readBytes))
	require.NoError(t, writePacer.waitForTransfer(t.Context(), stripe, writtenBytes))
	require.EqualValues(t, readBytes, recorders["partner"].sendBytes.Load())
	require.EqualValues(t, writtenBytes, recorders["partner"].receiveBytes.Load())
}
