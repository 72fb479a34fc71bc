package protocol

import "slices"

// maxRolledBackEntryCount is far below the random distance between two restores that know nothing of each other.
const maxRolledBackEntryCount = historyIndexCount >> 16

// ReportCommitted takes an entry of group that a node without a replica has seen committed. A restarted replica
// treats it like one that an answering core has committed.
func (r *Replica) ReportCommitted(group uint32, term, index uint64) {
	g, entry := r.groups[group], position{term, index}
	if !g.recovery.isActive || toLineage(term) != r.getLineage() ||
		comparePositions(entry, g.log.getLastPosition()) <= 0 {
		return
	}
	g.recovery.committed = slices.MaxFunc([]position{g.recovery.committed, entry}, comparePositions)
	g.recovery.isBehindWitness = true
	g.updateRecoveryFloors()
}

// IsLaterInHistory reports whether index follows earlierIndex without a restore between them.
func IsLaterInHistory(index, earlierIndex uint64) bool {
	return index > earlierIndex && index-earlierIndex < maxRolledBackEntryCount
}
