package placement

import (
	"cmp"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// DefaultRepairBytesPerSecond is 250 Mbit/s each way.
const DefaultRepairBytesPerSecond = 250e6 / 8

// SiteRates is a *pb.Site or a *pb.StorageSite.
type SiteRates interface {
	GetRepairBytesPerSecond() uint64
	GetLinkBytesPerSecond() uint64
}

// GetRepairBudget returns the repair budget of site in bytes per second: its setting, else a quarter of
// its declared link, else the default.
func GetRepairBudget(site SiteRates) uint64 {
	return cmp.Or(site.GetRepairBytesPerSecond(), site.GetLinkBytesPerSecond()/4, DefaultRepairBytesPerSecond)
}

// GetReceiveSeconds returns how long site needs, at its budget, to receive its pending repairs.
func GetReceiveSeconds(site *pb.StorageSite) float64 {
	var pendingBytes uint64
	for _, store := range site.Stores {
		pendingBytes += store.RemoteRepairs.GetBytes()
	}
	return float64(pendingBytes) / float64(GetRepairBudget(site))
}
