package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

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
