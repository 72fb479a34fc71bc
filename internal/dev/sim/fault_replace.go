package sim

import (
	"slices"

	"github.com/fedstore/fedstore/internal/dev/sim/wan"
)

// ReplacePartitions cuts sites off from the rest and lifts every other cut, in one step.
func (f *Federation) ReplacePartitions(sites []string) error {
	return f.updateNetwork(func(current *state) error {
		current.Cuts, current.UnrelayedSites = nil, nil
		for _, from := range current.Topology.Sites {
			for _, to := range current.Topology.Sites {
				if slices.Contains(sites, from.Name) != slices.Contains(sites, to.Name) {
					current.Cuts = append(current.Cuts, wan.Path{From: from.Name, To: to.Name})
				}
			}
		}
		return nil
	})
}
