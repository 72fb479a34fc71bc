package threshold_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
)

// getSites returns the names of the sites from first to last.
func getSites(first, last int) (sites []string) {
	for number := first; number <= last; number++ {
		sites = append(sites, fmt.Sprintf("site%02d", number))
	}
	return sites
}

// fixture is one capsule and every holder's partial for it.
type fixture struct {
	threshold.LabelledCapsule
	publicKey []byte
	secret    threshold.Secret
	sharing   *threshold.Sharing
	verified  *threshold.VerifiedCapsule
	shares    []*threshold.Share
	partials  [][]byte
}

func newFixture(t testing.TB, federation *thresholdtest.Federation) *fixture {
	f := &fixture{secret: sha256.Sum256([]byte("secret")), publicKey: federation.Epoch.GetPublicKey()}
	key, err := threshold.ParsePublicKey(federation.Epoch.GetPublicKey())
	require.NoError(t, err)
	f.Label = []byte("label")
	f.Capsule = key.AppendCapsule(nil, &f.secret, f.Label)
	f.sharing, err = threshold.ParseSharing(federation.Epoch)
	require.NoError(t, err)
	f.verified = f.verifyCapsule(f.Capsule, f.Label)
	require.NotNil(t, f.verified)
	for _, stored := range federation.Shares {
		share, err := threshold.ParseShare(stored)
		require.NoError(t, err)
		f.shares = append(f.shares, share)
		f.partials = append(f.partials, share.ComputePartials([]*threshold.VerifiedCapsule{f.verified})[0][:])
	}
	return f
}

func (f *fixture) verifyCapsule(capsule, label []byte) *threshold.VerifiedCapsule {
	return f.sharing.VerifyCapsules([]threshold.LabelledCapsule{{Capsule: capsule, Label: label}})[0]
}

func (f *fixture) getOpening(quorum []uint32) threshold.Opening {
	opening := threshold.Opening{LabelledCapsule: f.LabelledCapsule}
	for _, shareIndex := range quorum {
		opening.Partials = append(opening.Partials, f.partials[shareIndex])
	}
	return opening
}

func combineOpening(t testing.TB, sharing *threshold.Sharing, quorum []uint32, opening threshold.Opening) *threshold.Secret {
	combiner, err := sharing.NewCombiner(quorum)
	require.NoError(t, err)
	return combiner.Combine([]threshold.Opening{opening})[0]
}

// getSubsets returns every subset of size elements of the share indexes below holderCount.
func getSubsets(holderCount, size int) (subsets [][]uint32) {
	for mask := range uint(1) << holderCount {
		if bits.OnesCount(mask) == size {
			var subset []uint32
			for ; mask != 0; mask &= mask - 1 {
				subset = append(subset, uint32(bits.TrailingZeros(mask)))
			}
			subsets = append(subsets, subset)
		}
	}
	return subsets
}

func TestEveryQuorumOpensAndNoSmallerSetDoes(t *testing.T) {
	federation := thresholdtest.Generate(t, 2, getSites(1, 5)...).Reshare(t, 5, getSites(1, 14)...)
	f := newFixture(t, federation)
	quorums := getSubsets(14, 5)
	require.Len(t, quorums, 2002)
	for _, quorum := range quorums {
		require.Equal(t, &f.secret, combineOpening(t, f.sharing, quorum, f.getOpening(quorum)), "quorum %v", quorum)
	}

	// Interpolate as if the threshold were lower, which succeeds if the polynomial's degree is.
	for size := 1; size < 5; size++ {
		lowered := proto.CloneOf(federation.Epoch)
		lowered.Threshold, lowered.Commitments = uint32(size), lowered.GetCommitments()[:size]
		sharing, err := threshold.ParseSharing(lowered)
		require.NoError(t, err)
		for _, subset := range getSubsets(14, size) {
			require.Nil(t, combineOpening(t, sharing, subset, f.getOpening(subset)), "subset %v", subset)
		}
	}
	for _, invalid := range [][]uint32{nil, {0, 1, 2, 3}, {0, 1, 2, 3, 3}, {0, 1, 2, 3, 14}} {
		_, err := f.sharing.NewCombiner(invalid)
		require.Equal(t, errcode.Invalid, errcode.Get(err), "share indexes %v", invalid)
	}
}

func TestMixedEpochsOpenNothing(t *testing.T) {
	previous := thresholdtest.Generate(t, 3, getSites(1, 7)...)
	old, refreshed := newFixture(t, previous), newFixture(t, previous.Reshare(t, 3, getSites(1, 7)...))
	require.Equal(t, old.Capsule, refreshed.Capsule)
	for _, quorum := range getSubsets(7, 3) {
		for oldCount := range 4 {
			opening := refreshed.getOpening(quorum)
			copy(opening.Partials[:oldCount], old.getOpening(quorum).Partials)
			secret := combineOpening(t, refreshed.sharing, quorum, opening)
			require.Equal(t, oldCount == 0 || oldCount == 3, secret != nil, "quorum %v with %d old partials", quorum, oldCount)
		}
	}
}

