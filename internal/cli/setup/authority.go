package setup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/server/gateway"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func newReplaceAuthorityCommand(environment *command.Environment) *cobra.Command {
	var configPath string
	var installs bool
	subcommand := &cobra.Command{
		Use:   "replace-authority",
		Short: "Ask to replace your site's certificate authority; --install completes that after the approvals",
		Long: "Ask to replace your site's certificate authority, which revokes all its certificates. Run it on the\n" +
			"gateway's machine. It prints a request for 'fedstore site approve'. After the last approval, stop the\n" +
			"nodes and run it with --install: that certifies the nodes whose configuration is beside --config, and\n" +
			"writes an administrator's profile to --profile.",
		Args: cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			node, err := loadGatewayConfig(environment, configPath)
			if err != nil {
				return err
			}
			if !installs {
				return requestAuthority(environment, node)
			}
			ctx, cancel := environment.WithTimeout(subcommand.Context())
			defer cancel()
			return installAuthority(ctx, environment, node)
		},
	}
	subcommand.Flags().StringVar(&configPath, "config", "", "the gateway's configuration file")
	subcommand.Flags().BoolVar(&installs, "install", false, "put the approved authority into use")
	markRequired(subcommand, "config")
	return subcommand
}

// requestAuthority generates an authority and prints its request. An earlier candidate may be on stolen disks.
func requestAuthority(environment *command.Environment, node *config.Node) error {
	state := node.OpenState()
	if _, err := identity.LoadCredentials(state); err != nil { // This also makes state seal what it writes.
		return err
	}
	authority, err := identity.NewAuthority(node.Site)
	if err == nil {
		err = authority.SaveAsNext(state)
	}
	if err != nil {
		return err
	}
	change := membership.Change{
		Site: node.Site, Kind: membership.ChangeAuthority, Certificate: authority.GetCertificate().Raw,
	}
	return environment.PrintResult(map[string]string{"site": node.Site, "request_id": change.FormatRequestID()},
		"The administrators of a key threshold of sites approve the new authority with:\n  fedstore site approve "+
			change.FormatRequestID()+"\nThen stop the site's nodes, and run this command with --install.")
}

// installAuthority removes the next authority last, so that an interrupted run can be repeated.
func installAuthority(ctx context.Context, environment *command.Environment, node *config.Node) error {
	if err := requireNewOrReplaceable(environment, true, principal.RoleAdmin); err != nil {
		return err
	}
	state := node.OpenState()
	candidates, err := identity.ListNextAuthorities(state, node.Site)
	if err != nil {
		return err
	}
	if len(candidates) == 0 {
		return errcode.New(errcode.Invalid, "site %s has no new authority: if an earlier --install has ended, start the nodes; "+
			"otherwise run this without --install first", node.Site)
	}
	authority, registry, err := findApprovedAuthority(ctx, node, state, candidates)
	if err != nil {
		return err
	}
	nodes, err := listStoppedNodes(node)
	if err != nil {
		return err
	}
	if err := replaceGatewaySecrets(state, authority); err != nil {
		return err
	}
	var certified []string
	for _, local := range nodes {
		credentials, err := authority.IssueCredentials(local.GetPrincipal(), identity.CertificateLifetime)
		if err != nil {
			return err
		}
		localState := local.OpenState()
		// The thief of a disk may know the sealing key. A node without state has none.
		if local != node && local.CanSealState(registry) {
			if _, err := localState.Seal(true); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("replace the sealing key of the %s: %w", local.GetPrincipal(), err)
			}
		}
		if err := errors.Join(credentials.Save(localState), identity.SaveRegistry(localState, registry)); err != nil {
			return err
		}
		certified = append(certified, local.GetPrincipal().String())
	}
	profileDirectory := profile.ResolveDirectory(environment.ProfileDirectory)
	settings := profile.Settings{Proxy: node.Proxy, NoProxy: node.NoProxy}
	if err := createAdminProfile(profileDirectory, settings, node.Site, authority, registry); err != nil {
		return err
	}
	if err := identity.RemoveNextAuthorities(state, len(candidates)); err != nil {
		return err
	}
	return environment.PrintResult(map[string]any{"site": node.Site, "profile": profileDirectory, "nodes": certified},
		fmt.Sprintf("Installed the new authority for the %s, and wrote an administrator's profile to %s.\n"+
			"Start those nodes. The site's other nodes, users and agents must enrol again.",
			strings.Join(certified, ", "), names.EscapeText(profileDirectory)))
}

