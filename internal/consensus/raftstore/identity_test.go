package raftstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAStoreWithoutGroupsTakesAnotherSiteID(t *testing.T) {
	options := makeOptions(newDisks(t))
	for _, siteID := range []uint32{6, 1006} {
		options.SiteID = siteID
		store, err := Open(options)
		require.NoError(t, err)
		require.Zero(t, store.RaftID)
		require.NoError(t, store.SaveRaftID(store.DrawRaftID()))
		if siteID == 1006 {
			appendEntry(t, store, 1)
		}
		require.NoError(t, store.Close())
	}
	options.SiteID = 2006
	_, err := Open(options)
	require.ErrorContains(t, err, "belongs to site ID 1006, not 2006")
}
