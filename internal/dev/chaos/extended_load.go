package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// extendedRoleIndexes are those of the sites that own the extended load. Each has all of it, so that one outlives a destroyed site.
var extendedRoleIndexes = []int{largeRoleIndex, blobRoleIndex + 2}

// extendedClient is one client of Options.ExtendsLoad.
type extendedClient struct {
	name string
	// site must be running for confirmService to succeed.
	site string
	// prepare runs before the faults, and needs only federation version 3.
	prepare      func(context.Context) error
	meanInterval time.Duration
	// rounds are repeated concurrently during the faults.
	rounds []roundFunc
	// confirmService must succeed after the faults.
	confirmService roundFunc
	// listRestores returns the reads that follow the promised failure.
	listRestores func() []restoreTask
}

type roundFunc func(context.Context, *rand.Rand) error

func (c *campaign) createExtendedClients(ctx context.Context) error {
	c.recorder.Record(history.Event{Kind: history.ExtendedLoad})
	for _, roleIndex := range extendedRoleIndexes {
		site := c.sites[roleIndex]
		c.extendedClients = slices.Concat(c.extendedClients, c.newAccessClients(site), c.newJobClients(site))
	}
	for _, owner := range c.treeOwners {
		c.extendedClients = append(c.extendedClients, owner.newMirrorClient())
	}
	var group errgroup.Group
	for _, added := range c.extendedClients {
		group.Go(func() error { return added.prepare(ctx) })
	}
	return group.Wait()
}

// pendingSteps is a set-up that needs federation version 4, and so runs with the load. It is safe for concurrent use.
type pendingSteps struct {
	mutex sync.Mutex
	steps []func(context.Context) error
}

// completeSteps runs, in order, the steps that have not yet succeeded.
func (p *pendingSteps) completeSteps(ctx context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; len(p.steps) > 0; p.steps = p.steps[1:] {
		if err := p.steps[0](ctx); err != nil {
			return err
		}
	}
	return nil
}