func TestCapsuleOutlivesEveryOriginalHolder(t *testing.T) {
	federation := thresholdtest.Generate(t, 2, getSites(1, 5)...)
	f := newFixture(t, federation)
	for _, step := range []struct{ threshold, first, last int }{{3, 4, 11}, {3, 9, 13}, {7, 11, 30}} {
		federation = federation.Reshare(t, step.threshold, getSites(step.first, step.last)...)
		require.Equal(t, &f.secret, federation.Open(t, f.Capsule, f.Label))
	}
}

func TestWrongLabelOrChangedCapsuleIsRejected(t *testing.T) {
	f := newFixture(t, thresholdtest.Generate(t, 2, getSites(1, 5)...))
	require.Nil(t, f.verifyCapsule(f.Capsule, []byte("other")))
	require.Nil(t, f.verifyCapsule(f.Capsule[1:], f.Label))
	require.Nil(t, newFixture(t, thresholdtest.Generate(t, 2, getSites(1, 5)...)).verifyCapsule(f.Capsule, f.Label), "another federation")

	// One batch also shows that invalid capsules do not disturb a valid one.
	batch := []threshold.LabelledCapsule{f.LabelledCapsule}
	for bit := range 8 * threshold.CapsuleSize {
		changed := slices.Clone(f.Capsule)
		changed[bit/8] ^= 1 << (bit % 8)
		batch = append(batch, threshold.LabelledCapsule{Capsule: changed, Label: f.Label})
	}
	for i, verified := range f.sharing.VerifyCapsules(append(batch, f.LabelledCapsule)) {
		require.Equal(t, i == 0 || i == len(batch), verified != nil, "capsule %d", i)
	}

	quorum := []uint32{3, 1}
	opening := f.getOpening(quorum)
	opening.Label = []byte("other")
	require.Nil(t, combineOpening(t, f.sharing, quorum, opening))
}

func TestPartialProofIdentifiesWrongPartial(t *testing.T) {
	f := newFixture(t, thresholdtest.Generate(t, 2, getSites(1, 5)...))
	proof := f.shares[2].ProvePartial(f.verified, (*threshold.Partial)(f.partials[2]))
	require.True(t, f.sharing.VerifyPartial(2, f.verified, f.partials[2], proof))
	require.False(t, f.sharing.VerifyPartial(3, f.verified, f.partials[2], proof), "another holder")
	require.False(t, f.sharing.VerifyPartial(2, f.verified, f.partials[3], proof), "another partial")
	require.False(t, f.sharing.VerifyPartial(2, f.verified, f.partials[2], proof[1:]), "short proof")
	require.False(t, f.sharing.VerifyPartial(2, f.verified, f.partials[3], f.shares[2].ProvePartial(f.verified, (*threshold.Partial)(f.partials[3]))),
		"proof made for a wrong partial")
	for i := range proof {
		changed := slices.Clone(proof)
		changed[i] ^= 1
		require.False(t, f.sharing.VerifyPartial(2, f.verified, f.partials[2], changed), "byte %d", i)
	}
}

func TestBatchesRoundTrip(t *testing.T) {
	f := newFixture(t, thresholdtest.Generate(t, 3, getSites(1, 8)...))
	rapid.Check(t, func(r *rapid.T) {
		labels := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 300), 0, 19).Draw(r, "labels")
		quorum := rapid.Permutation([]uint32{0, 1, 2, 3, 4, 5, 6, 7}).Draw(r, "holders")[:3]
		combiner, err := f.sharing.NewCombiner(quorum)
		require.NoError(r, err)
		capsules, expected := f.wrapSecrets(r, labels)
		require.Equal(r, expected, combiner.Combine(f.getOpenings(capsules, quorum)))
	})
}

func (f *fixture) wrapSecrets(t require.TestingT, labels [][]byte) ([]threshold.LabelledCapsule, []*threshold.Secret) {
	key, err := threshold.ParsePublicKey(f.publicKey)
	require.NoError(t, err)
	capsules, secrets := make([]threshold.LabelledCapsule, len(labels)), make([]*threshold.Secret, len(labels))
	for i, label := range labels {
		secrets[i] = new(sha256.Sum256(label))
		capsules[i] = threshold.LabelledCapsule{Capsule: key.AppendCapsule(nil, secrets[i], label), Label: label}
	}
	return capsules, secrets
}

