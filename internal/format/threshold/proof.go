package threshold

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// testLabel is no prefix of a pack or file label, so a test capsule opens no stored secret.
const testLabel = "fedstore test v1"

// newTestCapsule wraps challenge. The holder derives the capsule itself, so a caller cannot choose the
// point that it multiplies by its share.
func (s *Sharing) newTestCapsule(challenge *Secret) (*VerifiedCapsule, error) {
	key, err := ParsePublicKey(s.publicKey)
	if err != nil {
		return nil, err
	}
	label := []byte(testLabel)
	return s.VerifyCapsules([]LabelledCapsule{{key.AppendCapsule(nil, challenge, label), label}})[0], nil
}

// ProveShare returns the holder's partial for the test capsule of challenge. epoch is that of the share.
func (s *Share) ProveShare(epoch *pb.KeyEpoch, challenge *Secret) (*pb.ShareProof, error) {
	capsule, err := s.newTestCapsule(challenge)
	if err != nil {
		return nil, err
	}
	partial := s.ComputePartials([]*VerifiedCapsule{capsule})[0]
	return &pb.ShareProof{Epoch: epoch, Partial: partial[:], Proof: s.ProvePartial(capsule, &partial)}, nil
}

// VerifyShareProof returns an error unless proof was made for challenge with the share of site.
func VerifyShareProof(proof *pb.ShareProof, site string, challenge *Secret) error {
	epoch := proof.GetEpoch()
	sharing, err := ParseSharing(epoch)
	if err != nil {
		return err
	}
	capsule, err := sharing.newTestCapsule(challenge)
	if err != nil {
		return err
	}
	isOfSite := func(holder *pb.KeyHolderInfo) bool { return holder.GetSite() == site }
	index := slices.IndexFunc(epoch.GetHolders(), isOfSite)
	if index < 0 || !sharing.VerifyPartial(uint32(index), capsule, proof.GetPartial(), proof.GetProof()) {
		return errcode.New(errcode.Corrupt, "the proof of the share of site %q in key epoch %d is invalid", site,
			epoch.GetEpoch())
	}
	return nil
}
