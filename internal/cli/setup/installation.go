package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/access/membership"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/config"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/identity"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/profile"
	"github.com/fedstore/fedstore/internal/statedir"
	"github.com/fedstore/fedstore/internal/store"
)

const defaultBasePort = 7400

// siteFlags are the flags that init and site join share.
type siteFlags struct {
	proxy                         proxyFlags
	configDirectory               string
	host, listenHost              string
	basePort                      uint16
	metricsAddress                string
	regions, metadataDisks, disks []string
	linkRate                      linkRateFlag
	pledge                        command.ByteSize
	allowSharedDevice             bool
}

func (f *siteFlags) register(subcommand *cobra.Command) {
	f.proxy.register(subcommand)
	f.registerMachineFlags(subcommand)
	flags := subcommand.Flags()
	flags.StringVar(&f.configDirectory, "config-dir", "", "directory that receives core.toml, gateway.toml and store.toml")
	flags.Uint16Var(&f.basePort, "base-port", defaultBasePort, "port of the core; the gateway and the store use the next two")
	flags.StringVar(&f.metricsAddress, "metrics-address", "", "HOST:PORT of the core's unauthenticated metrics server; the gateway and the store use the next two ports")
	flags.StringSliceVar(&f.regions, "region", nil, "legal region of the site; the first is the default (repeatable)")
	flags.Var(&f.pledge, "pledge", "capacity for other sites' fragments, such as 300TB")
	flags.Var(&f.linkRate, "link-mbit", linkRateUsage)
	markRequired(subcommand, "config-dir", "region", "pledge", "disk")
}

// registerMachineFlags adds the flags that describe this machine's address and disks.
func (f *siteFlags) registerMachineFlags(subcommand *cobra.Command) {
	flags := subcommand.Flags()
	flags.StringVar(&f.host, "host", "", "host name or IP address at which other sites reach this one")
	flags.StringVar(&f.listenHost, "listen-host", "", "address to listen on, such as 0.0.0.0 (default: --host)")
	flags.StringArrayVar(&f.metadataDisks, "metadata-disk", nil, "directory for metadata and keys; give two, on separate devices")
	flags.StringArrayVar(&f.disks, "disk", nil, "directory for fragments, one for each device (repeatable)")
	flags.BoolVar(&f.allowSharedDevice, "allow-shared-device", false, "for trials: create missing disk directories and accept several on one device")
	markRequired(subcommand, "host", "metadata-disk")
}

// installation is the validated layout of a new site on this machine.
type installation struct {
	flags                *siteFlags
	profileDirectory     string
	site                 *pb.Site // without its authority
	core, gateway, store *config.Node
}

func (i *installation) getNodes() []*config.Node { return []*config.Node{i.core, i.gateway, i.store} }

func (i *installation) getConfigPath(node *config.Node) string {
	return filepath.Join(i.flags.configDirectory, string(node.Role)+".toml")
}

// planInstallation checks the flags, and that no other profile or configuration would be replaced.
func (f *siteFlags) planInstallation(environment *command.Environment, siteName string) (*installation, error) {
	if err := requireNewProfile(environment); err != nil {
		return nil, err
	}
	if _, err := f.proxy.parse(); err != nil {
		return nil, err
	}
	if f.basePort == 0 || f.basePort > 65533 {
		return nil, errcode.New(errcode.Invalid, "--base-port is %d, expected 1 to 65533", f.basePort)
	}
	if err := f.validateMachine(); err != nil {
		return nil, err
	}
	plan := &installation{
		flags: f, profileDirectory: environment.ProfileDirectory,
		core: f.planNode(siteName, identity.RoleCore, 0), gateway: f.planNode(siteName, identity.RoleGateway, 1), store: f.planNode(siteName, identity.RoleStore, 2),
	}
	plan.store.Disks = f.disks
	plan.site = &pb.Site{
		Name: siteName, CoreAddress: plan.core.AdvertiseAddress, GatewayAddresses: []string{plan.gateway.AdvertiseAddress},
		Regions: f.regions, PledgeBytes: uint64(f.pledge), LinkBytesPerSecond: uint64(f.linkRate),
	}
	if err := membership.ValidateSiteSettings(plan.site); err != nil {
		return nil, err
	}
	for _, node := range plan.getNodes() {
		if err := node.Validate(plan.getConfigPath(node)); err != nil {
			return nil, err
		}
		if err := requireNewConfig(plan.getConfigPath(node), node); err != nil {
			return nil, err
		}
	}
	return plan, errors.Join(f.prepareDisks("--metadata-disk", f.metadataDisks), f.prepareDisks("--disk", f.disks))
}