// replaceGatewaySecrets replaces the authority in a stopped gateway's state, and before it the sealing key and the
// web secrets, which the thief of the old authority may know too.
func replaceGatewaySecrets(state *statedir.Store, authority *identity.Authority) error {
	if _, err := state.Seal(true); err != nil {
		return err
	}
	if err := gateway.RemoveWebSecrets(state); err != nil {
		return err
	}
	return authority.Save(state)
}

// newerCandidateTimeout bounds the question whether a candidate has replaced the one in the cached registry.
const newerCandidateTimeout = 5 * time.Second

func isAuthorityListed(registry *pb.SiteRegistry, site string, authority *identity.Authority) bool {
	return bytes.Equal(membership.FindSite(registry, site).GetCaCertificate(), authority.GetCertificate().Raw)
}

// findApprovedAuthority returns the newest of candidates that a registry lists, and that registry.
func findApprovedAuthority(
	ctx context.Context, node *config.Node, state *statedir.Store, candidates []*identity.Authority,
) (_ *identity.Authority, registry *pb.SiteRegistry, _ error) {
	trust, err := identity.LoadTrust(state)
	if err != nil {
		return nil, nil, err
	}
	cachedIndex := slices.IndexFunc(candidates, func(candidate *identity.Authority) bool {
		return isAuthorityListed(trust.GetRegistry(), node.Site, candidate)
	})
	if cachedIndex >= 0 { // No core answers if the site is the only one.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, newerCandidateTimeout)
		defer cancel()
	}
	for _, candidate := range slices.Backward(candidates[cachedIndex+1:]) {
		registry, err = fetchApprovedRegistry(ctx, node, trust, candidate)
		if err == nil {
			return candidate, registry, nil
		}
	}
	if cachedIndex >= 0 {
		return candidates[cachedIndex], trust.GetRegistry(), nil
	}
	return nil, nil, err
}

// fetchApprovedRegistry asks a core for a registry that lists authority.
func fetchApprovedRegistry(
	ctx context.Context, node *config.Node, trust *identity.Trust, authority *identity.Authority,
) (*pb.SiteRegistry, error) {
	// The site's own core may have been cut off before it learned of the replacement.
	routes := proto.CloneOf(trust.GetRegistry())
	if own := membership.FindSite(routes, node.Site); own != nil && len(routes.Sites) > 1 {
		own.CoreAddress = ""
	}
	admin, err := openTemporaryAdmin(node, authority, routes)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	registry, err := pb.NewMembershipClient(admin.Core).GetDirectory(ctx, &pb.GetDirectoryRequest{})
	if errcode.Get(err) == errcode.Denied || err == nil && !isAuthorityListed(registry, node.Site, authority) {
		return nil, errcode.New(errcode.Denied,
			"the new authority of site %s is not approved yet; see 'fedstore site requests'", node.Site)
	}
	return registry, err
}

// listStoppedNodes returns the site's nodes whose configuration is beside that of gatewayNode. It fails
// if one runs, since that could write its old credentials again.
func listStoppedNodes(gatewayNode *config.Node) ([]*config.Node, error) {
	siteNodes, err := gatewayNode.ListSiteNodes()
	if err != nil {
		return nil, err
	}
	nodes := []*config.Node{gatewayNode}
	for _, node := range siteNodes {
		// A further gateway needs the authority too, which 'site add-node' gives it.
		if node.Role != principal.RoleGateway {
			nodes = append(nodes, node)
		}
	}
	for _, node := range nodes {
		listener, err := gatewayNode.Host.Listen(node.ListenAddress)
		if err != nil {
			return nil, errcode.New(errcode.Conflict, "stop the %s first: %w", node.GetPrincipal(), err)
		}
		_ = listener.Close()
	}
	return nodes, nil
}
