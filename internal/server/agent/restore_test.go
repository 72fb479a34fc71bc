package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestMergedRegistrationIsAsStrictAsBoth(t *testing.T) {
	isInside := func(inner, outer string) bool { return inner == outer || outer == "valley" }
	early := &pb.Collection{Region: "valley", Excludes: []string{"*.tmp"}}
	later := &pb.Collection{Region: "north", Excludes: []string{"secret"}}
	for _, pair := range [][2]*pb.Collection{{early, later}, {later, early}} {
		merged := mergeRegistrations(pair[0], pair[1], isInside)
		require.Equal(t, "north", merged.Region)
		require.ElementsMatch(t, []string{"*.tmp", "secret"}, merged.Excludes)
		require.False(t, merged.Unpublished)
	}
	unpublished := &pb.Collection{Unpublished: true, Incarnation: 1}
	require.True(t, mergeRegistrations(early, unpublished, isInside).Unpublished)
	require.True(t, mergeRegistrations(unpublished, early, isInside).Unpublished)
	require.False(t, mergeRegistrations(unpublished, &pb.Collection{Incarnation: 1}, isInside).Unpublished)
}

func TestRemovedExclusionIsDroppedOrReported(t *testing.T) {
	const laterHistory = 1 << 40
	for name, test := range map[string]struct {
		restoredIndex, knownIndex uint64
		// expected is nil for a refusal.
		known, expected []string
	}{
		"removed":                  {5, 9, nil, []string{names.NoExclusion}},
		"replaced":                 {5, 9, []string{"secret"}, []string{"secret"}},
		"added in another history": {5, laterHistory, []string{"raw", "secret"}, []string{"raw", "secret"}},
		"outdated record":          {9, 5, nil, []string{"raw"}},
		"outdated exclusion":       {9, 5, []string{"secret"}, nil},
		"lost in another history":  {5, laterHistory, nil, nil},
		"unknown index":            {0, 9, nil, nil},
	} {
		restored, known := &pb.Collection{Excludes: []string{"raw"}}, &pb.Collection{Excludes: test.known}
		merged := mergeRegistrations(restored, known, func(_, _ string) bool { return true })
		err := dropRemovedExclusions(merged, restored, test.restoredIndex,
			&pb.AgentRegistrations_Registration{Collection: known, LogIndex: test.knownIndex})
		if test.expected == nil {
			require.ErrorContains(t, err, "--remove-exclude", name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, test.expected, merged.Excludes, name)
	}
}
