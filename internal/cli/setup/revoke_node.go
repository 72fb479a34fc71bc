package setup

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/profile"
)

func newRevokeNodeCommand(environment *command.Environment) *cobra.Command {
	var allowsUnknown bool
	revoke := &cobra.Command{
		Use:   "revoke-node gateway|store NAME",
		Short: "Refuse the certificates of a gateway or store of your site for good",
		Long: "Refuse the certificates of a gateway or store of your site for good. NAME is the name in its\n" +
			"configuration; a site's first nodes are named after their roles. A replacement needs another name.",
		Args: cobra.ExactArgs(2),
		RunE: runWithProfile(environment, func(ctx context.Context, admin *profile.Profile, arguments []string) error {
			role, name := principal.Role(arguments[0]), arguments[1]
			node := principal.Principal{Site: admin.Principal.Site, Role: role, Name: name}
			if node.Role != principal.RoleGateway && node.Role != principal.RoleStore {
				return errcode.New(errcode.Invalid, "role %.80q is not gateway or store", node.Role)
			}
			if err := principal.ValidateName(arguments[0], node.Name); err != nil {
				return err
			}
			request := &pb.RevokeCredentialsRequest{NodeRole: arguments[0], Name: node.Name, AllowUnknownNode: allowsUnknown}
			if _, err := pb.NewMembershipClient(admin.Core).RevokeCredentials(ctx, request); err != nil {
				return err
			}
			text := fmt.Sprintf("Revoked the %s.", node)
			if node.Role == principal.RoleGateway {
				text += " It holds the site's certificate authority, so run 'fedstore site replace-authority'."
			}
			return environment.PrintResult(map[string]string{"role": arguments[0], "name": node.Name}, text)
		}),
	}
	revoke.Flags().BoolVar(&allowsUnknown, "allow-unknown", false, "revoke the name even if the site has no record of such a node")
	return revoke
}
