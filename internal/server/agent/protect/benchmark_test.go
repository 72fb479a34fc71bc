package protect

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content/contenttest"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
)

// BenchmarkEncode verifies, encrypts, encodes and hashes one stripe from memory, without a network.
func BenchmarkEncode(b *testing.B) {
	publicKey := thresholdtest.Generate(b, 2, "site01", "site02").Epoch.GetPublicKey()
	for name, sizes := range map[string][]int{"large": {256 << 20}, "small": slices.Repeat([]int{13_500}, pack.MaxItemCount)} {
		b.Run(name, func(b *testing.B) {
			f := &fixture{memory: &contenttest.Source{}, contents: map[string][]byte{}}
			f.addFiles(sizes...)
			for plan, err := range planStripes(listFiles(f.files, nil), defaultLimits) {
				require.NoError(b, err)
				geometry, err := erasure.NewGeometry(&pb.Layout{DataGroupCount: 8, DataFragmentCount: 8}, plan.payloadSize)
				require.NoError(b, err)
				b.SetBytes(int64(plan.payloadSize))
				for b.Loop() {
					payload, err := newPayload(f.memory, plan, 1, publicKey, pack.NewSeed(), nil)
					require.NoError(b, err)
					encoder := newStripeEncoder(payload, geometry, semaphore.NewWeighted(int64(getWorkerCount())))
					shared := encoder.startPass(b.Context(), allGroups, 0, passEvents{})
					var streams errgroup.Group
					for groupIndex := range geometry.GetGroupCount() {
						streams.Go(func() error {
							stream := encoder.openStream(b.Context(), groupIndex, shared)
							defer stream.closeStream() //nolint:errcheck // WriteTo returns the same error
							_, err := stream.WriteTo(io.Discard)
							return err
						})
					}
					require.NoError(b, streams.Wait())
					encoder.running.Wait()
					payload.closeReaders()
				}
			}
		})
	}
}
