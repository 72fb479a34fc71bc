package repair

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// loadCommand stands in the log for the next batch of a loader. It is not a valid command.
	loadCommand   = "\xffload"
	loadBatchSize = 500
	// loadGeneration is the log index with which the loaded commands are applied.
	loadGeneration = 1
	loadFileSize   = 1020 << 20
	// maxStripesPerCollection bounds a run of stripes with one owner.
	maxStripesPerCollection = 2000
)

// loader commits stripes with the state machine's own commands, but keeps those out of the log,
// where a million of them would take 7 GB.
type loader struct {
	batches chan []*pb.DurabilityCommand
}

func newLoader() *loader { return &loader{batches: make(chan []*pb.DurabilityCommand, 4)} }

func getOwnerSite(collectionID uint64) string {
	return fmt.Sprintf("site%02d", 1+collectionID%(metadataSiteCount-1))
}

func (l *loader) applyEntry(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	if string(entry.Command) != loadCommand {
		return durability.Apply(tx, entry)
	}
	buffer := &writeBuffer{Writer: tx, values: map[string][]byte{}}
	if _, err := durability.ApplyCommands(buffer, kv.LogEntry{Index: loadGeneration, TimeNanos: entry.TimeNanos, Version: entry.Version}, <-l.batches...); err != nil {
		return nil, fmt.Errorf("load stripes: %s", err.Error())
	}
	return nil, buffer.flushWrites()
}

func (l *loader) loadStripes(ctx context.Context, driver *durabilitytest.Driver, stripeCount int) error {
	table, err := keyspace.LoadSiteTable(driver.Reader)
	if err != nil {
		return err
	}
	planner, ready := &placement.Planner{Table: table, Random: driver.Random}, make(chan struct{}, cap(l.batches))
	// An owner gets no group of its own stripes, and then one of every later stripe until its pledge
	// is as full as the others'. With few owners it would be a legal target for none.
	stripesPerCollection := min(max(stripeCount/(metadataSiteCount-1), loadBatchSize), maxStripesPerCollection)
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(func() error {
		defer close(ready)
		for firstID := 1; firstID <= stripeCount; firstID += loadBatchSize {
			commands, err := planBatch(planner, uint64(firstID/stripesPerCollection), uint64(firstID), min(loadBatchSize, stripeCount+1-firstID))
			if err != nil {
				return err
			}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case l.batches <- commands:
				ready <- struct{}{}
			}
		}
		return nil
	})
	stages.Go(func() error {
		for range ready {
			if _, err := driver.Propose([]byte(loadCommand)); err != nil {
				return err
			}
		}
		return nil
	})
	return stages.Wait()
}

// planBatch returns the commands that reserve and commit stripeCount stripes from firstID.
func planBatch(planner *placement.Planner, collectionID, firstID uint64, stripeCount int) ([]*pb.DurabilityCommand, error) {
	reservation := &pb.ReserveStripesCommand{}
	commands := make([]*pb.DurabilityCommand, 1+stripeCount)
	commands[0] = &pb.DurabilityCommand{SessionId: 1, Command: &pb.DurabilityCommand_ReserveStripes{ReserveStripes: reservation}}
	var committers sync.WaitGroup
	defer committers.Wait()
	planner.OwnerSite = getOwnerSite(collectionID)
	for stripeID := firstID; stripeID < firstID+uint64(stripeCount); stripeID++ {
		path := fmt.Appendf(nil, "run%07d.dat", stripeID)
		hash := content.Sum(path)
		items, payloadSize := durabilitytest.NewItems(&pb.FileVersion{CollectionId: collectionID, Path: path, Hash: hash[:], Size: loadFileSize})
		stripe := &pb.Stripe{Id: stripeID, SessionId: 1, FormatVersion: erasure.FormatVersion, CollectionId: collectionID, Region: durabilitytest.Region, PayloadSize: payloadSize}
		if err := planner.PlanStripe(stripe); err != nil {
			return nil, err
		}
		for _, group := range stripe.Groups {
			group.Generation = loadGeneration
		}
		reservation.Stripes = append(reservation.Stripes, stripe)
		committers.Go(func() { commands[1+stripeID-firstID] = durabilitytest.NewCommitCommand(stripe, items) })
	}
	return commands, nil
}

// writeBuffer passes on only the last write of each key. Its iterators do not see the buffered
// writes, which the loaded commands do not need.
type writeBuffer struct {
	kv.Writer
	// values has nil for a deleted key.
	values map[string][]byte
}

func (b *writeBuffer) Get(key []byte) ([]byte, bool, error) {
	if value, isBuffered := b.values[string(key)]; isBuffered {
		return value, value != nil, nil
	}
	return b.Writer.Get(key)
}

func (b *writeBuffer) Set(key, value []byte) error {
	b.values[string(key)] = append([]byte{}, value...)
	return nil
}

func (b *writeBuffer) Delete(key []byte) error {
	b.values[string(key)] = nil
	return nil
}

func (b *writeBuffer) flushWrites() (err error) {
	for _, key := range slices.Sorted(maps.Keys(b.values)) {
		if value := b.values[key]; value == nil {
			err = b.Writer.Delete([]byte(key))
		} else {
			err = b.Writer.Set([]byte(key), value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
