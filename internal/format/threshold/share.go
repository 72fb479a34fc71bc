package threshold

import (
	"bytes"

	"filippo.io/edwards25519"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Sizes in bytes.
const (
	PartialSize      = pointSize
	PartialProofSize = challengeSize + scalarSize
)

// Sharing is the public description of one epoch. Holder i has the polynomial's value at i+1.
type Sharing struct {
	publicKey   []byte
	commitments []*edwards25519.Point
	holderCount int
	// weight is 1 / (64 * (holderCount-1)!). Holders multiply their shares by it, which makes the
	// reader's Lagrange coefficients small integers and lets both sides clear the cofactor.
	weight edwards25519.Scalar
}

// ParseSharing validates epoch and decodes its commitments.
func ParseSharing(epoch *pb.KeyEpoch) (*Sharing, error) {
	threshold, holderCount := int(epoch.GetThreshold()), len(epoch.GetHolders())
	if threshold < 1 || threshold > holderCount || len(epoch.GetCommitments()) != threshold ||
		!bytes.Equal(epoch.GetCommitments()[0], epoch.GetPublicKey()) {
		return nil, errcode.New(errcode.Invalid, "key epoch %d is inconsistent: threshold %d, %d holders, %d commitments, public key %x",
			epoch.GetEpoch(), threshold, holderCount, len(epoch.GetCommitments()), epoch.GetPublicKey())
	}
	sharing := &Sharing{publicKey: epoch.GetPublicKey(), holderCount: holderCount, weight: *newScalar(64)}
	for _, encoding := range epoch.GetCommitments() {
		commitment, err := new(edwards25519.Point).SetBytes(encoding)
		if err != nil {
			return nil, errcode.New(errcode.Invalid, "commitment %x of key epoch %d is not a point", encoding, epoch.GetEpoch())
		}
		sharing.commitments = append(sharing.commitments, commitment)
	}
	for factor := 2; factor < holderCount; factor++ {
		sharing.weight.Multiply(&sharing.weight, newScalar(uint32(factor)))
	}
	sharing.weight.Invert(&sharing.weight)
	return sharing, nil
}

// getVerificationKey returns the weighted share of holder shareIndex times the generator.
func (s *Sharing) getVerificationKey(shareIndex uint32) *edwards25519.Point {
	powers := []*edwards25519.Scalar{&s.weight}
	for len(powers) < len(s.commitments) {
		powers = append(powers, new(edwards25519.Scalar).Multiply(powers[len(powers)-1], newScalar(shareIndex+1)))
	}
	return new(edwards25519.Point).VarTimeMultiScalarMult(powers, s.commitments)
}

// LabelledCapsule is a capsule and the label under which it is presented.
type LabelledCapsule struct{ Capsule, Label []byte }

// VerifiedCapsule is a capsule that was made for its label. Only VerifyCapsules creates one.
type VerifiedCapsule struct {
	context labelContext
	// point is 8rG, which has no component of small order.
	point edwards25519.Point
}

// VerifyCapsules checks that each capsule was made under the federation key for its label. The
// result is nil for each one that was not.
func (s *Sharing) VerifyCapsules(capsules []LabelledCapsule) []*VerifiedCapsule {
	verified := make([]*VerifiedCapsule, len(capsules))
	var indexes []int
	var commitments []projectivePoint
	for i, input := range capsules {
		statement, valid := parseStatement(input.Capsule)
		if !valid {
			continue
		}
		verified[i] = &VerifiedCapsule{context: newLabelContext(s.publicKey, input.Label)}
		verified[i].point.MultByCofactor(&statement.points[0])
		indexes = append(indexes, i)
		commitments = statement.appendCommitments(commitments)
	}
	encodings := make([][pointSize]byte, len(commitments))
	encodePoints(encodings, commitments)
	for position, i := range indexes {
		capsule := capsules[i].Capsule
		expected := verified[i].context.hashToBytes(domainChallenge, capsule[:challengeOffset], encodings[2*position][:], encodings[2*position+1][:])
		if !bytes.Equal(expected[:challengeSize], capsule[challengeOffset:responseOffset]) {
			verified[i] = nil
		}
	}
	return verified
}

// statement is the decoded proof of a capsule: rG and rH have the same logarithm.
type statement struct {
	points    [2]edwards25519.Point
	challenge []byte
	response  edwards25519.Scalar
}

func parseStatement(capsule []byte) (parsed statement, valid bool) {
	if len(capsule) != CapsuleSize {
		return parsed, false
	}
	_, firstErr := parsed.points[0].SetBytes(capsule[pointOffset:secondPointOffset])
	_, secondErr := parsed.points[1].SetBytes(capsule[secondPointOffset:challengeOffset])
	_, responseErr := parsed.response.SetCanonicalBytes(capsule[responseOffset:])
	parsed.challenge = capsule[challengeOffset:responseOffset]
	return parsed, firstErr == nil && secondErr == nil && responseErr == nil
}

// appendCommitments appends sG and sH, each as response * generator - challenge * point.
func (s *statement) appendCommitments(dst []projectivePoint) []projectivePoint {
	var responseDigits scalarDigits
	responseDigits.setScalar(&s.response)
	negatedChallenge := []shortScalar{newShortScalar(s.challenge, -1)}
	for i, table := range []*baseTable{getGeneratorTable(), getSecondGeneratorTable()} {
		point, product := table.multiplyScalar(&responseDigits)
		commitment, err := new(edwards25519.Point).SetExtendedCoordinates(&point.x, &point.y, &point.z, &product)
		if err != nil {
			panic(err) // a sum of table entries is on the curve
		}
		multiple := sumShortMultiples(negatedChallenge, s.points[i:i+1])
		dst = append(dst, toProjective(commitment.Add(commitment, &multiple)))
	}
	return dst
}

// Share is one holder's secret in one epoch. It is safe for concurrent use.
type Share struct {
	*Sharing
	weighted        edwards25519.Scalar
	verificationKey []byte
}

// ParseShare decodes stored, and returns an errcode.Corrupt error unless it matches the
// commitments of its epoch.
func ParseShare(stored *pb.StoredKeyShare) (*Share, error) {
	sharing, err := ParseSharing(stored.GetEpoch())
	if err != nil {
		return nil, err
	}
	share := &Share{Sharing: sharing, verificationKey: sharing.getVerificationKey(stored.GetShareIndex()).Bytes()}
	_, err = share.weighted.SetCanonicalBytes(stored.GetScalar())
	share.weighted.Multiply(&share.weighted, &sharing.weight)
	if err != nil || !bytes.Equal(new(edwards25519.Point).ScalarBaseMult(&share.weighted).Bytes(), share.verificationKey) {
		return nil, errcode.New(errcode.Corrupt, "share %d does not match the commitments of key epoch %d",
			stored.GetShareIndex(), stored.GetEpoch().GetEpoch())
	}
	return share, nil
}

// Partial is one holder's contribution to the decryption of one capsule.
type Partial = [PartialSize]byte

// ComputePartials returns the holder's partial for each capsule.
func (s *Share) ComputePartials(capsules []*VerifiedCapsule) []Partial {
	points := make([]projectivePoint, len(capsules))
	for i, capsule := range capsules {
		points[i] = toProjective(new(edwards25519.Point).ScalarMult(&s.weighted, &capsule.point))
	}
	partials := make([]Partial, len(capsules))
	encodePoints(partials, points)
	return partials
}

// ProvePartial returns a Chaum-Pedersen proof that partial, which ComputePartials returned for
// capsule, was computed with this share.
func (s *Share) ProvePartial(capsule *VerifiedCapsule, partial *Partial) []byte {
	base := capsule.point.Bytes()
	var nonce edwards25519.Scalar
	capsule.context.hashToScalar(&nonce, domainPartialNonce, s.weighted.Bytes(), base, partial[:])
	digest := capsule.context.hashToBytes(domainPartialChallenge, s.verificationKey, base, partial[:],
		new(edwards25519.Point).ScalarBaseMult(&nonce).Bytes(), new(edwards25519.Point).ScalarMult(&nonce, &capsule.point).Bytes())
	response := parseChallenge(digest[:challengeSize])
	return append(digest[:challengeSize], response.MultiplyAdd(&response, &s.weighted, &nonce).Bytes()...)
}

// VerifyPartial reports whether proof shows that partial is the one of holder shareIndex for capsule.
func (s *Sharing) VerifyPartial(shareIndex uint32, capsule *VerifiedCapsule, partial, proof []byte) bool {
	if len(proof) != PartialProofSize {
		return false
	}
	point, pointErr := new(edwards25519.Point).SetBytes(partial)
	response, responseErr := new(edwards25519.Scalar).SetCanonicalBytes(proof[challengeSize:])
	if pointErr != nil || responseErr != nil {
		return false
	}
	negatedChallenge := parseChallenge(proof[:challengeSize])
	negatedChallenge.Negate(&negatedChallenge)
	verificationKey := s.getVerificationKey(shareIndex)
	first := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(&negatedChallenge, verificationKey, response)
	second := new(edwards25519.Point).VarTimeMultiScalarMult(
		[]*edwards25519.Scalar{&negatedChallenge, response}, []*edwards25519.Point{point, &capsule.point})
	expected := capsule.context.hashToBytes(domainPartialChallenge, verificationKey.Bytes(), capsule.point.Bytes(), partial, first.Bytes(), second.Bytes())
	return bytes.Equal(expected[:challengeSize], proof[:challengeSize])
}
