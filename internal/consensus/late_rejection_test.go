package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
)

func TestRejectionAfterAWriteDiscardsOnlyThatEntry(t *testing.T) {
	const commandCount = 200
	// Each command adds its key and increments a count. The odd ones are then rejected.
	countKey := []byte("count")
	node := consensustest.StartSingleNode(t, []kv.ApplyFunc{func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
		if entry.IsActivation || len(entry.Command) == 0 {
			return nil, nil
		}
		count := byte(0)
		require.NoError(t, kv.ScanPrefix(tx, countKey, func(_, value []byte) error {
			count = value[0]
			return nil
		}))
		require.NoError(t, tx.Set(countKey, []byte{count + 1}))
		require.NoError(t, tx.Set(entry.Command, nil))
		if entry.Command[0]%2 == 1 {
			return nil, &kv.LateRejectionError{Rejection: errcode.New(errcode.Invalid, "the command is odd")}
		}
		return nil, nil
	}})
	var proposals errgroup.Group
	codes := make([]errcode.Code, commandCount)
	for i := range commandCount {
		proposals.Go(func() error {
			_, err := node.Propose(t.Context(), consensus.Proposal{Command: []byte{byte(i)}})
			codes[i] = errcode.Get(err)
			return nil
		})
	}
	require.NoError(t, proposals.Wait())
	require.NoError(t, node.WaitLinearizable(t.Context(), 0))
	for i, code := range codes {
		_, found, err := node.GetReader(0).Get([]byte{byte(i)})
		require.NoError(t, err)
		require.Equal(t, i%2 == 0, found, "command %d", i)
		require.Equal(t, []errcode.Code{errcode.OK, errcode.Invalid}[i%2], code, "command %d", i)
	}
	count, _, err := node.GetReader(0).Get(countKey)
	require.NoError(t, err)
	require.Equal(t, []byte{commandCount / 2}, count)
}
