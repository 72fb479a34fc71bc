package protect

import (
	"bytes"
	"context"
	"errors"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// memoryStripe implements storedReader.
type memoryStripe struct {
	// template lacks the group index and the semaphores.
	template        groupRegeneration
	payload         []byte
	streams         [][]byte
	successorBlocks []blob.Node
	readError       error
	// readRanges has the ranges that the last regeneration has read.
	readRanges []stripereader.Range
}

func (m *memoryStripe) readCiphertext(
	_ context.Context, ranges []stripereader.Range, visit func(int, []byte,
	) bool) error {
	for i, requested := range ranges {
		if m.readError != nil || !visit(i, m.payload[requested.Offset:][:requested.Size]) {
			return errors.Join(m.readError, errors.New("unreadable range"))
		}
	}
	m.readRanges = append(m.readRanges, ranges...)
	return nil
}

func (m *memoryStripe) listSuccessorBlocks(context.Context, *pb.FileVersion, uint64, uint64) ([]blob.Node, error) {
	return slices.Clone(m.successorBlocks), nil
}

// regenerateGroup requires that the stored group is sent, or no byte. It returns the bytes read from the stripe.
func (m *memoryStripe) regenerateGroup(t *testing.T, groupIndex int) (readBytes int, err error) {
	t.Helper()
	g, response, pacedBytes := m.template, httptest.NewRecorder(), 0
	g.groupIndex, g.stored, m.readRanges = groupIndex, m, nil
	g.workers, g.remainderMemory = semaphore.NewWeighted(2), semaphore.NewWeighted(maxRemainderBytes)
	err = g.sendGroup(t.Context(), response, func(_ context.Context, byteCount int) error {
		pacedBytes += byteCount
		return nil
	})
	require.Equal(t, response.Body.Len(), pacedBytes)
	if err == nil {
		require.True(t, bytes.Equal(m.streams[groupIndex], response.Body.Bytes()), "group %d differs", groupIndex)
	} else {
		require.Empty(t, response.Body.Bytes())
	}
	for _, read := range m.readRanges {
		readBytes += read.Size
	}
	return readBytes, err
}

// regenerateGroups returns the bytes that each group has read from the stripe.
func (m *memoryStripe) regenerateGroups(t *testing.T) (readBytes []int) {
	t.Helper()
	for groupIndex := range m.streams {
		byteCount, err := m.regenerateGroup(t, groupIndex)
		require.NoError(t, err, "group %d", groupIndex)
		readBytes = append(readBytes, byteCount)
	}
	return readBytes
}

func TestRegenerationOfFormat1SendsTheSameGroupOrNoByte(t *testing.T) {
	const smallRecordSize = pack.CapsuleSize + 700 + pack.TagSize
	f := newFixture(t, 5, 3, 2)
	f.addFiles(700, 700, 0, 5<<20, 700)
	f.contents["1"][0]++ // an abandoned record
	f.requireSaved("1")
	stripe := f.listCommittedStripes()[0]
	geometry, err := erasure.GetStripeGeometry(stripe)
	require.NoError(t, err)
	items := storetest.Query(f.core, func(state *storetest.State) []*pb.PackItem { return state.Items[stripe.Id] })
	seed := pack.Seed(*f.keys.Open(t, stripe.PackCapsule, pack.AppendPackLabel(nil, stripe.Id)))
	m := &memoryStripe{payload: f.readPayload(stripe), streams: f.readStreams(stripe), template: groupRegeneration{
		stripe: stripe, items: items, geometry: geometry, seed: seed, publicKey: f.keys.Epoch.GetPublicKey(),
		source: f.source,
	}}
	require.Equal(t, []int{smallRecordSize, 0, 0, smallRecordSize, smallRecordSize}, m.regenerateGroups(t))

	m.template.seed = pack.NewSeed()
	_, err = m.regenerateGroup(t, 0)
	require.Equal(t, errcode.Corrupt, errcode.Get(err))
	m.template.seed = seed

	// The last record lies in the last data group. Its capsule needs no original.
	f.contents["4"][699]++
	const bothSizes = 2*smallRecordSize - pack.CapsuleSize
	require.Equal(t, []int{smallRecordSize, 0, 700 + pack.TagSize, bothSizes, bothSizes}, m.regenerateGroups(t))
	m.payload[len(m.payload)-1]++
	_, err = m.regenerateGroup(t, 3)
	require.Equal(t, errcode.Corrupt, errcode.Get(err), "a store has returned a wrong byte")

	for groupIndex := range m.streams {
		require.NoError(t, probeOriginals(t.Context(), f.source, items, geometry, groupIndex))
	}
	for offset := 0; offset < len(f.contents["3"]); offset += content.BlockSize {
		f.contents["3"][offset]++
	}
	for _, groupIndex := range []int{1, 4} {
		readBytes, err := m.regenerateGroup(t, groupIndex)
		require.ErrorIs(t, err, errDecodingIsCheaper)
		require.Zero(t, readBytes)
	}
	require.Equal(t, errcode.Corrupt, errcode.Get(probeOriginals(t.Context(), f.source, items, geometry, 1)))
	require.Zero(t, f.memory.GetOpenCount(), "open readers")
}
