package local

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// ErrMissingSummaries refuses a request that needs the rules of OpenRules before they exist.
var ErrMissingSummaries = errcode.New(errcode.Unavailable, "the cores have yet to summarize the stripes of federation version 1")

// OpenRules returns the rules of a collection, and their snapshot, which the caller must close unless
// there is an error. The rules are nil until every stripe has a summary.
func (r *Replica) OpenRules(collectionID uint64) (Snapshot, *contentstate.RegionRules, error) {
	state, err := r.OpenSnapshot()
	if err != nil {
		return state, nil, err
	}
	var rules *contentstate.RegionRules
	needsSummaries, err := contentstate.NeedsSummaries(state)
	if err == nil && !needsSummaries {
		rules, err = contentstate.LoadRegionRules(state, state.Table, collectionID)
	}
	if err != nil {
		state.Close()
	}
	return state, rules, err
}

// GetDefaultRegion returns the region of the data that site saves without naming one.
func GetDefaultRegion(table *keyspace.SiteTable, site string) string {
	if regions := table.GetSite(site).GetRegions(); len(regions) > 0 {
		return regions[0]
	}
	return ""
}
