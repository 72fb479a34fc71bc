package protocol

import "github.com/fedstore/fedstore/internal/base/pb"

// acceptedCommands describes the commands of one boot of a proposer that a leader has accepted in order, in its term.
// Those after appliedSequence, up to lastSequence, will be applied unless the term ends.
type acceptedCommands struct{ boot, appliedSequence, lastSequence uint64 }

// acceptCommand returns false for the retransmission of a command that only waits for its commit. Replicating it
// again would add to the backlog that delays it. A command that has been applied is accepted again, because its
// outcome may have been lost.
func (l *leadership) acceptCommand(command *pb.RaftCommand) bool {
	accepted, sequence := l.acceptedCommands[command.GetSiteId()], command.GetSequence()
	if accepted.boot != command.GetBoot() {
		accepted = acceptedCommands{boot: command.GetBoot()}
	}
	if sequence <= accepted.lastSequence {
		return sequence <= accepted.appliedSequence
	}
	// The Applier skips a command whose predecessor is missing, and its proposer then sends both again.
	if command.GetPreviousSequence() <= accepted.lastSequence {
		if l.acceptedCommands == nil {
			l.acceptedCommands = map[uint32]acceptedCommands{}
		}
		accepted.lastSequence = sequence
		l.acceptedCommands[command.GetSiteId()] = accepted
	}
	return true
}

func (l *leadership) recordOutcome(outcome *pb.RaftOutcome) {
	if accepted, found := l.acceptedCommands[outcome.GetSiteId()]; found && accepted.boot == outcome.GetBoot() {
		accepted.appliedSequence = max(accepted.appliedSequence, outcome.GetSequence())
		l.acceptedCommands[outcome.GetSiteId()] = accepted
	}
}

// omitAppliedBody removes the body of a retransmitted command that has been applied. The Applier only repeats
// its outcome.
func (g *group) omitAppliedBody(command *pb.RaftCommand) {
	for _, session := range g.applied.GetSessions() {
		isSameBoot := session.GetSiteId() == command.GetSiteId() && session.GetBoot() == command.GetBoot()
		if isSameBoot && command.GetSequence() <= session.GetSequence() {
			command.Body, command.Compressed = nil, false
		}
	}
}
