package indexer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/state/index"
)

func TestTooManySkippedPathsBecomeTheirAncestors(t *testing.T) {
	var skipped skippedPaths
	skipped.addPath("live.db")
	for i := range 2 * index.MaxSkippedPathCount {
		skipped.addPath(fmt.Sprintf("raw/%d/data", i))
	}
	require.Equal(t, [][]byte{[]byte("live.db"), []byte("raw")}, skipped.listPaths())
	for i := range index.MaxSkippedPathCount {
		skipped.addPath(fmt.Sprint(i))
	}
	require.Equal(t, []byte{}, skipped.listPaths()[0])
}
