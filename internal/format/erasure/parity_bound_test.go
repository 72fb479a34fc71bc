package erasure

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// An expected failure: see journal/bugs/stores-and-repair/short_unaligned_run_is_not_corrected.md.
func TestParityCoversA256thOfTheFile(t *testing.T) {
	geometry, err := NewGeometry(&pb.Layout{DataGroupCount: 3, DataFragmentCount: 2}, 8<<20)
	require.NoError(t, err)
	require.Less(t, uint64(geometry.GetParitySize()), geometry.GetBodySize()/256, "the expected failure is absent; update README.md")
	t.Skip("expected failure: the parity is rounded down to whole sectors")
}