func (f *fixture) getOpenings(capsules []threshold.LabelledCapsule, quorum []uint32) []threshold.Opening {
	openings := make([]threshold.Opening, len(capsules))
	verified := f.sharing.VerifyCapsules(capsules)
	for _, shareIndex := range quorum {
		for i, partial := range f.shares[shareIndex].ComputePartials(verified) {
			openings[i] = threshold.Opening{LabelledCapsule: capsules[i], Partials: append(openings[i].Partials, partial[:])}
		}
	}
	return openings
}

func TestInvalidBundleFailsTheSession(t *testing.T) {
	previous := thresholdtest.Generate(t, 2, getSites(1, 5)...)
	for name, changeBundle := range map[string]func(*pb.KeyDealBundle){
		"share":      func(bundle *pb.KeyDealBundle) { bundle.EncryptedShares[1][40] ^= 1 },
		"commitment": func(bundle *pb.KeyDealBundle) { bundle.Commitments[1] = bundle.Commitments[0] },
		"signature":  func(bundle *pb.KeyDealBundle) { bundle.Signature[3] ^= 1 },
		"empty":      func(bundle *pb.KeyDealBundle) { bundle.Reset() },
	} {
		attempt, sessions := previous.Deal(t, 2, getSites(1, 6)...)
		changeBundle(attempt.GetParticipants()[0].GetBundle())
		_, err := sessions[1].Finish(attempt)
		require.ErrorContains(t, err, "site01", name)
	}

	// A correctly signed bundle that does not reshare the dealer's share would change the key.
	previous.Shares[0].Scalar = previous.Shares[1].GetScalar()
	attempt, sessions := previous.Deal(t, 2, getSites(1, 6)...)
	_, err := sessions[5].Finish(attempt)
	require.ErrorContains(t, err, "share index 0 sent an invalid share")
	_, err = threshold.ParseShare(previous.Shares[0])
	require.Equal(t, errcode.Corrupt, errcode.Get(err))
}

func TestParsePublicKeyRejectsWeakPoints(t *testing.T) {
	identity := append([]byte{1}, make([]byte, 31)...)
	orderFour := make([]byte, 32)
	offCurve := append([]byte{2}, make([]byte, 31)...)
	for _, encoding := range [][]byte{nil, identity[:31], identity, orderFour, offCurve} {
		_, err := threshold.ParsePublicKey(encoding)
		require.Equal(t, errcode.Invalid, errcode.Get(err), "%x", encoding)
	}
}

func FuzzCapsuleAndPartial(f *testing.F) {
	valid := newFixture(f, thresholdtest.Generate(f, 2, getSites(1, 5)...))
	f.Add(valid.Capsule, valid.partials[0], make([]byte, threshold.PartialProofSize))
	f.Add(make([]byte, threshold.CapsuleSize), make([]byte, threshold.PartialSize), []byte{})
	f.Fuzz(func(t *testing.T, capsule, partial, proof []byte) {
		require.Equal(t, bytes.Equal(capsule, valid.Capsule), valid.verifyCapsule(capsule, valid.Label) != nil)
		require.False(t, valid.sharing.VerifyPartial(0, valid.verified, partial, proof))
		opening := threshold.Opening{LabelledCapsule: threshold.LabelledCapsule{Capsule: capsule, Label: valid.Label}, Partials: [][]byte{partial, valid.partials[1]}}
		if secret := combineOpening(t, valid.sharing, []uint32{0, 1}, opening); secret != nil {
			require.Equal(t, valid.secret, *secret)
		}
	})
}

// BenchmarkCapsule reports the cost of each step per capsule, at 5 of 14 in batches of 256.
func BenchmarkCapsule(b *testing.B) {
	f := newFixture(b, thresholdtest.Generate(b, 5, getSites(1, 14)...))
	labels := make([][]byte, 256)
	for i := range labels {
		labels[i] = fmt.Appendf(nil, "%0120d", i)
	}
	quorum := []uint32{12, 0, 7, 3, 9}
	capsules, _ := f.wrapSecrets(b, labels)
	verified, openings := f.sharing.VerifyCapsules(capsules), f.getOpenings(capsules, quorum)
	combiner, err := f.sharing.NewCombiner(quorum)
	require.NoError(b, err)
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"wrap", func() { f.wrapSecrets(b, labels) }},
		{"verify", func() { f.sharing.VerifyCapsules(capsules) }},
		{"partial", func() { f.shares[0].ComputePartials(verified) }},
		{"combine", func() { combiner.Combine(openings) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*len(labels)), "µs/capsule")
		})
	}
}

// BenchmarkResharing times one holder's part in the resharing of one key among 50 sites.
func BenchmarkResharing(b *testing.B) {
	federation := thresholdtest.Generate(b, 17, getSites(1, 49)...)
	for b.Loop() {
		federation.Reshare(b, 17, getSites(1, 50)...)
	}
	b.ReportMetric(b.Elapsed().Seconds()*1000/float64(50*b.N), "ms/holder")
}
