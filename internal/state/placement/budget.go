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

// HasNoDeclaredRate reports whether the budget of site is the default, which may exceed its link.
func HasNoDeclaredRate(site SiteRates) bool {
	return site.GetLinkBytesPerSecond() == 0 && site.GetRepairBytesPerSecond() == 0
}

// GetRepairBudget returns the bytes per second that repair gets at site under any load: its setting, else a quarter of
// its declared link, else the default.
func GetRepairBudget(site SiteRates) uint64 {
	return cmp.Or(site.GetRepairBytesPerSecond(), site.GetLinkBytesPerSecond()/4, DefaultRepairBytesPerSecond)
}

// minFastLinkBytesPerSecond is 500 Mbit/s. One piece of a repair occupies a slower link for over 17 ms.
const minFastLinkBytesPerSecond = 500e6 / 8

// GetMaxRepairRate returns the bytes per second that repair takes of the link of site while that is idle: its setting,
// else 90% of a fast link or half of a slow one, else the default budget.
func GetMaxRepairRate(site SiteRates) uint64 {
	switch link := site.GetLinkBytesPerSecond(); {
	case site.GetRepairBytesPerSecond() > 0 || link < 4:
		return GetRepairBudget(site)
	case link < minFastLinkBytesPerSecond:
		return link / 2
	default:
		return link / 10 * 9
	}
}

// GetReceiveSeconds returns how long site needs, at its budget, to receive its pending repairs.
func GetReceiveSeconds(site *pb.StorageSite) float64 {
	var pendingBytes uint64
	for _, store := range site.Stores {
		pendingBytes += store.RemoteRepairs.GetBytes()
	}
	return float64(pendingBytes) / float64(GetRepairBudget(site))
}

// EstimateLossRepair returns the least seconds in which idle links repair the loss of site: if owners at all other sites
// regenerate its groups, and if all are decoded. It takes the layouts of the whole federation for those at site.
func (t *Table) EstimateLossRepair(site *pb.StorageSite) (regenerationSeconds, decodeSeconds float64) {
	var bytesPerSecond, storedBytes, streamBytes, decodeBytes float64
	for _, other := range t.Sites {
		if other != site && !hasLeft(other) {
			bytesPerSecond += float64(GetMaxRepairRate(other))
		}
	}
	for _, usage := range t.Usages {
		usageBytes := float64(usage.GroupBytes) * float64(usage.GroupCount)
		withoutParityBytes := usageBytes * float64(usage.FragmentCount-1) / float64(usage.FragmentCount)
		storedBytes, streamBytes = storedBytes+usageBytes, streamBytes+withoutParityBytes
		decodeBytes += withoutParityBytes * float64(usage.GroupCount-ParityGroupCount)
	}
	if bytesPerSecond == 0 || storedBytes == 0 {
		return 0, 0
	}
	secondsPerByte := float64(site.UsedBytes) / storedBytes / bytesPerSecond
	return streamBytes * secondsPerByte, decodeBytes * secondsPerByte
}
