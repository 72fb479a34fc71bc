package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/quantity"
	"github.com/fedstore/fedstore/internal/dev/sim/packetnet"
	"github.com/fedstore/fedstore/internal/dev/sim/wan"
	"github.com/fedstore/fedstore/internal/network/config"
)

const (
	defaultSiteCount = 14
	defaultLinkMbit  = 1000
	defaultDiskCount = 10
	// maxSiteCount is the number of host addresses in the simulation's /24 subnet.
	maxSiteCount = 250
	maxDiskCount = 99
	// descriptorsPerSitePair covers both sockets of the six connections that a site keeps to each other one.
	descriptorsPerSitePair = 12
)

// Topology is the content of a topology file. Unset values have defaults.
type Topology struct {
	// RoundTripMS applies to every pair; unset, round trips range from 10 to 60 ms.
	RoundTripMS       *float64 `toml:"round_trip_ms"`
	LinkMbit          *float64 `toml:"link_mbit"`
	RepairGracePeriod string   `toml:"repair_grace_period"`
	RetentionPeriod   string   `toml:"retention_period"`
	// IndexShardCount is the --index-shards of the founding site, unless it is 0.
	IndexShardCount int `toml:"index_shards"`
	// ScrubInterval is the scrub_interval of every store.
	ScrubInterval string `toml:"scrub_interval"`
	// HideLinkRates sets up the sites without --link-mbit, so that writers must discover slow links.
	HideLinkRates bool `toml:"hide_link_rates"`
	// Packets, if set, replaces the proxies with packet-level links.
	Packets *packetnet.Options `toml:"packets"`
	Sites   []SiteTopology     `toml:"site"`
	Links   []LinkTopology     `toml:"link"`
}

// SiteTopology describes one site.
type SiteTopology struct {
	Name      string   `toml:"name"`
	Regions   []string `toml:"regions"`
	LinkMbit  *float64 `toml:"link_mbit"`
	DiskCount *int     `toml:"disk_count"`
	Pledge    string   `toml:"pledge"`
}

// LinkTopology overrides the round trip of one pair of sites.
type LinkTopology struct {
	Sites       []string `toml:"sites"`
	RoundTripMS float64  `toml:"round_trip_ms"`
}

// NewTopology returns siteCount default sites, named from site01.
func NewTopology(siteCount int) Topology {
	var topology Topology
	for index := range siteCount {
		topology.Sites = append(topology.Sites, SiteTopology{Name: fmt.Sprintf("site%02d", index+1)})
	}
	return topology
}

// LoadTopology reads a topology file. An empty path gives the default topology.
func LoadTopology(path string) (Topology, error) {
	var topology Topology
	if path != "" {
		if err := config.ReadFile(path, &topology); err != nil {
			return topology, err
		}
	}
	if len(topology.Sites) == 0 {
		topology.Sites = NewTopology(defaultSiteCount).Sites
	}
	if err := topology.validateSettings(); err != nil {
		return topology, errcode.New(errcode.Invalid, "topology %q: %w", path, err)
	}
	return topology, nil
}

// checkDescriptorLimit refuses more sites than one process can proxy. Without descriptors it accepts no
// connection, and the nodes report only timeouts.
func (t *Topology) checkDescriptorLimit(limit uint64) error {
	if required := uint64(descriptorsPerSitePair * len(t.Sites) * (len(t.Sites) - 1)); t.Packets == nil && required > limit {
		return errcode.New(errcode.Invalid, "topology: the proxies of %d sites need %d file descriptors, but 'ulimit -Hn' is %d; "+
			"raise it, or add the table [packets]", len(t.Sites), required, limit)
	}
	return nil
}

