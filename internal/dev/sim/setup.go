package sim

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/dev/sim/wan"
	"github.com/fedstore/fedstore/internal/network/config"
)

const (
	userName = "researcher"
	// The gateway and the store serve metrics on the two ports between these.
	coreMetricsPort, agentMetricsPort = "7410", "7413"
)

// memberList holds the admitted sites, whose administrators approve the next ones.
type memberList struct {
	mutex sync.Mutex
	sites []string
}

func (m *memberList) getSites() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.sites)
}

func (m *memberList) addSite(site string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sites = append(m.sites, site)
}

// admission is the output of 'site join' and 'site approve'.
type admission struct {
	RequestID string `json:"request_id"`
	Admitted  bool   `json:"admitted"`
}

func (f *Federation) getProxyFlags(current *state, site string) []string {
	if f.Backend != nil || current.Topology.Packets != nil {
		return nil
	}
	host := current.getHost(site)
	return []string{"--proxy", "http://" + net.JoinHostPort(host, wan.ProxyPort), "--no-proxy", host}
}

// prepareSite creates site's disks and returns the flags that 'init' and 'site join' share.
func (f *Federation) prepareSite(current *state, site string) ([]string, error) {
	topology := current.Topology.Sites[current.Topology.findSite(site)]
	flags := append(f.getProxyFlags(current, site), "--config-dir", f.getPath("sites", site, "config"),
		"--host", current.getHost(site), "--pledge", topology.getPledge(), "--allow-shared-device",
		"--metrics-address", net.JoinHostPort(current.getHost(site), coreMetricsPort))
	if !current.Topology.HideLinkRates {
		flags = append(flags, "--link-mbit", fmt.Sprint(float64(current.Topology.GetBytesPerSecond(current.Topology.findSite(site)))*8/1e6))
	}
	for _, region := range topology.getRegions() {
		flags = append(flags, "--region", region)
	}
	for _, disk := range f.getDisks(current, site) {
		if err := os.MkdirAll(disk.Path, 0o700); err != nil {
			return nil, err
		}
		if disk.Holds == HoldsMetadata {
			flags = append(flags, "--metadata-disk", disk.Path)
		} else {
			flags = append(flags, "--disk", disk.Path)
		}
	}
	return flags, nil
}

// startSiteServers records the IDs of site's new disks and starts its core, gateway and store.
func (f *Federation) startSiteServers(site string) error {
	_, err := f.updateState(func(current *state) (err error) {
		if interval := current.Topology.ScrubInterval; interval != "" {
			err = config.UpdateNode(f.getConfigPath(site, "store"), func(node *config.Node) { node.ScrubInterval = interval })
		}
		for _, disk := range f.getDisks(current, site) {
			if disk.Holds == HoldsFragments && err == nil {
				var label disklabel.Label
				label, err = disklabel.Read(disk.Path)
				current.DiskIDs[disk.Path] = strconv.FormatUint(label.ID, 10)
			}
		}
		return err
	})
	for _, role := range nodeRoles {
		if err == nil && role != "agent" {
			err = f.startNode(site, role)
		}
	}
	return err
}

func (f *Federation) initializeSite(ctx context.Context, current *state, site string) error {
	flags, err := f.prepareSite(current, site)
	if err != nil {
		return err
	}
	if period := current.Topology.RepairGracePeriod; period != "" {
		flags = append(flags, "--repair-grace-period", period)
	}
	if count := current.Topology.IndexShardCount; count != 0 {
		flags = append(flags, "--index-shards", strconv.Itoa(count))
	}
	if period := current.Topology.RetentionPeriod; period != "" {
		flags = append(flags, "--retention-period", period)
	}
	if _, err := f.RunCommand(ctx, f.GetAdminProfile(site), append([]string{"init", "--site", site}, flags...)...); err != nil {
		return err
	}
	return f.startSiteServers(site)
}

// createTokenFile runs a command that prints a token, and saves the token beside profile.
func (f *Federation) createTokenFile(ctx context.Context, issuerSite, profile string, arguments ...string) (string, error) {
	var output struct {
		Token string `json:"token"`
	}
	if err := f.RunJSON(ctx, f.GetAdminProfile(issuerSite), &output, arguments...); err != nil {
		return "", err
	}
	return profile + ".token", os.WriteFile(profile+".token", []byte(output.Token), 0o600)
}

