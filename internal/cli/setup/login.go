package setup

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/enrollment"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
)

func newLoginCommand(environment *command.Environment) *cobra.Command {
	var proxy proxyFlags
	var mayReplace bool
	subcommand := &cobra.Command{
		Use:   "login",
		Short: "Create your profile, with a token or through your site's identity provider",
		Args:  cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			if err := requireNewOrReplaceable(environment, mayReplace, principal.RoleUser); err != nil {
				return err
			}
			flagName, kind := "token-file", enrollment.UserToken
			if subcommand.Flags().Changed("site-file") {
				flagName, kind = "site-file", enrollment.SiteFile
			}
			token, err := readToken(subcommand, flagName, kind)
			if err != nil {
				return err
			}
			directory := profile.ResolveDirectory(environment.ProfileDirectory)
			user, err := createUserProfile(subcommand.Context(), environment, directory, token, proxy)
			if err != nil {
				return err
			}
			return environment.PrintResult(map[string]string{"user": user.GetAddress(), "profile": directory},
				fmt.Sprintf("Logged in as %s. The profile is in %s.", user.GetAddress(), names.EscapeText(directory)))
		},
	}
	proxy.registerFlags(subcommand)
	subcommand.Flags().String("token-file", "", "file with the output of 'fedstore user add', or - for standard input")
	subcommand.Flags().String("site-file", "", "file with the output of 'fedstore site export', to sign in with OpenID Connect")
	subcommand.Flags().BoolVar(&mayReplace, "replace", false, "replace a user's profile, for example after its credentials were revoked")
	subcommand.MarkFlagsOneRequired("token-file", "site-file")
	subcommand.MarkFlagsMutuallyExclusive("token-file", "site-file")
	return subcommand
}

// createUserProfile saves the key before it uses the token, so that an interrupted login can be
// repeated with the same token.
func createUserProfile(ctx context.Context, environment *command.Environment, directory string, token *enrollment.Token, flags proxyFlags) (user principal.Principal, _ error) {
	proxy, err := flags.parseProxy()
	if err != nil {
		return user, err
	}
	proxy.Host = environment.Host
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return user, fmt.Errorf("create profile: %w", err)
	}
	state := statedir.New(directory)
	key, err := loadPendingKey(state)
	if err != nil {
		return user, err
	}
	credentials, federation, err := certifyUserKey(ctx, environment, token, key, proxy)
	if err != nil {
		return user, err
	}
	if err := profile.Create(directory, flags.getSettings(), credentials, federation); err != nil {
		return user, err
	}
	return credentials.GetPrincipal(), state.Remove(pendingKeyFile)
}

func certifyUserKey(ctx context.Context, environment *command.Environment, token *enrollment.Token, key ed25519.PrivateKey, proxy transport.Proxy) (*identity.Credentials, *pb.SiteRegistry, error) {
	if token.Kind == enrollment.SiteFile {
		return enrollment.SignIn(ctx, token, key, proxy, environment.Timeout, func(prompt *pb.SignInPrompt) {
			environment.PrintMessage("To sign in, open %s and enter or confirm the code %s", prompt.VerificationUrl, prompt.UserCode)
		})
	}
	ctx, cancel := environment.WithTimeout(ctx)
	defer cancel()
	return enrollment.EnrollUser(ctx, token, key, proxy)
}

func newExportCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use:   "export",
		Short: "Print your site's public file for 'fedstore login --site-file'",
		Long:  "Print your site's public file for 'fedstore login --site-file'. It holds the site's addresses and the certificate\nof its authority, and no secret.",
		Args:  cobra.NoArgs,
		RunE: runWithProfile(environment, func(ctx context.Context, member *profile.Profile, _ []string) error {
			siteFile, err := newToken(ctx, member, enrollment.SiteFile, member.Principal.Site)
			if err != nil {
				return err
			}
			text, err := siteFile.Encode()
			if err != nil {
				return err
			}
			return environment.PrintResult(map[string]string{"token": text}, text)
		}),
	}
}

func newWhoamiCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use:   "whoami",
		Short: "Print the profile's NAME@SITE",
		Args:  cobra.NoArgs,
		RunE: runWithProfile(environment, func(_ context.Context, member *profile.Profile, _ []string) error {
			address := member.Principal.GetAddress()
			return environment.PrintResult(map[string]string{
				"user": address, "role": string(member.Principal.Role), "agent": member.AgentName, "profile": member.Directory,
			}, address)
		}),
	}
}
