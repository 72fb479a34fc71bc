package durabilityservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestFrequentDirectoryChangesDoNotExtendTheWaitForTheLeader(t *testing.T) {
	c, start := &controller{}, time.Now()
	for step := range uint64(10) {
		c.observeDirectory(&pb.Directory{Version: 2 + step}, 1, start.Add(time.Duration(step)*time.Second))
	}
	require.Equal(t, start, c.directorySeenAt)

	later := start.Add(time.Minute)
	c.observeDirectory(&pb.Directory{Version: 12}, 11, later)
	require.Equal(t, later, c.directorySeenAt)
}
