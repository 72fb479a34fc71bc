// Package region compares legal regions, which are named sets of sites.
package region

import "slices"

// IsInside reports whether each of sites that is in region inner is also in region outer.
func IsInside[Site interface{ GetRegions() []string }](sites []Site, inner, outer string) bool {
	return inner == outer || !slices.ContainsFunc(sites, func(site Site) bool {
		return slices.Contains(site.GetRegions(), inner) && !slices.Contains(site.GetRegions(), outer)
	})
}
