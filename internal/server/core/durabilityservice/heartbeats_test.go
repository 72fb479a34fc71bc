package durabilityservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

func TestStoreThatReportsToAnotherCoreIsNotMarkedDown(t *testing.T) {
	f := newFixture(t)
	var otherCore prober
	server := f.federation.NewServer(principal.Principal{Site: "site02", Role: principal.RoleCore, Name: "core"})
	pb.RegisterStoreProbesServer(server.Runtime.Server, &otherCore)
	server.Start()
	store, _ := f.sendReport("site01", f.newReport("site01"))
	isMarkedDown := func(now time.Time) bool {
		table, err := f.loadSiteTable()
		require.NoError(t, err)
		require.NoError(t, (&controller{service: f.service}).markSilentStores(f.getContext(), table, now))
		table, err = f.loadSiteTable()
		require.NoError(t, err)
		return table.GetStore("site01", "store").Down
	}
	clear(f.prober.heartbeats.lastTimes)
	otherCore.heartbeats.recordHeartbeat(store.Id, time.Now())
	require.False(t, isMarkedDown(time.Now()))
	require.True(t, isMarkedDown(time.Now().Add(storeTimeout)))
}
