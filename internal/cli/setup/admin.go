package setup

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func newCreateAdminCommand(environment *command.Environment) *cobra.Command {
	var configPath string
	var revokesOthers bool
	subcommand := &cobra.Command{
		Use:   "create-admin",
		Short: "Create another administrator's profile from the site's certificate authority",
		Long:  "Create another administrator's profile in --profile, for example because the first was lost. Run it on the\ngateway's machine, as a user who can read the gateway's state directories.",
		Args:  cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			if err := requireNewOrReplaceable(environment, revokesOthers, principal.RoleAdmin); err != nil {
				return err
			}
			gateway, err := loadGatewayConfig(environment, configPath)
			if err != nil {
				return err
			}
			state := gateway.OpenState()
			authority, err := identity.LoadAuthority(state, gateway.Site)
			if err != nil {
				return err
			}
			trust, err := identity.LoadTrust(state)
			if err != nil {
				return err
			}
			federation := trust.GetRegistry()
			if revokesOthers {
				ctx, cancel := environment.WithTimeout(subcommand.Context())
				defer cancel()
				if federation, err = revokeAdmins(ctx, gateway, authority, federation); err != nil {
					return err
				}
			}
			directory := profile.ResolveDirectory(environment.ProfileDirectory)
			if err := createAdminProfile(directory, profile.Settings{Proxy: gateway.Proxy, NoProxy: gateway.NoProxy}, gateway.Site, authority, federation); err != nil {
				return err
			}
			return environment.PrintResult(map[string]string{"site": gateway.Site, "profile": directory},
				fmt.Sprintf("Created an administrator's profile for site %s in %s.", gateway.Site, names.EscapeText(directory)))
		},
	}
	subcommand.Flags().StringVar(&configPath, "config", "", "the gateway's configuration file")
	subcommand.Flags().BoolVar(&revokesOthers, "revoke-others", false, "revoke every earlier administrator's profile of the site and all unused user tokens; may replace the one in --profile")
	markRequired(subcommand, "config")
	return subcommand
}

func loadGatewayConfig(environment *command.Environment, path string) (*config.Node, error) {
	node, err := environment.LoadNode(path)
	if err == nil && node.Role != principal.RoleGateway {
		return nil, config.NewKeyError(path, "role", node.Role, fmt.Errorf("expected %q", principal.RoleGateway))
	}
	return node, err
}

func issueAdminCredentials(
	site string, authority *identity.Authority, generation uint64, history *pb.History,
) (*identity.Credentials, error) {
	admin := principal.Principal{
		Site: site, Role: principal.RoleAdmin, Name: membership.AdminName,
		Generation: generation, History: principal.DecodeHistoryID(history.GetId()),
	}
	return authority.IssueCredentials(admin, identity.CertificateLifetime)
}

// createAdminProfile issues credentials that no revocation in registry covers.
func createAdminProfile(profileDirectory string, settings profile.Settings, site string, authority *identity.Authority, registry *pb.SiteRegistry) error {
	credentials, err := issueAdminCredentials(site, authority, registry.GetVersion(), registry.GetHistory())
	if err != nil {
		return err
	}
	return profile.Create(profileDirectory, settings, credentials, registry)
}

// openTemporaryAdmin returns a profile of the highest generation, which stays in memory.
func openTemporaryAdmin(
	gateway *config.Node, authority *identity.Authority, registry *pb.SiteRegistry,
) (*profile.Profile, error) {
	proxy, err := transport.ParseProxy(gateway.Proxy, gateway.NoProxy)
	if err != nil {
		return nil, err
	}
	proxy.Host = gateway.Host
	credentials, err := issueAdminCredentials(gateway.Site, authority, principal.AuthorityGeneration, nil)
	if err != nil {
		return nil, err
	}
	return profile.New(credentials, identity.NewTrust(registry), proxy), nil
}

// revokeAdmins returns the registry that holds the revocation. Its own credentials outlive that, so a
// retry is not refused by the first attempt.
func revokeAdmins(ctx context.Context, gateway *config.Node, authority *identity.Authority, registry *pb.SiteRegistry) (*pb.SiteRegistry, error) {
	admin, err := openTemporaryAdmin(gateway, authority, registry)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	return pb.NewMembershipClient(admin.Core).RevokeCredentials(ctx, &pb.RevokeCredentialsRequest{Name: membership.AdminName})
}
