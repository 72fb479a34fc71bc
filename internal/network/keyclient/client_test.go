package keyclient_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
	"github.com/fedstore/fedstore/internal/network/keyclient"
)

const stripeID = 9

// fault changes a holder's correct response, or replaces it with an error.
type fault func(context.Context, *pb.PartialsResponse) error

// holder permits everything.
type holder struct {
	pb.UnimplementedKeyHolderServer
	share       *threshold.Share
	packCapsule []byte
	fault       fault
	callCount   atomic.Int64
}

func (h *holder) GetPartials(ctx context.Context, request *pb.PartialsRequest) (*pb.PartialsResponse, error) {
	h.callCount.Add(1)
	var capsules []threshold.LabelledCapsule
	for _, file := range request.GetFiles() {
		capsules = append(capsules, threshold.LabelledCapsule{Capsule: file.GetCapsule(), Label: pack.AppendFileLabel(nil,
			&pb.FileVersion{CollectionId: file.GetCollectionId(), Path: file.GetPath(), Hash: file.GetHash()},
			&pb.Extent{StripeId: file.GetStripeId(), FirstBlock: file.GetFirstBlock()})})
	}
	for _, id := range request.GetStripeIds() {
		capsules = append(capsules, threshold.LabelledCapsule{Capsule: h.packCapsule, Label: pack.AppendPackLabel(nil, id)})
	}
	response, verified := new(pb.PartialsResponse), h.share.VerifyCapsules(capsules)
	for i, partial := range h.share.ComputePartials(verified) {
		result := &pb.PartialResult{Partial: partial[:], PackCapsule: h.packCapsule}
		if request.GetProve() {
			result.Proof = h.share.ProvePartial(verified[i], &partial)
		}
		response.Results = append(response.Results, result)
	}
	if h.fault != nil {
		return response, h.fault(ctx, response)
	}
	return response, nil
}

type fixture struct {
	*testing.T
	network *transporttest.Federation
	epoch   *pb.KeyEpoch
	holders []*holder
	seed    pack.Seed
	sealer  *pack.Sealer
}

// newFixture starts holderCount holders, of which the first have faults.
func newFixture(t *testing.T, shareThreshold, holderCount int, faults ...fault) *fixture {
	var sites []string
	for i := range holderCount {
		sites = append(sites, fmt.Sprintf("site%02d", i))
	}
	key := thresholdtest.Generate(t, shareThreshold, sites...)
	f := &fixture{T: t, network: transporttest.NewFederation(t, sites...), epoch: key.Epoch, seed: pack.NewSeed()}
	var err error
	f.sealer, err = pack.NewSealer(key.Epoch.GetPublicKey(), stripeID, f.seed)
	require.NoError(t, err)
	for i, site := range sites {
		share, err := threshold.ParseShare(key.Shares[i])
		require.NoError(t, err)
		f.holders = append(f.holders, &holder{share: share, packCapsule: f.sealer.GetPackCapsule()})
		if i < len(faults) {
			f.holders[i].fault = faults[i]
		}
		gateway := f.network.NewServer(principal.Principal{Site: site, Role: principal.RoleGateway, Name: "gateway"})
		pb.RegisterKeyHolderServer(gateway, f.holders[i])
		gateway.Start()
	}
	return f
}

// preferFaultyHolders makes clients ask every faulty holder before any correct one.
func (f *fixture) preferFaultyHolders() {
	for i, holder := range f.holders {
		if holder.fault == nil {
			f.network.UpdateSite(f.epoch.GetHolders()[i].GetSite(), func(site *pb.Site) { site.State = pb.SiteState_SITE_STATE_AWAY })
		}
	}
}

func (f *fixture) newClient() *keyclient.Client {
	return keyclient.New(f.network.NewDialer(principal.Principal{Site: "site00", Role: principal.RoleUser, Name: "alice"}), f.network.Trust)
}

