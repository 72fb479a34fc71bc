package setup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func newAddNodeCommand(environment *command.Environment) *cobra.Command {
	var flags siteFlags
	var name, configPath string
	var replace bool
	subcommand := &cobra.Command{
		Use:       "add-node store|gateway",
		Short:     "Set up a further store or gateway of your site on this machine",
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{"store", "gateway"},
		RunE: runWithProfile(environment, func(ctx context.Context, admin *profile.Profile, arguments []string) error {
			flags.proxy = proxyFlags{url: admin.Proxy, noProxy: admin.NoProxy}
			node, err := flags.planFurtherNode(configPath, principal.Principal{Site: admin.Principal.Site, Role: principal.Role(arguments[0]), Name: name})
			if err != nil {
				return err
			}
			if err := addNode(ctx, admin, configPath, node, replace || isInstalled(configPath, node)); err != nil {
				return err
			}
			return environment.PrintResult(map[string]string{"name": name, "address": node.AdvertiseAddress, "config_file": configPath},
				fmt.Sprintf("Added %s. Start it:\n  fedstore serve %s --config %s", node.GetPrincipal(), node.Role, names.EscapeText(configPath)))
		}),
	}
	flags.registerMachineFlags(subcommand)
	subcommand.Flags().StringVar(&name, "name", "", "name of the node, unique at your site")
	subcommand.Flags().StringVar(&configPath, "config", "", "configuration file to write")
	subcommand.Flags().Uint16Var(&flags.basePort, "port", 0, "port of the node")
	subcommand.Flags().StringVar(&flags.metricsAddress, "metrics-address", "", "HOST:PORT of the node's unauthenticated metrics server")
	subcommand.Flags().BoolVar(&replace, "replace", false, "take the place of the node of that name on another machine")
	markRequired(subcommand, "name", "config", "port")
	return subcommand
}

func (f *siteFlags) planFurtherNode(configPath string, subject principal.Principal) (*config.Node, error) {
	if err := errors.Join(principal.ValidateName(string(subject.Role), subject.Name), f.validateMachine()); err != nil {
		return nil, err
	}
	if subject.Name == string(subject.Role) {
		return nil, errcode.New(errcode.Invalid, "--name %q is that of the site's first %s", subject.Name, subject.Role)
	}
	node := f.planNode(subject.Site, subject.Role, 0)
	node.Name, node.Disks = subject.Name, f.disks
	// The disks may also hold the state of the site's first node of this role.
	for _, directories := range [][]string{node.StateDirectories, node.SpareDirectories} {
		for i := range directories {
			directories[i] += "-" + node.Name
		}
	}
	if err := node.Validate(configPath); err != nil {
		return nil, err
	}
	if err := requireUnclaimedFiles(configPath, node); err != nil {
		return nil, err
	}
	return node, errors.Join(f.prepareDisks("--metadata-disk", f.metadataDisks), f.prepareDisks("--disk", f.disks))
}

// addNode installs node. A store registers itself when it starts; a gateway is added to the registry.
func addNode(ctx context.Context, admin *profile.Profile, configPath string, node *config.Node, replace bool) error {
	credentials, response, err := enrollNode(ctx, admin, node, replace)
	if err != nil {
		return err
	}
	if node.Role == principal.RoleStore {
		table, err := pb.NewStorageMaintenanceClient(admin.Core).GetStorageSites(ctx, &pb.Empty{})
		if err != nil {
			return err
		}
		siteDisks := placement.ListDiskIDs(placement.NewTable(table.Sites).GetSite(node.Site))
		if err := labelDisks(response.Registry, node, siteDisks); err != nil {
			return err
		}
		return completeEnrollment(configPath, node, credentials, response.Registry)
	}
	site := membership.FindSite(response.Registry, node.Site)
	authority, err := identity.ParseAuthority(node.Site, response.AuthoritySeed, site.GetCaCertificate())
	if err == nil {
		err = saveFurtherAuthority(node, authority)
	}
	if err != nil {
		return err
	}
	registry := response.Registry
	if !slices.Contains(site.GatewayAddresses, node.AdvertiseAddress) {
		request := &pb.UpdateSiteRequest{Site: node.Site, GatewayAddresses: append(slices.Clone(site.GatewayAddresses), node.AdvertiseAddress)}
		request.IsAddingGateway = true
		if registry, err = pb.NewMembershipClient(admin.Core).UpdateSite(ctx, request); err != nil {
			return err
		}
	}
	return completeEnrollment(configPath, node, credentials, registry)
}

// saveFurtherAuthority gives authority to a further gateway, which may have served under an earlier one.
func saveFurtherAuthority(node *config.Node, authority *identity.Authority) error {
	state := node.OpenState()
	previous, err := identity.LoadAuthority(state, node.Site)
	if errors.Is(err, fs.ErrNotExist) || err == nil && previous.GetCertificate().Equal(authority.GetCertificate()) {
		return authority.Save(state)
	}
	return replaceGatewaySecrets(state, authority)
}
