package threshold

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/drand/kyber"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/share/dkg"
	"github.com/drand/kyber/sign/schnorr"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// Session is one site's part in one attempt at key generation or resharing, by Pedersen's protocol.
// Its key pair and polynomial exist in memory only, so the logged deals are useless once it ends.
//
// There is no justification phase, which would publish shares: any invalid deal fails the attempt.
type Session struct {
	privateKey kyber.Scalar
	publicKey  []byte

	// Set by Start.
	config        *dkg.Config
	generator     *dkg.DistKeyGenerator
	shareIndex    uint32
	dealerIndexes map[string]uint32
}

// NewSession returns a session with a new key pair.
func NewSession() *Session {
	privateKey := suite.Scalar().Pick(suite.RandomStream())
	return &Session{privateKey: privateKey, publicKey: encodeValue(suite.Point().Mul(privateKey, nil))}
}

// GetPublicKey returns the key to which the other participants encrypt this site's deals.
func (s *Session) GetPublicKey() []byte { return s.publicKey }

// Start begins attempt, whose participants are fixed, and returns this site's bundle, or nil if it
// is not a dealer. current has epoch 0 in a key generation. In a resharing, a dealer passes its
// share of current. Call Start once.
func (s *Session) Start(current *pb.KeyEpoch, attempt *pb.KeyAttempt, currentShare *pb.StoredKeyShare) (*pb.KeyDealBundle, error) {
	shareIndex := slices.IndexFunc(attempt.GetParticipants(), func(participant *pb.KeyParticipant) bool {
		return bytes.Equal(participant.GetSessionKey(), s.publicKey)
	})
	if shareIndex < 0 {
		return nil, fmt.Errorf("session key %x is not in the attempt for key epoch %d", s.publicKey, attempt.GetEpoch())
	}
	s.shareIndex = uint32(shareIndex)
	isDealer := attempt.GetParticipants()[shareIndex].GetDealer()
	if err := s.configureGenerator(current, attempt); err != nil {
		return nil, err
	}
	if isDealer && current.GetEpoch() != 0 {
		scalar := suite.Scalar()
		if err := scalar.UnmarshalBinary(currentShare.GetScalar()); err != nil {
			return nil, fmt.Errorf("decode share of key epoch %d: %w", current.GetEpoch(), err)
		}
		s.config.Share = &dkg.DistKeyShare{Commits: s.config.PublicCoeffs, Share: &share.PriShare{I: int(currentShare.GetShareIndex()), V: scalar}}
	}
	var err error
	if s.generator, err = dkg.NewDistKeyHandler(s.config); err != nil || !isDealer {
		return nil, err
	}
	deals, err := s.generator.Deals()
	if err != nil {
		return nil, err
	}
	bundle := &pb.KeyDealBundle{
		Commitments:     encodeCommitments(deals.Public),
		EncryptedShares: make([][]byte, len(attempt.GetParticipants())),
		Signature:       deals.Signature,
	}
	for _, deal := range deals.Deals {
		bundle.EncryptedShares[deal.ShareIndex] = deal.EncryptedShare
	}
	return bundle, nil
}

func (s *Session) configureGenerator(current *pb.KeyEpoch, attempt *pb.KeyAttempt) error {
	s.config = &dkg.Config{Suite: suite, Longterm: s.privateKey, Threshold: int(attempt.GetThreshold()), Auth: schnorr.NewScheme(suite)}
	s.dealerIndexes = map[string]uint32{}
	for _, holder := range current.GetHolders() {
		s.dealerIndexes[holder.GetSite()] = holder.GetShareIndex()
	}
	// The session keys are new, so the nonce is unique.
	nonceInput := binary.BigEndian.AppendUint64([]byte("fedstore dkg v1"), attempt.GetEpoch())
	for i, participant := range attempt.GetParticipants() {
		sessionKey := suite.Point()
		if err := sessionKey.UnmarshalBinary(participant.GetSessionKey()); err != nil {
			return fmt.Errorf("decode session key of site %q: %w", participant.GetSite(), err)
		}
		nonceInput = append(nonceInput, participant.GetSessionKey()...)
		s.config.NewNodes = append(s.config.NewNodes, dkg.Node{Index: uint32(i), Public: sessionKey})
		if current.GetEpoch() == 0 {
			s.dealerIndexes[participant.GetSite()] = uint32(i)
		} else if participant.GetDealer() {
			s.config.OldNodes = append(s.config.OldNodes, dkg.Node{Index: s.dealerIndexes[participant.GetSite()], Public: sessionKey})
		}
	}
	nonce := sha256.Sum256(nonceInput)
	s.config.Nonce = nonce[:]
	s.config.OldThreshold = int(current.GetThreshold())
	var err error
	s.config.PublicCoeffs, err = decodeCommitments(current.GetCommitments())
	return err
}

