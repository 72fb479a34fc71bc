package protocol

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func searchBoot(table *pb.CoreBootTable, siteID uint32) (int, bool) {
	return slices.BinarySearchFunc(table.GetBoots(), siteID, func(boot *pb.CoreBoot, id uint32) int {
		return cmp.Compare(GetSiteID(boot.GetRaftId()), id)
	})
}

func findBoot(table *pb.CoreBootTable, siteID uint32) *pb.CoreBoot {
	if i, found := searchBoot(table, siteID); found {
		return table.GetBoots()[i]
	}
	return nil
}

// drawBootNumber returns a number above previous. It must also differ from those of boots that an
// old disk has forgotten, so it is the time or, if the clock went back, random.
func (r *Replica) drawBootNumber(previous uint64) uint64 {
	if r.unixNanos > 0 && uint64(r.unixNanos) > previous {
		return uint64(r.unixNanos)
	}
	return previous + 1 + r.options.Random.Uint64N(1<<44)
}

// recordBoot replaces the boot table by one with boot, and writes it.
func (r *Replica) recordBoot(boot *pb.CoreBoot) {
	boots := slices.Clone(r.bootTable.GetBoots())
	if i, found := searchBoot(r.bootTable, GetSiteID(boot.GetRaftId())); found {
		boots[i] = boot
	} else {
		boots = slices.Insert(boots, i, boot)
	}
	r.bootTable = &pb.CoreBootTable{Boots: boots}
	r.startWrite(&pendingWrite{write: LogWrite{BootTable: r.bootTable}})
}

// learnBoot merges a boot that a peer reported.
func (r *Replica) learnBoot(boot *pb.CoreBoot) {
	siteID := GetSiteID(boot.GetRaftId())
	if boot.GetNumber() <= findBoot(r.bootTable, siteID).GetNumber() {
		return
	}
	if siteID == r.siteID {
		r.renumberBoot(r.drawBootNumber(boot.GetNumber()))
		return
	}
	r.recordBoot(boot)
	p := r.getPeer(siteID)
	if p == nil {
		return
	}
	previous := *p
	*p = peer{siteID: siteID, boot: boot, heardAt: p.heardAt, roundTrip: p.roundTrip, silentTicks: p.silentTicks, isLowBandwidth: p.isLowBandwidth, isControlDue: true}
	p.clock = previous.clock
	for _, g := range r.groups {
		g.discardPromises(&previous)
	}
}

// renumberBoot moves this boot above an earlier one of the same site, which had a higher number
// because the clock and the disk both went back. Peers ignored the old number.
func (r *Replica) renumberBoot(number uint64) {
	r.options.Logger.Warn("an earlier boot had a higher number", "boot", r.boot.GetNumber(), "new_boot", number)
	r.boot = &pb.CoreBoot{RaftId: r.options.RaftID, Number: number}
	r.recordBoot(r.boot)
	for _, p := range r.peers {
		p.isControlDue = true
	}
	for _, g := range r.groups {
		g.failProposals(len(g.proposals.pending), "the core changed its boot number")
		if !r.options.IsNew {
			g.raiseTerm(g.raft.BasicStatus().GetTerm() + 1)
			g.startRecovery()
		}
	}
}

// discardPromises stops counting the votes and acknowledgements of a boot that has ended, because
// its successor may have lost them. Raft forgets them only with the term.
func (g *group) discardPromises(previous *peer) {
	g.feeds = slices.DeleteFunc(g.feeds, func(f *feed) bool { return f.siteID == previous.siteID })
	raftID, status := previous.boot.GetRaftId(), g.raft.BasicStatus()
	switch status.RaftState {
	case raft.StateCandidate:
		if previous.hasSentEnvelope {
			g.restartTerm("a voter restarted during the election")
		}
	case raft.StateLeader:
		if g.getProgress(raftID).Match > status.GetCommit() {
			g.restartTerm("a replica restarted after acknowledging uncommitted entries")
		} else {
			g.raft.ReportUnreachable(raftID) // probe the log of the new boot
		}
	default:
		if raftID == status.Lead {
			g.election.silentTicks = learnerTimeoutTicks
		}
	}
}
