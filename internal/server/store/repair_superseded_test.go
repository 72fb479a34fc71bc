package store

import (
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/fetch/stripereader/stripetest"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// blockedDecode repairs group 0 of a stripe that also lacks group 1, after the owner has refused it.
type blockedDecode struct {
	*fixture
	stripe  *stripetest.Stripe
	outcome *pb.RepairOutcome
	// The sources respond once unblocked is closed.
	unblocked chan struct{}
	result    chan error
}

func startBlockedDecode(t *testing.T) *blockedDecode {
	d := &blockedDecode{fixture: newFixture(t), unblocked: make(chan struct{}), result: make(chan error, 1)}
	payload := make([]byte, threeRowSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	d.stripe = stripetest.Encode(1, storetest.Query(d.core, func(state *storetest.State) *pb.Layout { return state.Layout }), payload)
	source := d.federation.NewServer(principal.Principal{Site: testSite, Role: principal.RoleStore, Name: "source"})
	source.HandleBulk("POST /v1/read", d.handleSourceRead)
	source.Start()

	manifest := d.stripe.Manifest
	manifest.State = pb.StripeState_STRIPE_STATE_COMMITTED
	for groupIndex, group := range manifest.Groups {
		group.Site, group.Store, group.StoreAddress, group.Unavailable = testSite, "source", source.Target.Address, groupIndex < 2
	}
	d.setFragmentHashes()
	d.core.Update(func(state *storetest.State) {
		target := state.PlaceGroup(testSite)
		manifest.PendingGroups = []*pb.GroupPlacement{{Group: target, LogIndex: state.LogIndex, Method: pb.RepairMethod_REPAIR_METHOD_REGENERATE}}
		state.Stripes[manifest.Id], d.outcome = manifest, &pb.RepairOutcome{StripeId: manifest.Id, LogIndex: state.LogIndex}
	})
	go func() {
		d.result <- d.server.executor.ExecuteRepair(t.Context(), nil, true, []*pb.RepairOutcome{d.outcome})
	}()
	d.waitForStripeReads(1)
	return d
}

func (d *blockedDecode) setFragmentHashes() {
	geometry, err := erasure.GetStripeGeometry(d.stripe.Manifest)
	require.NoError(d, err)
	encoder := erasure.NewLocalEncoder(geometry)
	for rowIndex := range geometry.GetRowCount() {
		row := geometry.GetRow(rowIndex)
		encoder.AddRow(d.stripe.Groups[0][row.GroupOffset:][:row.CellSize*geometry.GetDataFragmentCount()])
	}
	for fragmentIndex, hash := range encoder.GetHashes() {
		d.stripe.Manifest.Groups[0].Fragments[fragmentIndex].Hash = hash[:]
	}
}

func (d *blockedDecode) handleSourceRead(writer http.ResponseWriter, httpRequest *http.Request) error {
	ctx, request := httpRequest.Context(), &pb.ReadGroupRequest{}
	if err := storeclient.ReadRequest(writer, httpRequest, request); err != nil {
		return err
	}
	select {
	case <-d.unblocked:
	case <-ctx.Done():
		return ctx.Err()
	}
	response, err := d.stripe.Open(ctx, int(request.GroupIndex), request.Ranges)
	if err == nil {
		_, err = io.Copy(writer, response)
	}
	return err
}

// waitForStripeReads also returns when the decode has ended.
func (d *blockedDecode) waitForStripeReads(minCount int) {
	d.waitUntil(func(state *storetest.State) bool {
		return state.StripeReadCounts[d.outcome.StripeId] >= minCount || len(d.result) > 0
	})
}

func (d *blockedDecode) waitForAcknowledgement() *pb.GroupAcknowledgement {
	select {
	case err := <-d.result:
		require.NoError(d, err)
	case <-time.After(waitTimeout):
		d.Fatalf("the decode is still running after %s", waitTimeout)
	}
	return d.outcome.Acknowledgement
}

func TestSupersededDecodeIsCancelledWithoutAnError(t *testing.T) {
	t.Parallel()
	d := startBlockedDecode(t)
	stripe := d.updateStripe(d.outcome.StripeId, func(state *storetest.State, stripe *pb.Stripe) {
		state.LogIndex++
		stripe.PendingGroups[0].LogIndex, stripe.PendingGroups[0].Method = state.LogIndex, pb.RepairMethod_REPAIR_METHOD_SUPPLIED
	})
	require.Nil(t, d.waitForAcknowledgement())
	require.Empty(t, d.listFragments(stripe))
	require.Nil(t, d.server.disks.Locks.GetHolder(stripe.Id))
}

func TestCurrentDecodeContinuesAfterAnotherGroupIsReserved(t *testing.T) {
	t.Parallel()
	d := startBlockedDecode(t)
	d.updateStripe(d.outcome.StripeId, func(state *storetest.State, stripe *pb.Stripe) {
		state.LogIndex++
		stripe.PendingGroups = append(stripe.PendingGroups, &pb.GroupPlacement{GroupIndex: 1, Group: &pb.Group{Site: "site02"}, LogIndex: state.LogIndex})
		clear(state.StripeReadCounts)
	})
	d.waitForStripeReads(2) // The second poll follows the decision of the first.
	close(d.unblocked)
	acknowledgement := d.waitForAcknowledgement()
	require.NotNil(t, acknowledgement)
	repaired := d.updateStripe(d.outcome.StripeId, func(_ *storetest.State, stripe *pb.Stripe) {
		stripe.Groups[0], stripe.PendingGroups = stripe.PendingGroups[0].Group, nil
		stripe.Groups[0].Fragments = acknowledgement.Fragments
	})
	d.requireReadable(repaired, d.stripe.Groups[0])
}
