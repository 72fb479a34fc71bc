package view

import (
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// impairment is what the durability group at logIndex implies for all copies.
type impairment struct {
	logIndex uint64
	// table is nil if every copy is readable. Nobody modifies it.
	table *keyspace.SiteTable
}

// NewLossDetector returns nil if every copy is readable, which spares a lookup the site table and
// the manifests.
func (c *Core) NewLossDetector() (*contentstate.LossDetector, error) {
	reader, logIndex := c.Replica.GetReader(raftgroup.Durability), c.Replica.GetAppliedIndex(raftgroup.Durability)
	current := c.impairment.Load()
	if current == nil || current.logIndex < logIndex {
		stateView := c.Replica.OpenView(raftgroup.Durability)
		defer stateView.Close()
		table, err := keyspace.LoadSiteTable(stateView)
		if err != nil {
			return nil, err
		}
		current = &impairment{logIndex: logIndex}
		if contentstate.CanHaveUnreadableCopies(table) {
			current.table = table
		}
		c.impairment.Store(current)
	}
	if current.table == nil {
		return nil, nil
	}
	return &contentstate.LossDetector{Reader: reader, Table: current.table}, nil
}

func SetCopyHealth(entry *pb.Entry, durableCopy *pb.DurableCopy, getLossDetector func() (*contentstate.LossDetector, error)) error {
	losses, err := getLossDetector()
	if losses == nil {
		return err
	}
	health, err := losses.GetHealth(durableCopy)
	entry.IsCopyLost, entry.IsCopyOffline = health == contentstate.CopyLost, health == contentstate.CopyOffline
	entry.Durable = entry.Durable && !entry.IsCopyLost
	return err
}
