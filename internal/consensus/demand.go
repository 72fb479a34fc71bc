package consensus

import (
	"slices"
	"sort"
	"strings"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// demandKind identifies the condition that a demand waits for.
type demandKind int

const (
	comparisonDemand demandKind = iota // has no condition
	majorityDemand
	readDemand
	fullDemand
	appliedDemand
)

// demand is a caller's wait for the agreement of sites at an index.
type demand struct {
	kind  demandKind
	group raftgroup.ID
	index uint64
	sites []string
	// check runs under the comparison's mutex. While it returns false and no error, so must the check of each demand with
	// the same demandKey and a higher index. It is nil for a comparisonDemand.
	check func() (bool, error)
	// result has capacity 1, and receives the error of the check that ends the wait.
	result chan error
}

// demandKey identifies the demands that differ only in their index.
type demandKey struct {
	kind  demandKind
	group raftgroup.ID
	sites string
}

// tryResolve reports whether the wait of d has ended. It requires the comparison's mutex.
func (d *demand) tryResolve() bool {
	if d.check == nil {
		return false
	}
	isAgreed, err := d.check()
	if !isAgreed && err == nil {
		return false
	}
	d.result <- err
	return true
}

// addDemand has the sites of d compared without delay, until d is resolved or remove is called. Both take mutex themselves.
func (c *comparison) addDemand(d *demand) (remove func()) {
	key := demandKey{d.kind, d.group, strings.Join(d.sites, ",")}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, site := range d.sites {
		delete(c.getPeer(site).emptyGroups, d.group) // It may have received the group since the last comparison.
	}
	if d.tryResolve() {
		return func() {}
	}
	queue := c.demands[key]
	c.demands[key] = slices.Insert(queue, sort.Search(len(queue), func(i int) bool { return queue[i].index > d.index }), d)
	c.demanded.wakeWaiters()
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if position := slices.Index(c.demands[key], d); position >= 0 {
			c.removeDemands(key, position, position+1)
		}
	}
}

func (c *comparison) removeDemands(key demandKey, start, end int) {
	if c.demands[key] = slices.Delete(c.demands[key], start, end); len(c.demands[key]) == 0 {
		delete(c.demands, key)
	}
}

// resolveDemands ends the waits whose check succeeds or fails. It runs one further check per queue, whatever its length.
func (c *comparison) resolveDemands() {
	for key, queue := range c.demands {
		resolvedCount := 0
		for resolvedCount < len(queue) && queue[resolvedCount].tryResolve() {
			resolvedCount++
		}
		c.removeDemands(key, 0, resolvedCount)
	}
}

func (c *comparison) listAwaitedGroups(site string) (groups []raftgroup.ID) {
	other := c.getPeer(site)
	for _, queue := range c.demands {
		d := queue[len(queue)-1]
		isOpen := other.agreedIndexes[d.group] < d.index && findMismatch(c.mismatches, site, d.group) == nil
		if isOpen && slices.Contains(d.sites, site) && !slices.Contains(groups, d.group) {
			groups = append(groups, d.group)
		}
	}
	return groups
}
