package local

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// ErrMissingSummaries refuses a request that needs the rules of OpenRules before they exist.
var ErrMissingSummaries = errcode.New(errcode.Unavailable, "the cores have yet to summarize the stripes of federation version 1")

// OpenRules returns the rules of a collection, and their snapshot, which the caller must close unless
// there is an error. The rules are nil until every stripe has a summary.
func (r *Replica) OpenRules(collectionID uint64) (Snapshot, *durability.RegionRules, error) {
	state, err := r.OpenSnapshot()
	if err != nil {
		return state, nil, err
	}
	var rules *durability.RegionRules
	needsSummaries, err := durability.NeedsSummaries(state)
	if err == nil && !needsSummaries {
		rules, err = durability.LoadRegionRules(state, state.Table, collectionID)
	}
	if err != nil {
		state.Close()
	}
	return state, rules, err
}

// GetDefaultRegion returns the region of the data that site saves without naming one.
func GetDefaultRegion(table *durability.SiteTable, site string) string {
	if regions := table.GetSite(site).GetRegions(); len(regions) > 0 {
		return regions[0]
	}
	return ""
}
