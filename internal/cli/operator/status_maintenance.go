package operator

import (
	"fmt"
	"time"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// maintenanceJSON has the ages of a store's last complete passes, which are null if there was none.
type maintenanceJSON struct {
	Store                    string           `json:"store"`
	ReconciliationAgeSeconds *int64           `json:"reconciliation_age_seconds"`
	ScrubAgeSeconds          *int64           `json:"scrub_age_seconds"`
	Disks                    []diskHealthJSON `json:"disks"`
}

func getAge(unixNanos int64) time.Duration {
	return max(0, time.Since(time.Unix(0, unixNanos))).Truncate(time.Second)
}

func toMaintenanceJSON(stores []*pb.MaintenanceTimes) []maintenanceJSON {
	getSeconds := func(unixNanos int64) *int64 {
		if unixNanos == 0 {
			return nil
		}
		return new(int64(getAge(unixNanos).Seconds()))
	}
	result := []maintenanceJSON{}
	for _, times := range stores {
		result = append(result, maintenanceJSON{
			times.Store, getSeconds(times.ReconciliationEndNs), getSeconds(times.ScrubEndNs), toDiskHealthJSON(times.Disks),
		})
	}
	return result
}

// formatMaintenance names the stores whose last reconciliation and last scrub are the oldest.
func formatMaintenance(sites []*pb.SiteStatus) string {
	formatOldest := func(label string, getEnd func(*pb.MaintenanceTimes) int64) string {
		var oldestStore string
		var oldestEnd int64
		for _, site := range sites {
			for _, times := range site.Maintenance {
				if end := getEnd(times); oldestStore == "" || end < oldestEnd {
					oldestStore, oldestEnd = names.EscapeText(times.Store+"@"+site.Name), end
				}
			}
		}
		switch {
		case oldestStore == "":
			return ""
		case oldestEnd == 0:
			return fmt.Sprintf("%-16snot yet at %s\n", label, oldestStore)
		}
		return fmt.Sprintf("%-16s%s ago at %s, the oldest of the stores that report\n",
			label, getAge(oldestEnd), oldestStore)
	}
	return formatOldest("Reconciled:", (*pb.MaintenanceTimes).GetReconciliationEndNs) +
		formatOldest("Scrubbed:", (*pb.MaintenanceTimes).GetScrubEndNs)
}
