package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

func TestPublishOfALostCollectionInAnotherRegionDeletesItsRecordedRule(t *testing.T) {
	a := &agent{runtime: transporttest.NewFederation(t, site).NewServer(agentPrincipal).Runtime, updaters: map[string]*updater{}}
	for lostRegion, expectedCount := range map[string]int{"north": 0, transporttest.Region: 1} {
		lost, record := &pb.Collection{Name: collectionName, Region: lostRegion}, &pb.AgentNarrowings{}
		a.getUpdater(collectionName).lostCollection.Store(lost)
		require.NoError(t, a.updateRecord(getNarrowingsFileName(lost), record, func() {
			record.Narrowings = []*pb.AgentNarrowings_Narrowing{{Region: "north", Paths: [][]byte{nil}}}
		}))
		_, err := a.narrowCollection(t.Context(), &pb.PublishRequest{Name: collectionName, Region: transporttest.Region}, "", nil)
		require.NoError(t, err)
		require.NoError(t, a.readRecord(getNarrowingsFileName(lost), record))
		require.Len(t, record.Narrowings, expectedCount, lostRegion)
	}
}
