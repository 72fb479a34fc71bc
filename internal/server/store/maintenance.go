package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/node"
)

// initializeMaintenance prepares the reconciliations and scrubs, and reports on them through runtime.
func (s *server) initializeMaintenance(runtime *node.Runtime) {
	s.scrubs.interval, s.scrubs.states = runtime.Config.GetScrubInterval(), s.loadScrubStates()
	if err := s.loadCorrections(); err != nil {
		s.logger.Warn("the pending corrections are unreadable; all disks are scrubbed again", "error", err)
		clear(s.scrubs.states)
		if s.saveState(scrubStateName, s.scrubs.states) {
			s.saveState(correctionStateName, s.corrections.getPending())
		}
	}
	s.corrections.saved = s.corrections.getPending()
	s.reconciliations.recordPass(time.Time{}, minReconciliationInterval)
	runtime.AddWarnings(func() []*pb.Warning { return s.listMaintenanceWarnings(time.Now()) })
	runtime.GetMaintenanceTimes = s.getMaintenanceTimes
}

func (s *server) runMaintenance(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){
		s.runCorrections, s.runCorrectionRetries, s.runReconciliations, s.runScrubs,
	} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
}

func (s *server) listMaintenanceWarnings(now time.Time) []*pb.Warning {
	return slices.Concat(s.reconciliations.listWarnings(now), s.scrubs.listWarnings(s.disks.listWritable(), now),
		s.corrections.listWarnings(), s.disks.problems.listWarnings())
}

func (s *server) getMaintenanceTimes() *pb.MaintenanceTimes {
	times := &pb.MaintenanceTimes{Store: s.principal.Name}
	if end := s.reconciliations.getLastEnd(); !end.IsZero() {
		times.ReconciliationEndNs = end.UnixNano()
	}
	if end := s.scrubs.getLastEnd(s.disks.listWritable()); !end.IsZero() {
		times.ScrubEndNs = end.UnixNano()
	}
	if preserved := s.lastPreserved.Load(); preserved != nil {
		times.PreservedCount, times.PreservedBytes = preserved.fileCount.Load(), preserved.sizeBytes.Load()
	}
	return times
}
