package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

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
	if _, err := f.proxy.parseProxy(); err != nil {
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
		core: f.planNode(siteName, principal.RoleCore, 0), gateway: f.planNode(siteName, principal.RoleGateway, 1), store: f.planNode(siteName, principal.RoleStore, 2),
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
	if err := errors.Join(f.prepareDisks("--metadata-disk", f.metadataDisks), f.prepareDisks("--disk", f.disks)); err != nil {
		return nil, err
	}
	if capacity, err := disk.GetCapacity(f.disks); err == nil && uint64(f.pledge) > capacity {
		environment.PrintMessage("fedstore: warning: --pledge %s exceeds the %s of the disks; add a store, or lower it with 'fedstore site set'", &f.pledge, humanize.IBytes(capacity))
	}
	return plan, nil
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
		existing, err := identity.LoadCredentials(statedir.New(directory))
		if errors.Is(err, statedir.ErrSealed) {
			if existing, err = identity.LoadCredentials(node.OpenState()); err != nil {
				return errcode.New(errcode.Conflict, "%q belongs to another node; choose another directory", directory)
			}
		}
		if err == nil && !existing.GetPrincipal().HasSameName(node.GetPrincipal()) {
			return errcode.New(errcode.Conflict, "%q belongs to %s; choose another directory", directory, existing.GetPrincipal())
		}
	}
	return requireNewConfig(configPath, node)
}

// isInstalled reports whether this machine has the configuration or the credentials of node, for which
// requireUnclaimedFiles has succeeded.
func isInstalled(configPath string, node *config.Node) bool {
	_, configError := os.Stat(configPath)
	_, credentialsError := identity.LoadCredentials(statedir.New(node.StateDirectories...))
	return configError == nil || credentialsError == nil
}

func (i *installation) listStateDirectories() (directories []string) {
	for _, node := range i.getNodes() {
		directories = slices.Concat(directories, node.StateDirectories, node.SpareDirectories)
	}
	return directories
}

// requireEmptyState refuses disks that hold the state of any site.
func (i *installation) requireEmptyState() error {
	for _, directory := range i.listStateDirectories() {
		if holdsState(directory) {
			return errcode.New(errcode.Conflict, "%q holds the keys or metadata of a site; use other disks, or erase them if that site is no longer needed", directory)
		}
	}
	return nil
}

// holdsState ignores what an interrupted first write leaves: directories, and the temporary files of statedir.
func holdsState(directory string) bool {
	return fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if path == "." || err == nil && (entry.IsDir() || strings.HasPrefix(entry.Name(), ".partial-")) {
			return nil
		}
		return fs.ErrExist
	}) != nil
}

// eraseState undoes a failed installation whose state directories were empty.
func (i *installation) eraseState() (err error) {
	for _, directory := range i.listStateDirectories() {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	return err
}

// labelDisks assigns its disks to a store. Those among siteDisks may come from another store, with their fragments.
func labelDisks(registry *pb.SiteRegistry, node *config.Node, siteDisks map[uint64]bool) error {
	var group errgroup.Group
	for _, path := range node.Disks {
		group.Go(func() error {
			_, err := disk.AssignDisk(path, disk.GetDiskOwner(registry, node), siteDisks)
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
func (i *installation) writeFiles(authority *identity.Authority, registry *pb.SiteRegistry) error {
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
			return installNode(i.getConfigPath(node), node, credentials, registry)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return createAdminProfile(i.profileDirectory, i.flags.proxy.getSettings(), i.site.Name, authority, registry)
}

// installNode writes a node's state and configuration. Every state directory must work.
func installNode(configPath string, node *config.Node, credentials *identity.Credentials, registry *pb.SiteRegistry) error {
	if err := os.MkdirAll(filepath.Dir(configPath), 0o755); err != nil {
		return err
	}
	state := node.OpenState()
	if err := errors.Join(credentials.Save(state), identity.SaveRegistry(state, registry), node.Save(configPath)); err != nil {
		return fmt.Errorf("install the %s: %w", node.Role, err)
	}
	_, err := state.Repair()
	return err
}

// getConfigPaths returns the configuration file of each role.
func (i *installation) getConfigPaths() map[principal.Role]string {
	paths := make(map[principal.Role]string)
	for _, node := range i.getNodes() {
		paths[node.Role] = i.getConfigPath(node)
	}
	return paths
}

func (i *installation) formatNextSteps() string {
	text := "Start the site's nodes:"
	for _, node := range i.getNodes() {
		text += fmt.Sprintf("\n  fedstore serve %s --config %s", node.Role, names.EscapeText(i.getConfigPath(node)))
	}
	return text
}