// getFileKeys requires every key to be right unless the call fails.
func (f *fixture) getFileKeys(client *keyclient.Client, fileCount int) error {
	capsules := make([]keyclient.FileCapsule, fileCount)
	for i := range capsules {
		file, extent := &pb.FileVersion{Path: fmt.Append(nil, i)}, &pb.Extent{StripeId: stripeID}
		capsules[i] = keyclient.FileCapsule{File: file, Extent: extent, Capsule: f.sealer.AppendCapsule(nil, file, extent)}
	}
	results, err := client.GetFileKeys(f.Context(), f.epoch, "name", capsules)
	if err != nil {
		return err
	}
	for i, capsule := range capsules {
		require.Equal(f, keyclient.KeyResult{Key: pack.DeriveKey(f.seed, capsule.File, capsule.Extent)}, results[i])
	}
	return nil
}

func changeLastResult(change func(*pb.PartialResult)) fault {
	return func(_ context.Context, response *pb.PartialsResponse) error {
		change(response.GetResults()[len(response.GetResults())-1])
		return nil
	}
}

func failWith(code errcode.Code) fault {
	return func(context.Context, *pb.PartialsResponse) error { return errcode.New(code, "injected") }
}

func waitForCancellation(ctx context.Context, _ *pb.PartialsResponse) error {
	<-ctx.Done()
	return ctx.Err()
}

var sendWrongPartial = changeLastResult(func(result *pb.PartialResult) { result.Partial = append([]byte{1}, make([]byte, 31)...) })

func TestFaultyHolderDoesNotBlockReader(t *testing.T) {
	var epoch atomic.Pointer[pb.KeyEpoch]
	for name, fault := range map[string]fault{
		"wrong partial":      sendWrongPartial,
		"malformed partial":  changeLastResult(func(result *pb.PartialResult) { result.Partial = []byte("short") }),
		"wrong pack capsule": changeLastResult(func(result *pb.PartialResult) { result.PackCapsule = make([]byte, pack.CapsuleSize) }),
		"refuses one file":   changeLastResult(func(result *pb.PartialResult) { result.Failure = &pb.Failure{Code: uint32(errcode.Denied)} }),
		"refuses the name":   failWith(errcode.Denied),
		"unavailable":        failWith(errcode.Unavailable),
		"silent":             waitForCancellation,
		"too few results": func(_ context.Context, response *pb.PartialsResponse) error {
			response.Results = response.GetResults()[1:]
			return nil
		},
		"invents an epoch": func(_ context.Context, response *pb.PartialsResponse) error {
			response.NewerEpoch = proto.CloneOf(epoch.Load())
			response.NewerEpoch.Epoch, response.NewerEpoch.Holders = 99, nil
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			// The three correct holders are all needed. Repetition varies the order of the replies.
			f := newFixture(t, 3, 4, fault)
			epoch.Store(f.epoch)
			f.preferFaultyHolders()
			for range 8 {
				require.NoError(t, f.getFileKeys(f.newClient(), 3))
				seeds, err := f.newClient().GetPackSeeds(t.Context(), f.epoch, "name", []uint64{stripeID})
				require.NoError(t, err)
				require.Equal(t, map[uint64]pack.Seed{stripeID: f.seed}, seeds)
			}
			require.Positive(t, f.holders[0].callCount.Load())
		})
	}
}

func TestThresholdOfCorrectHoldersSuffices(t *testing.T) {
	// The first four calls all reach faulty holders, so the first combination fails for certain.
	f := newFixture(t, 2, 7, sendWrongPartial, sendWrongPartial, waitForCancellation, waitForCancellation, waitForCancellation)
	f.preferFaultyHolders()
	require.NoError(t, f.getFileKeys(f.newClient(), 300))
}

func TestTooFewCorrectHoldersGiveAnError(t *testing.T) {
	f := newFixture(t, 3, 4, sendWrongPartial, failWith(errcode.Unavailable))
	require.Equal(t, errcode.Unavailable, errcode.Get(f.getFileKeys(f.newClient(), 2)))
}

func TestLargeRequestUsesEveryHolder(t *testing.T) {
	f := newFixture(t, 2, 6)
	require.NoError(t, f.getFileKeys(f.newClient(), 2561))
	for i, holder := range f.holders {
		require.Positive(t, holder.callCount.Load(), "holder %d", i)
	}
}
