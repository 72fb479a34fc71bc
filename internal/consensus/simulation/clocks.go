package simulation

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
)

const (
	// maxClockOffset bounds the error of a clock that is right.
	maxClockOffset = 5 * time.Minute
	year           = 365 * 24 * time.Hour
)

// GetTrueUnixNanos returns the time of a clock without an offset.
func (w *World) GetTrueUnixNanos() int64 { return int64(startUnixTime + w.now) }

// stepClock sets the clock of one site, always the same, years ahead, years behind or right.
func (w *World) stepClock(siteID uint32) {
	w.Counts["fault: clock step"]++
	if w.wrongClockSiteID == 0 {
		w.wrongClockSiteID = siteID
	}
	w.SetClockOffset(w.wrongClockSiteID, []time.Duration{5 * year, -5 * year, 0}[w.Random.IntN(3)])
}

// SetClockOffset shifts a site's Unix time, also while its core runs.
func (w *World) SetClockOffset(siteID uint32, offset time.Duration) {
	w.getSite(siteID).clockOffset = offset
	if offset > maxClockOffset && !slices.Contains(w.history.fastSiteIDs, siteID) {
		w.history.fastSiteIDs = append(w.history.fastSiteIDs, siteID)
	}
}

// checkLogTime requires that one clock never moves a group's time ahead.
func (w *World) checkLogTime(group uint32, entry kv.LogEntry) {
	lead := time.Duration(entry.TimeNanos - w.GetTrueUnixNanos())
	if len(w.history.fastSiteIDs) <= 1 && lead > maxClockOffset+kv.MaxClockSkew {
		w.Failf("the time at index %d of group %d is %v ahead", entry.Index, group, lead)
	}
}
