package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestOnlyADeficitThatANewStripeSharesRefusesIt(t *testing.T) {
	const mebibyte = 1 << 20
	rooms := []siteRoom{{capacityBytes: 16 * mebibyte}}
	for range 6 {
		rooms = append(rooms, siteRoom{capacityBytes: 128 * mebibyte})
	}
	wideIndexes, allIndexes := []int{0, 3, 4, 5, 6}, []int{0, 1, 2, 3, 4, 5, 6}
	existing := demand{&pb.LayoutUsage{GroupCount: 4, GroupBytes: 80 * mebibyte}, wideIndexes, wideIndexes}
	for groupBytes, expected := range map[uint64]bool{12 << 10: false, 60 * mebibyte: true} {
		added := demand{&pb.LayoutUsage{GroupCount: 4, GroupBytes: groupBytes}, allIndexes, allIndexes}
		require.Equal(t, expected, lacksRoom(rooms, []demand{added, existing}, wideIndexes), "%d bytes", groupBytes)
	}
}
