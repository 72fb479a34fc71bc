package durability

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// maxChargedStripesPerEntry bounds the manifests that one pb.ChargeTrailersCommand rewrites, to about 1.5 MiB.
const maxChargedStripesPerEntry = 1024

// NewChargeTrailersCommand returns the command that a leader repeats until pb.DurabilityHeader.AreTrailersCharged.
func NewChargeTrailersCommand() *pb.DurabilityCommand {
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChargeTrailers{ChargeTrailers: &pb.ChargeTrailersCommand{}}}
}

// chargeTrailers makes the pledges count the trailers that the scrub adds to the stripes from before version.V4.
func (t *transaction) chargeTrailers() error {
	var stripes []*pb.Stripe
	lower := encodeKey(prefixStripe, t.header.LastChargedStripeId+1)
	err := kv.ScanRange(t.tx, lower, []byte{prefixStripe + 1}, func(key, value []byte) error {
		stripe, err := decodeStripe(decodeNumber(key, 0), value)
		if stripes = append(stripes, stripe); err == nil && len(stripes) == maxChargedStripesPerEntry {
			return kv.ErrStopScan
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, stripe := range stripes {
		t.header.LastChargedStripeId = stripe.Id
		if stripe.CountsTrailers {
			continue
		}
		if err := t.addStripeCharges(stripe, -1); err != nil {
			return err
		}
		stripe.CountsTrailers = true
		if err := t.addStripeCharges(stripe, 1); err != nil {
			return err
		}
		if err := t.saveStripe(stripe); err != nil {
			return err
		}
	}
	t.header.AreTrailersCharged = len(stripes) < maxChargedStripesPerEntry
	return t.setMessage(encodeKey(prefixHeader), t.header)
}

// addStripeCharges adds sign × the share of stripe to every counter that depends on placement.GetFragmentBytes.
func (t *transaction) addStripeCharges(stripe *pb.Stripe, sign int64) error {
	fragmentBytes, err := placement.GetFragmentBytes(stripe)
	if err != nil {
		return err
	}
	for _, group := range stripe.Groups {
		t.table.AddUsage(group, sign*int64(fragmentBytes))
		t.changedSites[group.Site] = true
	}
	for _, pending := range stripe.PendingGroups {
		t.table.AddUsage(placement.SubtractGroup(pending.Group, stripe.Groups[pending.GroupIndex]), sign*int64(fragmentBytes))
		placement.AddRepairLoad(t.table, stripe, pending, fragmentBytes, sign)
		t.changedSites[pending.Group.Site] = true
	}
	if err := addKeyUsage(t.header, stripe, sign); err != nil {
		return err
	}
	return t.addLayoutUsage(stripe, int(sign))
}
