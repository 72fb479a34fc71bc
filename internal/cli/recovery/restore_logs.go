package recovery

import (
	"context"
	"errors"
	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// A replica learns that an entry has committed only after its acknowledgement, and stores that later still. So a restore
// takes each surviving log in full, as a new leader would, unless protocol.IsSuperseded.

// listLeaderTerms returns, by group, the terms of the entries that the reports have seen and that sources have.
func listLeaderTerms(reports []*survivorReport, sources []*source) map[raftgroup.ID][]uint64 {
	terms := map[raftgroup.ID][]uint64{}
	addTerm := func(group int, term uint64) { terms[raftgroup.ID(group)] = append(terms[raftgroup.ID(group)], term) }
	for _, report := range reports {
		for group, term := range report.committedTerms {
			addTerm(group, term)
		}
	}
	for _, other := range sources {
		for group, state := range other.states {
			addTerm(group, state.GetTerm())
		}
		for group, end := range other.logEnds {
			addTerm(group, end.GetTerm())
		}
	}
	return terms
}

// includeRunningLogs makes each running core offer the state after its logs. One that cannot counts as silent.
func (s stoppedCore) includeRunningLogs(ctx context.Context, reports []*survivorReport, chosen *source) {
	terms := listLeaderTerms(reports, append(listSources(reports), chosen))
	var reads sync.WaitGroup
	for _, report := range reports {
		if report.replicaReport == nil || len(report.sources) == 0 {
			continue
		}
		reads.Go(func() {
			running := report.sources[0]
			err := running.includeLogs(ctx, terms)
			if err == nil && running.includesLog[raftgroup.Access] {
				var extended *survivorReport
				if extended, err = s.readReplica(ctx, report.site, &replica{sendExtract: report.replicaReport.replica.sendExtract}); err == nil {
					*report.replicaReport = *extended
				}
			}
			report.failure = errors.Join(report.failure, err)
		})
	}
	reads.Wait()
}

var errHeaderReceived = errors.New("the header was received")

// includeLogs advances the states of a runningReplica to the ends of those logs that terms do not supersede.
func (s *source) includeLogs(ctx context.Context, terms map[raftgroup.ID][]uint64) error {
	for i, end := range s.logEnds {
		group, applied := raftgroup.ID(i), s.states[i]
		if applied.Index == 0 || end.Index <= applied.Index || protocol.IsSuperseded(end.Term, terms[group]) {
			continue
		}
		s.includesLog[group] = true
		err := s.sendGroup(ctx, group, func(chunk *pb.RaftSnapshotChunk) error {
			if chunk.GetHeader().GetState() == nil {
				return errors.New("the first chunk has no header")
			}
			s.states[group] = chunk.Header.State
			return errHeaderReceived
		})
		if !errors.Is(err, errHeaderReceived) {
			s.includesLog[group] = false
			return errors.Join(errors.New("the core has not sent its log"), err)
		}
	}
	return nil
}