// validateMachine checks the flags of registerMachineFlags, and makes their paths absolute.
func (f *siteFlags) validateMachine() error {
	if err := errors.Join(makeAbsolute(f.metadataDisks), makeAbsolute(f.disks)); err != nil {
		return err
	}
	if len(f.metadataDisks) < 2 && !f.allowSharedDevice {
		return errcode.New(errcode.Invalid, "give --metadata-disk twice, so that the site's keys and metadata survive the loss of a disk")
	}
	for _, disk := range f.disks {
		if slices.Contains(f.metadataDisks, disk) {
			return errcode.New(errcode.Invalid, "%q is both --disk and --metadata-disk; use two directories", disk)
		}
	}
	if config.ValidateAddress(net.JoinHostPort(f.host, "1")) != nil {
		return errcode.New(errcode.Invalid, "--host %q must be a host name or IP address, without a port, that other sites can connect to", f.host)
	}
	return nil
}

func (f *siteFlags) planNode(site string, role identity.Role, portOffset int) *config.Node {
	port := strconv.Itoa(int(f.basePort) + portOffset)
	node := &config.Node{
		Version: config.FormatVersion, Role: role, Site: site, Name: string(role),
		ListenAddress: net.JoinHostPort(f.host, port), AdvertiseAddress: net.JoinHostPort(f.host, port),
		Proxy: f.proxy.url, NoProxy: f.proxy.noProxy, AllowSharedDevice: f.allowSharedDevice,
		MetricsAddress: f.metricsAddress, // Validate rejects it if it cannot be parsed below.
	}
	if f.listenHost != "" {
		node.ListenAddress = net.JoinHostPort(f.listenHost, port)
	}
	if host, portText, err := net.SplitHostPort(f.metricsAddress); err == nil {
		if port, err := strconv.Atoi(portText); err == nil {
			node.MetricsAddress = net.JoinHostPort(host, strconv.Itoa(port+portOffset))
		}
	}
	for _, disk := range f.metadataDisks {
		node.StateDirectories = append(node.StateDirectories, filepath.Join(disk, string(role)))
	}
	for _, disk := range f.disks {
		node.SpareDirectories = append(node.SpareDirectories, filepath.Join(disk, string(role)))
	}
	return node
}

func makeAbsolute(paths []string) (err error) {
	for i, path := range paths {
		if paths[i], err = filepath.Abs(path); err != nil || path == "" {
			return errcode.New(errcode.Invalid, "%q is not a usable directory name", path)
		}
	}
	return nil
}

// requireNewConfig accepts a file that an interrupted run has written with the same content.
func requireNewConfig(path string, node *config.Node) error {
	existing, err := config.LoadNode(path)
	if err == nil {
		existing.Path = node.Path
	}
	if errors.Is(err, fs.ErrNotExist) || reflect.DeepEqual(existing, node) {
		return nil
	}
	return errcode.New(errcode.Conflict, "%q already exists; remove it or choose another location", path)
}

// requireUnclaimedFiles checks that neither the configuration nor the state of another node would
// be replaced.
func requireUnclaimedFiles(configPath string, node *config.Node) error {
	for _, directory := range slices.Concat(node.StateDirectories, node.SpareDirectories) {
		if existing, err := identity.LoadCredentials(statedir.New(directory)); err == nil && existing.GetPrincipal() != node.GetPrincipal() {
			return errcode.New(errcode.Conflict, "%q belongs to %s; choose another directory", directory, existing.GetPrincipal())
		}
	}
	return requireNewConfig(configPath, node)
}

