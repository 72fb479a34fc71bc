package local

import (
	"sync"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// sharedTable is the site table at one log index.
type sharedTable struct {
	// mutex is held while the table is decoded, since one entry wakes the polls of all stores of the site.
	mutex        sync.Mutex
	appliedIndex uint64
	table        *keyspace.SiteTable
	sites        keyspace.SharedSites
}

// OpenSharedSnapshot is OpenSnapshot for frequent calls, which must not modify the table. It decodes a site once for
// each change, since that takes milliseconds with thousands of disks.
func (r *Replica) OpenSharedSnapshot() (Snapshot, error) {
	shared := &r.sharedTable
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	view := r.OpenView(raftgroup.Durability)
	if shared.table == nil || shared.appliedIndex != view.AppliedIndex {
		table, err := shared.sites.LoadTable(view)
		if err != nil {
			view.Close()
			return Snapshot{}, err
		}
		shared.appliedIndex, shared.table = view.AppliedIndex, table
	}
	return Snapshot{View: view, Table: shared.table}, nil
}

// GetSharedSiteTable is LoadSiteTable for a caller that does not modify the table.
func (r *Replica) GetSharedSiteTable() (*keyspace.SiteTable, error) {
	state, err := r.OpenSharedSnapshot()
	if err != nil {
		return nil, err
	}
	state.Close()
	return state.Table, nil
}
