package durabilityservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
)

func TestStoreThatReportsToAnotherCoreIsNotMarkedDown(t *testing.T) {
	f := newFixture(t)
	server := f.Federation.NewServer(principal.Principal{Site: "site02", Role: principal.RoleCore, Name: "core"})
	otherCore := health.NewMonitor(server.Runtime, f.replica, f.keyMonitor)
	otherCore.Register(server.Runtime)
	server.Start()
	store, _ := f.sendReport("site01", f.NewReport("site01"))
	isMarkedDown := func(now time.Time) bool {
		table, err := f.replica.LoadSiteTable()
		require.NoError(t, err)
		require.NoError(t, (&controller{service: f.service}).markSilentStores(f.GetContext(), table, now))
		table, err = f.replica.LoadSiteTable()
		require.NoError(t, err)
		return table.GetStore("site01", "store").Down
	}
	f.health = health.NewMonitor(f.Server.Runtime, f.replica, f.keyMonitor) // It has received no heartbeat.
	otherCore.RecordStoreReport(store.Id)
	require.False(t, isMarkedDown(time.Now()))
	require.True(t, isMarkedDown(time.Now().Add(health.StoreTimeout)))
}
