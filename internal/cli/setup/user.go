package setup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/enrollment"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// parseUserName accepts NAME, or NAME@SITE for the administrator's own site.
func parseUserName(admin *profile.Profile, text string) (string, error) {
	name, site, hasSite := strings.Cut(text, "@")
	if hasSite && site != admin.Principal.Site {
		return "", errcode.New(errcode.Denied, "%s cannot manage user %.160q of another site", admin.Principal, text)
	}
	return name, principal.ValidateName("user", name)
}

func printUser(environment *command.Environment, user *pb.User) error {
	text := user.Address
	if user.Disabled {
		text += " (disabled)"
	}
	return environment.PrintResult(map[string]any{"user": user.Address, "disabled": user.Disabled}, text)
}

func newUserAddCommand(environment *command.Environment) *cobra.Command {
	var lifetime time.Duration
	var allowsSignIn, isExisting bool
	subcommand := &cobra.Command{
		Use:   "add NAME",
		Short: "Create a user and print a single-use token for 'fedstore login'",
		Long: "Create a user and print a single-use token for 'fedstore login'. With --existing, it\n" +
			"prints a token for another machine of an existing user, which replaces any unused one.",
		Args: cobra.ExactArgs(1),
		RunE: runWithProfile(environment, func(ctx context.Context, admin *profile.Profile, arguments []string) error {
			name, err := parseUserName(admin, arguments[0])
			if err != nil {
				return err
			}
			token, err := newToken(ctx, admin, enrollment.UserToken, name)
			if err != nil {
				return err
			}
			request := &pb.AddUserRequest{Name: name, TokenPublicKey: token.GetPublicKey(), LifetimeNs: int64(lifetime), AllowsSignIn: allowsSignIn}
			core := pb.NewMembershipClient(admin.Core)
			user, err := core.GetUser(ctx, &pb.GetUserRequest{Name: name})
			switch {
			case err == nil && !isExisting && !allowsSignIn:
				return cmp.Or(membership.VerifyEnabled(user), membership.NewUserExistsError(user))
			case errcode.Get(err) == errcode.NotFound && !isExisting:
				request.RequiresNewUser = true
			case err != nil:
				return err
			}
			if _, err := core.AddUser(ctx, request); err != nil {
				return err
			}
			return printToken(environment, token, lifetime, "fedstore login --token-file FILE")
		}),
	}
	registerLifetimeFlag(subcommand, &lifetime)
	subcommand.Flags().BoolVar(&isExisting, "existing", false, "print a token for a user who exists")
	subcommand.Flags().BoolVar(&allowsSignIn, "allow-sign-in", false,
		"give an existing user to the next account of the identity provider that signs in under the name")
	return subcommand
}

func newUserListCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the users of your site",
		Args:  cobra.NoArgs,
		RunE: runWithProfile(environment, func(ctx context.Context, admin *profile.Profile, _ []string) error {
			users, err := pb.NewMembershipClient(admin.Core).ListUsers(ctx, &pb.Empty{})
			for err == nil {
				var user *pb.User
				if user, err = users.Recv(); err == nil {
					err = printUser(environment, user)
				}
			}
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		}),
	}
}

func newUserDisableCommand(environment *command.Environment) *cobra.Command {
	return newUserStateCommand(environment, "disable NAME", "Revoke all access of a user and the user's agents",
		&userStateChange{isDisabled: true})
}

func newUserEnableCommand(environment *command.Environment) *cobra.Command {
	change := &userStateChange{}
	subcommand := newUserStateCommand(environment, "enable NAME", "Let a disabled user log in again", change)
	subcommand.Flags().BoolVar(&change.keepsCredentials, "keep-credentials", false,
		"make the user's earlier profiles, agents and S3 keys work again")
	return subcommand
}

type userStateChange struct{ isDisabled, keepsCredentials bool }

func newUserStateCommand(environment *command.Environment, usage, summary string, change *userStateChange) *cobra.Command {
	return &cobra.Command{
		Use:   usage,
		Short: summary,
		Args:  cobra.ExactArgs(1),
		RunE: runWithProfile(environment, func(ctx context.Context, admin *profile.Profile, arguments []string) (err error) {
			request := &pb.SetUserDisabledRequest{Disabled: change.isDisabled}
			if request.Name, err = parseUserName(admin, arguments[0]); err != nil {
				return err
			}
			core := pb.NewMembershipClient(admin.Core)
			user, err := core.GetUser(ctx, &pb.GetUserRequest{Name: request.Name})
			if err != nil {
				return err
			}
			request.ExpectedVersion = user.Version
			// The name may now be another person's.
			if user.Disabled && !change.isDisabled && !change.keepsCredentials {
				if _, err := core.RevokeCredentials(ctx, &pb.RevokeCredentialsRequest{Name: request.Name}); err != nil {
					return err
				}
				if user, err = core.GetUser(ctx, &pb.GetUserRequest{Name: request.Name}); err != nil {
					return err
				}
				request.ExpectedVersion = user.Version
				environment.PrintMessage("Earlier credentials stay revoked. For a new token, run: fedstore user add %s --existing", request.Name)
			}
			if user, err = core.SetUserDisabled(ctx, request); err != nil {
				return err
			}
			return printUser(environment, user)
		}),
	}
}

func newRevokeCredentialsCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke-credentials NAME",
		Short: "Revoke a user's profiles, agents, S3 keys and console sessions; data and grants stay",
		Args:  cobra.ExactArgs(1),
		RunE: runWithProfile(environment, func(ctx context.Context, admin *profile.Profile, arguments []string) error {
			name, err := parseUserName(admin, arguments[0])
			if err != nil {
				return err
			}
			if name == membership.AdminName {
				return errcode.New(errcode.Invalid, "%q is not a user; 'fedstore site create-admin --revoke-others' revokes administrators' profiles", name)
			}
			if _, err := pb.NewMembershipClient(admin.Core).RevokeCredentials(ctx, &pb.RevokeCredentialsRequest{Name: name}); err != nil {
				return err
			}
			address := name + "@" + admin.Principal.Site
			return environment.PrintResult(map[string]string{"user": address},
				fmt.Sprintf("Revoked all credentials of %s. For a new token, run: fedstore user add %s --existing",
					address, name))
		}),
	}
}
