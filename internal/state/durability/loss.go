package durability

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// LossDetector finds durable copies that are damaged beyond the tolerance of their stripes. A site or
// store that is only offline does not count. It reads each stripe once.
type LossDetector struct {
	Reader kv.Reader
	// Table is loaded at first use if it is nil.
	Table          *SiteTable
	isLostByStripe map[uint64]bool
}

// IsCopyLost reports whether a stripe of durableCopy has lost more groups than its code can rebuild.
func (d *LossDetector) IsCopyLost(durableCopy *pb.DurableCopy) (_ bool, err error) {
	if d.isLostByStripe == nil {
		d.isLostByStripe = map[uint64]bool{}
	}
	for _, extent := range durableCopy.Extents {
		isLost, isKnown := d.isLostByStripe[extent.StripeId]
		if !isKnown {
			if isLost, err = d.isStripeLost(extent.StripeId); err != nil {
				return false, err
			}
			d.isLostByStripe[extent.StripeId] = isLost
		}
		if isLost {
			return true, nil
		}
	}
	return false, nil
}

func (d *LossDetector) isStripeLost(stripeID uint64) (bool, error) {
	stripe, err := GetStripeWithoutHashes(d.Reader, stripeID)
	if err == nil && d.Table == nil {
		d.Table, err = LoadSiteTable(d.Reader)
	}
	if err != nil {
		return false, err
	}
	lostGroupCount := 0
	for _, group := range stripe.GetGroups() {
		isSiteLost := d.Table.GetSite(group.Site).GetState() == pb.SiteState_SITE_STATE_LOST
		if isSiteLost || d.Table.IsDamaged(group) {
			lostGroupCount++
		}
	}
	return lostGroupCount > placement.ParityGroupCount, nil
}
