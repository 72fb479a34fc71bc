package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

func TestBatchReaderEqualsPointReads(t *testing.T) {
	const stripeCount = 40
	f := newFixture(t, 7, 4)
	for i := range stripeCount {
		if stripe, _ := f.reserveFiles(newFile("a", 1000)); i%3 == 0 {
			f.requireApplied(newAbortCommand(stripe))
		}
	}
	reader := keyspace.NewBatchReader(f.state)
	defer reader.Close()
	for _, stripeID := range []uint64{1, 2, 3, 4, 5, 8, 30, 31, 33, 9, 12, 39, 40, 41, 20} {
		actual, err := stripestate.GetStripe(reader, stripeID)
		require.NoError(t, err)
		require.True(t, proto.Equal(f.getStripe(stripeID), actual), "stripe %d", stripeID)
	}
}
