package threshold

import (
	"bytes"
	"fmt"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

func newTestKey(t testing.TB) *PublicKey {
	key, err := ParsePublicKey(new(edwards25519.Point).ScalarBaseMult(newScalar(7)).Bytes())
	require.NoError(t, err)
	return key
}

// runBatch passes the points of the capsule at faultyIndex to injectFault, and encodes that capsule from the result.
func runBatch(key *PublicKey, capsuleCount, faultyIndex int, injectFault func(*capsulePoints)) bool {
	batch, isAccepted := key.NewBatch(capsuleCount), true
	for i := range capsuleCount {
		secret, label := &Secret{byte(i), byte(i >> 8)}, fmt.Appendf(nil, "label %d", i)
		capsule := batch.AppendCapsule(nil, secret, label)
		if i == faultyIndex {
			injectFault(&batch.lastPoints)
			context := newLabelContext(key.encoding[:], label)
			randomness, nonce := context.deriveScalars(secret)
			capsule = new(context.encodeCapsule(secret, &randomness, &nonce, &batch.lastPoints))[:]
		}
		isAccepted = batch.AddCheck(capsule, secret, label) && isAccepted
	}
	return batch.Verify() && isAccepted
}

func TestBatchDetectsEachWrongPoint(t *testing.T) {
	key := newTestKey(t)
	faults := map[string]func(*projectivePoint){
		"off the curve": func(p *projectivePoint) { p.x.Add(&p.x, &p.y) },
		"negated":       func(p *projectivePoint) { p.x.Negate(&p.x) },
		"plus the point of order 2": func(p *projectivePoint) {
			p.x.Negate(&p.x)
			p.y.Negate(&p.y)
		},
		"generator": func(p *projectivePoint) { *p = toProjective(edwards25519.NewGeneratorPoint()) },
	}
	for _, capsuleCount := range []int{1, minCombinedCount - 1, minCombinedCount, 70} {
		require.True(t, runBatch(key, capsuleCount, -1, nil), "%d capsules", capsuleCount)
		for name, injectFault := range faults {
			if name == "plus the point of order 2" && capsuleCount < minCombinedCount {
				continue // IsCapsuleOf decides, and such a capsule opens if its challenge is even.
			}
			for index := range capsulePointCount {
				isAccepted := runBatch(key, capsuleCount, index%capsuleCount, func(points *capsulePoints) { injectFault(&points[index]) })
				require.False(t, isAccepted, "point %d is %s, among %d capsules", index, name, capsuleCount)
			}
		}
	}
	swapPoints := func(p *capsulePoints) { p[pointIndex], p[commitmentIndex] = p[commitmentIndex], p[pointIndex] }
	require.False(t, runBatch(key, 70, 3, swapPoints))
	require.False(t, runBatch(&PublicKey{encoding: key.encoding, table: getGeneratorTable()}, 70, -1, nil))
}

func TestBatchDetectsWrongBytesSecretsAndLabels(t *testing.T) {
	key, secret, label := newTestKey(t), &Secret{1}, []byte("label")
	batch := key.NewBatch(0)
	capsule := batch.AppendCapsule(nil, secret, label)
	require.Equal(t, key.AppendCapsule(nil, secret, label), capsule)
	require.True(t, batch.AddCheck(capsule, secret, label) && batch.Verify())
	require.False(t, batch.AddCheck(capsule, &Secret{2}, label))
	require.False(t, batch.AddCheck(capsule, secret, []byte("other")))
	for offset := range capsule {
		damaged := bytes.Clone(capsule)
		damaged[offset] ^= 1
		require.False(t, batch.AddCheck(damaged, secret, label), "offset %d", offset)
	}
}

func BenchmarkCheckedCapsule(b *testing.B) {
	const capsuleCount = 256
	key := newTestKey(b)
	for name, run := range map[string]func() bool{
		"batch": func() bool { return runBatch(key, capsuleCount, -1, nil) },
		"single": func() (isValid bool) {
			for range capsuleCount {
				isValid = key.IsCapsuleOf(key.AppendCapsule(nil, &Secret{}, nil), &Secret{}, nil)
			}
			return isValid
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.True(b, run())
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*capsuleCount), "µs/capsule")
		})
	}
}
