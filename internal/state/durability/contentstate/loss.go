package contentstate

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// CopyHealth orders the states of a durable copy from best to worst.
type CopyHealth int

// The states of a copy, which is as healthy as its worst stripe.
const (
	CopyReadable CopyHealth = iota
	// CopyOffline is not known to be readable until a site or store returns, or confirms its disks.
	CopyOffline
	// CopyLost has lost more groups than its code can rebuild, in some row. What is only offline does not count.
	CopyLost
)

// CanHaveUnreadableCopies reports whether more sites of table are impaired than a stripe tolerates.
func CanHaveUnreadableCopies(table *keyspace.SiteTable) bool {
	return stripestate.CountImpairedSites(table, "") > placement.ParityGroupCount
}

// LossDetector finds durable copies that cannot be read. It reads each stripe once.
type LossDetector struct {
	Reader kv.Reader
	// Table is loaded at first use if it is nil.
	Table          *keyspace.SiteTable
	healthByStripe map[uint64]CopyHealth
}

// IsCopyLost reports whether durableCopy is CopyLost.
func (d *LossDetector) IsCopyLost(durableCopy *pb.DurableCopy) (bool, error) {
	health, err := d.GetHealth(durableCopy)
	return health == CopyLost, err
}

// GetHealth returns the state of durableCopy.
func (d *LossDetector) GetHealth(durableCopy *pb.DurableCopy) (CopyHealth, error) {
	return d.getWorstHealth(ListCopyStripeIDs(d.Reader, durableCopy))
}

func (d *LossDetector) getBlobHealth(blob *Blob) (CopyHealth, error) {
	return d.getWorstHealth(blob.ListStripeIDs(d.Reader))
}

// getWorstHealth returns listingErr if that is not nil.
func (d *LossDetector) getWorstHealth(stripeIDs []uint64, listingErr error) (worst CopyHealth, err error) {
	if d.healthByStripe == nil {
		d.healthByStripe = map[uint64]CopyHealth{}
	}
	for _, stripeID := range stripeIDs {
		health, isKnown := d.healthByStripe[stripeID]
		if !isKnown {
			if health, err = d.getStripeHealth(stripeID); err != nil {
				return CopyReadable, err
			}
			d.healthByStripe[stripeID] = health
		}
		worst = max(worst, health)
	}
	return worst, listingErr
}

func (d *LossDetector) getStripeHealth(stripeID uint64) (CopyHealth, error) {
	stripe, err := stripestate.GetStripeWithoutHashes(d.Reader, stripeID)
	if err == nil && d.Table == nil {
		d.Table, err = keyspace.LoadSiteTable(d.Reader)
	}
	if err != nil {
		return CopyReadable, err
	}
	return classifyStripe(d.Table, stripe), nil
}

// IsStripeLost reports whether the copies in stripe are CopyLost.
func IsStripeLost(table *keyspace.SiteTable, stripe *pb.Stripe) bool {
	return classifyStripe(table, stripe) == CopyLost
}

func classifyStripe(table *keyspace.SiteTable, stripe *pb.Stripe) CopyHealth {
	isAtLostSite := func(group *pb.Group) bool {
		return table.GetSite(group.Site).GetState() == pb.SiteState_SITE_STATE_LOST
	}
	switch {
	case table.IsBeyondParity(stripe, isAtLostSite):
		return CopyLost
	case !table.CanReadAllRows(stripe):
		return CopyOffline
	default:
		return CopyReadable
	}
}
