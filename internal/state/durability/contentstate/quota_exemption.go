package contentstate

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// A compaction stores data twice from the reservation of its targets to the deletion of its sources. A quota counts the
// sources until the switch, and then the targets. The proposer of a reservation finds the others, so that Apply scans nothing.

// maxQuotaExemptCount bounds the stripes that one reservation reads.
const maxQuotaExemptCount = 4096

// LoadQuotaExemptStripes returns those of stripeIDs that are replaced or await their switch.
func LoadQuotaExemptStripes(reader kv.Reader, stripeIDs []uint64) (exempt []*pb.Stripe, _ error) {
	if len(stripeIDs) > 0 && !isAscending(stripeIDs, maxQuotaExemptCount) {
		return nil, errcode.New(errcode.Invalid, "quota_exempt_stripe_ids must be at most %d ascending IDs", maxQuotaExemptCount)
	}
	for _, stripeID := range stripeIDs {
		stripe, err := stripestate.GetStripeWithoutHashes(reader, stripeID)
		if err != nil {
			return nil, err
		}
		if stripe != nil && (stripe.ReplacedLogIndex != 0 || isAwaitingSwitch(stripe)) {
			exempt = append(exempt, stripe)
		}
	}
	return exempt, nil
}

// ListQuotaExemptStripeIDs returns the argument of LoadQuotaExemptStripes for the collections that isSelected accepts.
func ListQuotaExemptStripeIDs(reader kv.Reader, isSelected func(collectionID uint64) (bool, error)) (stripeIDs []uint64, _ error) {
	addStripe := func(stripeID, collectionID uint64) error {
		isAdded, err := isSelected(collectionID)
		if isAdded && len(stripeIDs) < maxQuotaExemptCount {
			stripeIDs = append(stripeIDs, stripeID)
		}
		return err
	}
	isCompaction := func(_ uint64, session *pb.ProtectSession) bool {
		return session.Purpose == pb.SessionPurpose_SESSION_PURPOSE_COMPACTION
	}
	targets, err := ListSessionStripes(reader, isCompaction, isAwaitingSwitch)
	for i := 0; i < len(targets) && err == nil; i++ {
		err = addStripe(targets[i].Id, targets[i].CollectionId)
	}
	if err == nil {
		err = ScanReplacedStripes(reader, func(_ uint64, replaced *pb.ReplacedStripe) error {
			return addStripe(replaced.StripeId, replaced.CollectionId)
		})
	}
	slices.Sort(stripeIDs)
	return slices.Compact(stripeIDs), err
}

// ListSessionStripes returns the selected stripes of the selected open sessions.
func ListSessionStripes(
	reader kv.Reader, isSelectedSession func(sessionID uint64, session *pb.ProtectSession) bool, isSelectedStripe func(*pb.Stripe) bool,
) (stripes []*pb.Stripe, _ error) {
	err := ScanSessions(reader, func(sessionID uint64, session *pb.ProtectSession) error {
		if !isSelectedSession(sessionID, session) {
			return nil
		}
		return kv.ScanPrefix(reader, keyspace.EncodeKey(keyspace.PrefixSessionStripe, sessionID), func(key, _ []byte) error {
			stripe, err := stripestate.GetStripeWithoutHashes(reader, keyspace.DecodeNumber(key, 1))
			if stripe != nil && isSelectedStripe(stripe) {
				stripes = append(stripes, stripe)
			}
			return err
		})
	})
	return stripes, err
}
