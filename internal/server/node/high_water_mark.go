package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// logWatchInterval separates two replies, and logWatchRetryDelay follows a failure.
	logWatchInterval   = 20 * time.Millisecond
	logWatchRetryDelay = 200 * time.Millisecond
	// ownCoreWatchTimeout exceeds the core's poll timeout.
	ownCoreWatchTimeout = 8 * time.Second
	// otherCoreWatchTimeout lets the node reach its own restarted core within the 2 s for which that waits.
	otherCoreWatchTimeout = 400 * time.Millisecond
)

// trackHighWaterMark remembers the last committed entries, and repeats them to the cores until ctx ends.
func (r *Runtime) trackHighWaterMark(ctx context.Context, anyCore grpc.ClientConnInterface) {
	defer timing.RepeatInBackground(pauseCheckInterval, func() { r.pauses.countPauses() })()
	var known atomic.Pointer[pb.CommittedEntries]
	known.Store(r.loadWitnessedEntries())
	var saves sync.WaitGroup
	defer saves.Wait()
	saves.Go(func() { r.saveWitnessedEntries(ctx, known.Load) })
	watchCore := func(core grpc.ClientConnInterface, timeout time.Duration, isOwnCore bool) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		pauseCount := r.pauses.countPauses()
		reply, err := pb.NewLogWitnessClient(core).WatchLog(ctx, known.Load())
		if err == nil {
			known.Store(reply)
			r.raiseCommandIndexes(reply.CommandIndexes, isOwnCore)
			r.recordCommandEntries(reply)
			if isOwnCore {
				r.watchedPauseCount.Store(pauseCount)
			}
		}
		return err
	}
	for range timing.Repeat(ctx, logWatchInterval, timing.Immediately, timing.FixedDelay) {
		start := time.Now()
		ownCore, err := r.Dialer.GetConnection(transport.GetCoreTarget(r.Trust.GetSite(r.Principal.Site)), "")
		if err == nil {
			err = watchCore(ownCore, ownCoreWatchTimeout, true)
		}
		if err != nil && watchCore(anyCore, otherCoreWatchTimeout, false) != nil {
			_ = timing.Sleep(ctx, logWatchRetryDelay-time.Since(start))
		}
	}
}

// getCommandIndexes returns one index for each group. From a pause of this process until the site's core answers again,
// as many zeros precede them, because that core may have applied further commands and stopped meanwhile.
func (r *Runtime) getCommandIndexes() (indexes []uint64) {
	if r.pauses.countPauses() != r.watchedPauseCount.Load() {
		indexes = make([]uint64, len(r.commandIndexes))
	}
	for group := range r.commandIndexes {
		indexes = append(indexes, r.commandIndexes[group].Load())
	}
	return indexes
}

// raiseCommandIndexes also lowers an index of an undone restore. A restarted core reports lower indexes too.
// An index stays 0 until the site's own core reports one, because a restore takes it for all that this core had.
func (r *Runtime) raiseCommandIndexes(indexes []uint64, isOwnCore bool) {
	for group, index := range indexes[:min(len(indexes), len(r.commandIndexes))] {
		known := r.commandIndexes[group].Load()
		if known == 0 && !isOwnCore {
			continue
		}
		if index > known || index != 0 && raftgroup.IsLaterHistory(known, index) {
			r.commandIndexes[group].Store(index)
		}
	}
}

// recordCommandEntries follows raiseCommandIndexes. A later election does not change the term of a command.
func (r *Runtime) recordCommandEntries(reply *pb.CommittedEntries) {
	for group := range min(len(reply.Entries), len(reply.CommandIndexes), len(r.commandEntries)) {
		index, entryIndex := reply.CommandIndexes[group], r.commandEntries[group].Load().GetIndex()
		if index == r.commandIndexes[group].Load() && (entryIndex < index || raftgroup.IsLaterHistory(entryIndex, index)) {
			r.commandEntries[group].Store(reply.Entries[group])
		}
	}
}

func (r *Runtime) getCommandTerms() (terms []uint64) {
	for group := range r.commandEntries {
		terms = append(terms, r.commandEntries[group].Load().GetTerm())
	}
	return terms
}
