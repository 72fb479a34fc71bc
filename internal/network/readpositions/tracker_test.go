package readpositions

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func newRequest(tracker *Tracker) *pb.Consistency {
	request := &pb.Consistency{}
	tracker.AddToRequest(request)
	return request
}

func requirePosition(t *testing.T, expectedIndex, expectedSiteHash uint64, trackers ...*Tracker) {
	for _, tracker := range trackers {
		require.Equal(t, []Position{{2, expectedIndex, expectedSiteHash}}, slices.Collect(List(newRequest(tracker).ReadPositions).IteratePositions()))
	}
}

func TestOnlyACheckedPositionIsReplaced(t *testing.T) {
	directory := t.TempDir()
	tracker, otherProcess := NewTracker(directory), NewTracker(directory)
	recordReply := func(tracker *Tracker, request *pb.Consistency, index uint64, site string) {
		tracker.RecordReply(request, List{}.AppendPosition(Position{2, index, HashSite(site)}))
	}
	earlyRequest := newRequest(tracker)
	recordReply(tracker, newRequest(tracker), 10, "site-a")
	recordReply(tracker, earlyRequest, 9, "site-a")
	requirePosition(t, 10, HashSite("site-a"), tracker, NewTracker(directory))
	recordReply(tracker, earlyRequest, 11, "site-b")
	requirePosition(t, 11, 0, tracker, NewTracker(directory))
	// The position of an undone restore must not delay every later lookup.
	recordReply(tracker, newRequest(tracker), 5, "site-a")
	requirePosition(t, 5, HashSite("site-a"), tracker, NewTracker(directory))

	recordReply(otherProcess, newRequest(otherProcess), 7, "site-b")
	laterProcess := NewTracker(directory)
	requirePosition(t, 7, 0, laterProcess)
	recordReply(laterProcess, newRequest(laterProcess), 8, "site-a")
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, files, 1)
}
