package catalog

import (
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// impairment is what the durability group at logIndex implies for all copies.
type impairment struct {
	logIndex uint64
	// table is nil if every copy is readable. Nobody modifies it.
	table *durability.SiteTable
}

// newLossDetector returns nil if every copy is readable, which spares a lookup the site table and
// the manifests.
func (s *server) newLossDetector() (*durability.LossDetector, error) {
	reader, logIndex := s.replica.GetReader(raftgroup.Durability), s.replica.GetAppliedIndex(raftgroup.Durability)
	current := s.impairment.Load()
	if current == nil || current.logIndex < logIndex {
		view := s.replica.OpenView(raftgroup.Durability)
		defer view.Close()
		table, err := durability.LoadSiteTable(view)
		if err != nil {
			return nil, err
		}
		current = &impairment{logIndex: logIndex}
		if durability.CanHaveUnreadableCopies(table) {
			current.table = table
		}
		s.impairment.Store(current)
	}
	if current.table == nil {
		return nil, nil
	}
	return &durability.LossDetector{Reader: reader, Table: current.table}, nil
}

func setCopyHealth(entry *pb.Entry, durableCopy *pb.DurableCopy, getLossDetector func() (*durability.LossDetector, error)) error {
	losses, err := getLossDetector()
	if losses == nil {
		return err
	}
	health, err := losses.GetHealth(durableCopy)
	entry.IsCopyLost, entry.IsCopyOffline = health == durability.CopyLost, health == durability.CopyOffline
	entry.Durable = entry.Durable && !entry.IsCopyLost
	return err
}