func (t *Topology) validateSettings() error {
	if len(t.Sites) > maxSiteCount {
		return fmt.Errorf("%d sites exceed the limit of %d", len(t.Sites), maxSiteCount)
	}
	problems := []error{validateAmount("round_trip_ms", t.RoundTripMS), validateAmount("link_mbit", t.LinkMbit)}
	if _, err := quantity.ParseDuration(cmp.Or(t.RepairGracePeriod, "24h")); err != nil {
		problems = append(problems, fmt.Errorf("repair_grace_period %q: %w", t.RepairGracePeriod, err))
	}
	if t.Packets != nil {
		if loss := t.Packets.LossPercent; !(loss >= 0 && loss < 100) {
			return fmt.Errorf("loss_percent is %v, expected at least 0 and less than 100", loss)
		}
		problems = append(problems, validateAmount("queue_ms", &t.Packets.QueueMS))
	}
	for index, site := range t.Sites {
		if site.Name == "" || strings.Trim(site.Name, "abcdefghijklmnopqrstuvwxyz0123456789-") != "" {
			return fmt.Errorf("site name %q must consist of lower-case letters, digits and hyphens", site.Name)
		}
		if t.findSite(site.Name) != index {
			return fmt.Errorf("site %q is listed twice", site.Name)
		}
		if count := site.getDiskCount(); count < 1 || count > maxDiskCount {
			return fmt.Errorf("site %q: disk_count %d is outside 1 to %d", site.Name, count, maxDiskCount)
		}
		if _, err := quantity.ParseSize(site.getPledge()); err != nil {
			return fmt.Errorf("site %q: pledge %q: %w", site.Name, site.Pledge, err)
		}
		problems = append(problems, validateAmount(site.Name+": link_mbit", site.LinkMbit))
	}
	for _, link := range t.Links {
		if len(link.Sites) != 2 || link.Sites[0] == link.Sites[1] || t.findSite(link.Sites[0]) < 0 || t.findSite(link.Sites[1]) < 0 {
			return fmt.Errorf("link sites %q must name two listed sites", link.Sites)
		}
		problems = append(problems, validateAmount("link round_trip_ms", &link.RoundTripMS))
	}
	return cmp.Or(problems...)
}

func validateAmount(key string, value *float64) error {
	if value == nil || (*value >= 0 && *value <= 1e6) {
		return nil
	}
	return fmt.Errorf("%s %v is outside 0 to 1000000", key, *value)
}

// findSite returns the index of the site called name, or -1.
func (t *Topology) findSite(name string) int {
	return slices.IndexFunc(t.Sites, func(site SiteTopology) bool { return site.Name == name })
}

// GetBytesPerSecond returns the rate of the link of the site at siteIndex; 0 is unshaped.
func (t *Topology) GetBytesPerSecond(siteIndex int) int64 {
	return int64(*cmp.Or(t.Sites[siteIndex].LinkMbit, t.LinkMbit, new(float64(defaultLinkMbit))) * 1e6 / 8)
}

// getDelays returns the one-way delay of every path.
func (t *Topology) getDelays() map[wan.Path]time.Duration {
	delays := map[wan.Path]time.Duration{}
	setRoundTrip := func(a, b string, milliseconds float64) {
		delay := time.Duration(milliseconds / 2 * float64(time.Millisecond))
		delays[wan.Path{From: a, To: b}], delays[wan.Path{From: b, To: a}] = delay, delay
	}
	for i, a := range t.Sites {
		for j, b := range t.Sites[:i] {
			// By default sites lie on a line at 14 positions, in an order unrelated to their names.
			distance := i*5%14 - j*5%14
			spread := 10 + 50*float64(max(distance, -distance, 1)-1)/12
			setRoundTrip(a.Name, b.Name, *cmp.Or(t.RoundTripMS, &spread))
		}
	}
	for _, link := range t.Links {
		setRoundTrip(link.Sites[0], link.Sites[1], link.RoundTripMS)
	}
	return delays
}

func (s SiteTopology) getDiskCount() int { return *cmp.Or(s.DiskCount, new(defaultDiskCount)) }
func (s SiteTopology) getPledge() string { return cmp.Or(s.Pledge, "100GiB") }

func (s SiteTopology) getRegions() []string {
	if len(s.Regions) == 0 {
		return []string{"valley"}
	}
	return s.Regions
}
