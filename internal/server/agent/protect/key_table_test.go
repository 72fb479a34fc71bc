package protect

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/keytable"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

// addKeyTable ends the payload as a protect or a compaction does.
func (s *blobStripe) addKeyTable(entryCount int) {
	publicKey, err := threshold.ParsePublicKey(s.template.publicKey)
	require.NoError(s.t, err)
	stripe, checked := s.template.stripe, &checkedRange{data: make([]byte, keytable.GetSize(entryCount)), offset: uint64(len(s.payload))}
	require.NoError(s.t, newKeyTable(publicKey, stripe.Id, s.template.seed, s.template.items, checked.offset).fillRange(checked))
	require.True(s.t, checked.isIntact())
	s.payload = append(s.payload, checked.data...)
	stripe.PayloadSize, stripe.KeyTableEntryCount = uint64(len(s.payload)), uint32(entryCount)
}

func TestRegenerationRebuildsTheKeyTable(t *testing.T) {
	const entryCount = keytable.SectionSpan + 3
	s, moved := newBlobStripe(t, 1), newBlobStripe(t, 2)
	for i := range entryCount {
		s.addRecord(fmt.Sprint(i), fmt.Append(nil, "content ", i))
		moved.moveRecord(s, i, &pb.ByteRange{Length: uint64(s.template.items[i].Record.Size)})
	}
	// An abandoned record keeps its entry.
	abandoned := s.template.items[5]
	abandoned.Abandoned = true
	for _, stripe := range []*blobStripe{s, moved} {
		stripe.addKeyTable(entryCount)
		stripe.commitStripe()
	}
	s.requireRemainder(int(abandoned.Record.Size))
	moved.requireRemainder(0)
}
