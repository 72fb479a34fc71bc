package store

import (
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func TestProbeReadsACell(t *testing.T) {
	f := newFixture(t)
	stripe, _ := f.reserveAndUpload(3 << 20)
	f.updateStripe(stripe.Id, func(_ *storetest.State, stripe *pb.Stripe) {
		stripe.State = pb.StripeState_STRIPE_STATE_COMMITTED
	})
	target := transport.GetStoreTarget(stripe.Groups[0])
	core := f.federation.NewDialer(principal.Principal{Site: target.Peer.Site, Role: principal.RoleCore, Name: "core"})
	require.NoError(t, storeclient.ProbeStore(t.Context(), core, target, stripe.Id))
	require.Equal(t, errcode.Denied, errcode.Get(storeclient.ProbeStore(t.Context(), f.dialer, target, stripe.Id)))

	response, err := core.DoBulk(t.Context(), target, "GET", fmt.Sprint("/v1/probes/", stripe.Id), nil, 0)
	require.NoError(t, err)
	defer response.Close()
	body, err := io.ReadAll(response)
	require.NoError(t, err)
	require.Equal(t, make([]byte, storeclient.ProbeSize), body)
	sentBytes, receivedBytes := core.Traffic.SentBytes.Load(), core.Traffic.ReceivedBytes.Load()
	t.Logf("a probe sends %d bytes and receives %d", sentBytes, receivedBytes)
	require.Less(t, int(sentBytes+receivedBytes), 12_000)

	for diskIndex := range stripe.Groups[0].Fragments {
		require.NoError(t, os.Truncate(f.getFragmentPath(stripe, diskIndex), 0))
	}
	require.Error(t, storeclient.ProbeStore(t.Context(), core, target, stripe.Id))
	require.NoError(t, storeclient.ProbeStore(t.Context(), core, target, 0))
}