// prepareDisks requires existing directories, since a missing one may be an absent mount.
func (f *siteFlags) prepareDisks(flagName string, paths []string) error {
	devices := make(map[uint64]string)
	for _, path := range paths {
		if f.allowSharedDevice {
			if err := os.MkdirAll(path, 0o700); err != nil {
				return errcode.New(errcode.Invalid, "%s: %w", flagName, err)
			}
			continue
		}
		info, err := statDirectory(flagName, path)
		if err != nil {
			return err
		}
		if device, isKnown := getDeviceID(info); isKnown {
			if other, found := devices[device]; found {
				return errcode.New(errcode.Invalid, "%s %q and %q are on one device and would fail together; use separate devices, or --allow-shared-device for a trial", flagName, other, path)
			}
			devices[device] = path
		}
	}
	return nil
}

func statDirectory(flagName, path string) (fs.FileInfo, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "%s: %w", flagName, err)
	}
	if !info.IsDir() {
		return nil, errcode.New(errcode.Invalid, "%s: %q is not a directory", flagName, path)
	}
	return info, nil
}

// requireEmptyState refuses disks that hold the state of any site.
func (i *installation) requireEmptyState() error {
	for _, node := range i.getNodes() {
		for _, directory := range slices.Concat(node.StateDirectories, node.SpareDirectories) {
			if entries, _ := os.ReadDir(directory); len(entries) > 0 {
				return errcode.New(errcode.Conflict, "%q holds the keys or metadata of a site; use other disks, or erase them if that site is no longer needed", directory)
			}
		}
	}
	return nil
}

// eraseState undoes a failed installation whose state directories were empty.
func (i *installation) eraseState() (err error) {
	for _, node := range i.getNodes() {
		for _, directory := range slices.Concat(node.StateDirectories, node.SpareDirectories) {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}
	return err
}

func labelDisks(node *config.Node) error {
	var group errgroup.Group
	for _, disk := range node.Disks {
		group.Go(func() error {
			_, err := store.LabelDisk(disk, node.Site)
			return err
		})
	}
	return group.Wait()
}

// saveAuthority writes the site's authority to every metadata disk.
func (i *installation) saveAuthority(authority *identity.Authority) error {
	state := i.gateway.OpenState()
	if err := authority.Save(state); err != nil {
		return err
	}
	_, err := state.Repair()
	return err
}

// writeFiles creates the nodes and then the administrator's profile, which completes the site.
func (i *installation) writeFiles(authority *identity.Authority, directory *pb.Directory) error {
	var group errgroup.Group
	for _, node := range i.getNodes() {
		group.Go(func() error {
			// A repeated command keeps the keys of nodes that may already have run.
			credentials, err := identity.LoadCredentials(node.OpenState())
			if errors.Is(err, fs.ErrNotExist) {
				credentials, err = authority.IssueCredentials(node.GetPrincipal(), identity.CertificateLifetime)
			}
			if err != nil {
				return err
			}
			return installNode(i.getConfigPath(node), node, credentials, directory)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return createAdminProfile(i.profileDirectory, i.flags.proxy.getSettings(), i.site.Name, authority, directory)
}

func createAdminProfile(profileDirectory string, settings profile.Settings, site string, authority *identity.Authority, directory *pb.Directory) error {
	credentials, err := authority.IssueCredentials(identity.Principal{Site: site, Role: identity.RoleAdmin, Name: membership.AdminName}, identity.CertificateLifetime)
	if err != nil {
		return err
	}
	return profile.Create(profileDirectory, settings, credentials, directory)
}

// installNode writes a node's state and configuration. Every state directory must work.
func installNode(configPath string, node *config.Node, credentials *identity.Credentials, directory *pb.Directory) error {
	if err := os.MkdirAll(filepath.Dir(configPath), 0o755); err != nil {
		return err
	}
	state := node.OpenState()
	if err := errors.Join(credentials.Save(state), identity.SaveDirectory(state, directory), node.Save(configPath)); err != nil {
		return fmt.Errorf("install the %s: %w", node.Role, err)
	}
	_, err := state.Repair()
	return err
}

// getConfigPaths returns the configuration file of each role.
func (i *installation) getConfigPaths() map[identity.Role]string {
	paths := make(map[identity.Role]string)
	for _, node := range i.getNodes() {
		paths[node.Role] = i.getConfigPath(node)
	}
	return paths
}

func (i *installation) formatNextSteps() string {
	text := "Start the site's nodes:"
	for _, node := range i.getNodes() {
		text += fmt.Sprintf("\n  fedstore serve %s --config %s", node.Role, command.EscapeText(i.getConfigPath(node)))
	}
	return text
}