// Finish verifies the bundle of every dealer in attempt and returns this site's new share.
func (s *Session) Finish(attempt *pb.KeyAttempt) (*pb.StoredKeyShare, error) {
	if s.generator == nil {
		return nil, fmt.Errorf("session for key epoch %d has not started", attempt.GetEpoch())
	}
	var bundles []*dkg.DealBundle
	for _, participant := range attempt.GetParticipants() {
		if participant.GetDealer() {
			bundle, err := s.decodeBundle(participant)
			if err != nil {
				return nil, fmt.Errorf("bundle of site %q: %w", participant.GetSite(), err)
			}
			bundles = append(bundles, bundle)
		}
	}
	complaints, err := s.generator.ProcessDeals(bundles)
	if err != nil {
		return nil, err
	}
	if complaints != nil {
		return nil, fmt.Errorf("dealer with share index %d sent an invalid share", complaints.Responses[0].DealerIndex)
	}
	result, _, err := s.generator.ProcessResponses(nil)
	if err != nil {
		return nil, err
	}
	if result == nil {
		return nil, fmt.Errorf("a bundle does not fit threshold %d and %d participants", attempt.GetThreshold(), len(attempt.GetParticipants()))
	}
	return &pb.StoredKeyShare{
		Epoch:      NewEpoch(attempt, encodeCommitments(result.Key.Commits)),
		ShareIndex: s.shareIndex,
		Scalar:     encodeValue(result.Key.Share.V),
	}, nil
}

// decodeBundle also verifies the signature, which ProcessDeals does not.
func (s *Session) decodeBundle(dealer *pb.KeyParticipant) (*dkg.DealBundle, error) {
	commitments, err := decodeCommitments(dealer.GetBundle().GetCommitments())
	if err != nil {
		return nil, err
	}
	bundle := &dkg.DealBundle{
		DealerIndex: s.dealerIndexes[dealer.GetSite()],
		Public:      commitments,
		SessionID:   s.config.Nonce,
		Signature:   dealer.GetBundle().GetSignature(),
	}
	for i, encrypted := range dealer.GetBundle().GetEncryptedShares() {
		if len(encrypted) > 0 {
			bundle.Deals = append(bundle.Deals, dkg.Deal{ShareIndex: uint32(i), EncryptedShare: encrypted})
		}
	}
	return bundle, dkg.VerifyPacketSignature(s.config, bundle)
}

// NewEpoch returns the epoch that attempt creates, given its commitments, which must not be empty.
func NewEpoch(attempt *pb.KeyAttempt, commitments [][]byte) *pb.KeyEpoch {
	epoch := &pb.KeyEpoch{
		Epoch: attempt.GetEpoch(), PublicKey: commitments[0], Threshold: attempt.GetThreshold(),
		Commitments: commitments, KeyId: attempt.GetKeyId(), LowestThreshold: attempt.GetLowestThreshold(),
		ExpulsionIndex: attempt.GetExpulsionIndex(),
	}
	for i, participant := range attempt.GetParticipants() {
		epoch.Holders = append(epoch.Holders, &pb.KeyHolderInfo{Site: participant.GetSite(), ShareIndex: uint32(i)})
	}
	return epoch
}

func encodeValue(value encoding.BinaryMarshaler) []byte {
	encoded, err := value.MarshalBinary()
	if err != nil {
		panic(err) // points and scalars always encode
	}
	return encoded
}

func encodeCommitments(points []kyber.Point) (encodings [][]byte) {
	for _, point := range points {
		encodings = append(encodings, encodeValue(point))
	}
	return encodings
}

func decodeCommitments(encodings [][]byte) (points []kyber.Point, err error) {
	for _, encoded := range encodings {
		point := suite.Point()
		if err := point.UnmarshalBinary(encoded); err != nil {
			return nil, fmt.Errorf("decode commitment %x: %w", encoded, err)
		}
		points = append(points, point)
	}
	return points, nil
}
