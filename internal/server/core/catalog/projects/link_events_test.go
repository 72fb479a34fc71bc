package projects

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestChangeWhoseLinksExceedTheLogEntryIsRefused(t *testing.T) {
	path := make([]byte, maxRuleBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(path) // It never fails.
	source := &itemSource{linkEvents: []*pb.LinkEvent{{Path: path}}}
	change := &itemChange{
		mirroring: &pb.StageMirroring{}, sources: map[string]*itemSource{"data": source}, selectors: []*selector{{collectionName: "data"}},
	}
	require.Equal(t, errcode.Invalid, errcode.Get(change.encodeLinkEvents()))
	source.linkEvents[0].Path = path[:maxRuleBytes/2]
	require.NoError(t, change.encodeLinkEvents())
}