func (f *Federation) joinSite(ctx context.Context, current *state, site, inviter string, members *memberList) error {
	flags, err := f.prepareSite(current, site)
	if err != nil {
		return err
	}
	profile := f.GetAdminProfile(site)
	tokenFile, err := f.createTokenFile(ctx, inviter, profile, "site", "invite", site)
	if err != nil {
		return err
	}
	defer os.Remove(tokenFile)
	var request admission
	if err := f.RunJSON(ctx, profile, &request, append([]string{"site", "join", "--token-file", tokenFile}, flags...)...); err != nil {
		return err
	}
	if err := f.startSiteServers(site); err != nil {
		return err
	}
	// A member that is cut off or has been declared lost cannot approve, so the others are asked.
	err = RetryUntilSuccess(ctx, func() (failure error) {
		for _, approver := range members.getSites() {
			if !request.Admitted && approver != inviter {
				failure = errors.Join(failure, f.RunJSON(ctx, f.GetAdminProfile(approver), &request, "site", "approve", request.RequestID, "--timeout", "3s"))
			}
		}
		if request.Admitted {
			return nil
		}
		return errors.Join(fmt.Errorf("site %s is not admitted", site), failure)
	})
	if err != nil {
		return err
	}
	members.addSite(site)
	return f.enrollUserAndAgent(ctx, current, site)
}

// AddUser creates the user name at site and returns the directory of its profile.
func (f *Federation) AddUser(ctx context.Context, site, name string) (string, error) {
	current, err := f.loadState()
	if err != nil {
		return "", err
	}
	profile := f.getPath("profiles", site+"-user-"+name)
	return profile, f.enrollUser(ctx, current, site, name, profile)
}

func (f *Federation) enrollUser(ctx context.Context, current *state, site, name, profile string) error {
	tokenFile, err := f.createTokenFile(ctx, site, profile, "user", "add", name)
	if err != nil && strings.Contains(err.Error(), "--existing") {
		tokenFile, err = f.createTokenFile(ctx, site, profile, "user", "add", name, "--existing")
	}
	if err != nil {
		return err
	}
	defer os.Remove(tokenFile)
	_, err = f.RunCommand(ctx, profile, append([]string{"login", "--token-file", tokenFile}, f.getProxyFlags(current, site)...)...)
	return err
}

func (f *Federation) enrollUserAndAgent(ctx context.Context, current *state, site string) error {
	profile := f.GetUserProfile(site)
	if err := f.enrollUser(ctx, current, site, userName, profile); err != nil {
		return err
	}
	arguments := []string{"agent", "enroll", "--publish-root", current.PublishRoot, "--config", f.getConfigPath(site, "agent"),
		"--metrics-address", net.JoinHostPort(current.getHost(site), agentMetricsPort)}
	for _, disk := range f.getDisks(current, site) {
		if disk.Holds == HoldsMetadata {
			arguments = append(arguments, "--state-dir", filepath.Join(disk.Path, "agent"))
		}
	}
	if _, err := f.RunCommand(ctx, profile, arguments...); err != nil {
		return err
	}
	return f.startNode(site, "agent")
}

// AddSite joins a new site to the running federation, with the approval of the other sites.
// None of excludedInviters invites it.
func (f *Federation) AddSite(ctx context.Context, site SiteTopology, excludedInviters ...string) error {
	var current *state
	var inviter string
	members := &memberList{}
	err := f.updateNetwork(func(stored *state) error {
		// Running sites come first. The others may be restarting.
		var stopped []string
		for _, name := range stored.getLiveSites() {
			if f.isRunning(getProcessName(name, "core")) {
				members.addSite(name)
			} else {
				stopped = append(stopped, name)
			}
		}
		members.sites = append(members.sites, stopped...)
		index := slices.IndexFunc(members.sites, func(name string) bool { return !slices.Contains(excludedInviters, name) })
		if index < 0 {
			return errcode.New(errcode.Unavailable, "no site of the simulation is running")
		}
		current, inviter = stored, members.sites[index]
		stored.Topology.Sites = append(stored.Topology.Sites, site)
		if err := stored.Topology.validateSettings(); err != nil {
			return errcode.New(errcode.Invalid, "%w", err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return f.joinSite(ctx, current, site.Name, inviter, members)
}
