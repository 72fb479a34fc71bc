package stripestate

import (
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// maxChargedStripesPerEntry bounds the manifests that one pb.ChargeTrailersCommand rewrites, to about 1.5 MiB.
const maxChargedStripesPerEntry = 1024

// NewChargeTrailersCommand returns the command that a leader repeats until pb.DurabilityHeader.AreTrailersCharged.
func NewChargeTrailersCommand() *pb.DurabilityCommand {
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChargeTrailers{ChargeTrailers: &pb.ChargeTrailersCommand{}}}
}

// ChargeTrailers makes the pledges count the trailers that the scrub adds to the stripes from before version.V4.
func (t *Transaction) ChargeTrailers() error {
	var stripes []*pb.Stripe
	lower := keyspace.EncodeKey(keyspace.PrefixStripe, t.Header.LastChargedStripeId+1)
	err := kv.ScanRange(t.Tx, lower, []byte{keyspace.PrefixStripe + 1}, func(key, value []byte) error {
		stripe, err := DecodeStripe(keyspace.DecodeNumber(key, 0), value)
		if stripes = append(stripes, stripe); err == nil && len(stripes) == maxChargedStripesPerEntry {
			return kv.ErrStopScan
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, stripe := range stripes {
		t.Header.LastChargedStripeId = stripe.Id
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
		if err := t.SaveStripe(stripe); err != nil {
			return err
		}
	}
	t.Header.AreTrailersCharged = len(stripes) < maxChargedStripesPerEntry
	return t.SetMessage(keyspace.EncodeKey(keyspace.PrefixHeader), t.Header)
}

// addStripeCharges adds sign × the share of stripe to every counter that depends on placement.GetFragmentBytes.
func (t *Transaction) addStripeCharges(stripe *pb.Stripe, sign int64) error {
	fragmentBytes, err := placement.GetFragmentBytes(stripe)
	if err != nil {
		return err
	}
	for _, group := range stripe.Groups {
		t.Table.AddUsage(group, sign*int64(fragmentBytes))
		t.ChangedSites[group.Site] = true
	}
	for _, pending := range stripe.PendingGroups {
		t.Table.AddUsage(placement.SubtractGroup(pending.Group, stripe.Groups[pending.GroupIndex]), sign*int64(fragmentBytes))
		placement.AddRepairLoad(t.Table, stripe, pending, fragmentBytes, sign)
		t.ChangedSites[pending.Group.Site] = true
	}
	if err := AddKeyUsage(t.Header, stripe, sign); err != nil {
		return err
	}
	return errors.Join(t.AddLayoutUsage(stripe, int(sign)), usagestate.AddStripe(&t.Transaction, stripe, sign))
}
