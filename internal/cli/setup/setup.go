// Package setup holds the commands that create a federation, admit and change sites, enrol users and agents,
// and run nodes. They check their input before they write, and never overwrite keys.
package setup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/enrollment"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// maxTokenFileSize bounds what is read from a token file, in bytes. A token has about 600.
const maxTokenFileSize = 64 << 10

// AddCommands adds init, site, user, login, whoami, agent, serve and version to root.
func AddCommands(root *cobra.Command, environment *command.Environment) {
	root.AddCommand(newInitCommand(environment), newLoginCommand(environment), newWhoamiCommand(environment), newServeCommand(environment), newVersionCommand(environment))
	command.GetGroup(root, "site", "Admit and manage sites").AddCommand(
		newInviteCommand(environment), newJoinCommand(environment), newRequestsCommand(environment), newApproveCommand(environment),
		newExpelCommand(environment), newRevokeNodeCommand(environment), newReplaceAuthorityCommand(environment),
		newSiteSetCommand(environment), newAwayCommand(environment), newResumeCommand(environment), newDeclareLostCommand(environment), newCreateAdminCommand(environment), newExportCommand(environment), newAddNodeCommand(environment))
	command.GetGroup(root, "user", "Manage the users of your site").AddCommand(
		newUserAddCommand(environment), newUserListCommand(environment), newUserDisableCommand(environment), newUserEnableCommand(environment), newRevokeCredentialsCommand(environment))
	command.GetGroup(root, "agent", "Set up the agents that publish your files").AddCommand(
		newAgentEnrollCommand(environment), newAgentUseCommand(environment), newAgentListCommand(environment))
}

// runWithProfile adapts run to cobra. It opens the profile and applies --timeout.
func runWithProfile(environment *command.Environment, run func(ctx context.Context, client *profile.Profile, arguments []string) error) func(*cobra.Command, []string) error {
	return func(subcommand *cobra.Command, arguments []string) error {
		client, err := environment.OpenProfile()
		if err != nil {
			return err
		}
		defer client.Close()
		ctx, cancel := environment.WithTimeout(subcommand.Context())
		defer cancel()
		return run(ctx, client, arguments)
	}
}

func requireNewProfile(environment *command.Environment) error {
	if profile.Exists(environment.ProfileDirectory) {
		return errcode.New(errcode.Conflict, "%q already holds a profile; select another directory with --profile", profile.ResolveDirectory(environment.ProfileDirectory))
	}
	return nil
}

// requireNewOrReplaceable accepts an existing profile of role if mayReplace is set.
func requireNewOrReplaceable(environment *command.Environment, mayReplace bool, role principal.Role) error {
	existing, err := identity.LoadCredentials(statedir.New(profile.ResolveDirectory(environment.ProfileDirectory)))
	if mayReplace && err == nil && existing.GetPrincipal().Role == role {
		return nil
	}
	return requireNewProfile(environment)
}

func markRequired(subcommand *cobra.Command, flagNames ...string) {
	for _, name := range flagNames {
		if err := subcommand.MarkFlagRequired(name); err != nil {
			panic(err) // The flag is not defined.
		}
	}
}

// proxyFlags are --proxy and --no-proxy.
type proxyFlags struct {
	url     string
	noProxy []string
}

func (f *proxyFlags) registerFlags(subcommand *cobra.Command) {
	subcommand.Flags().StringVar(&f.url, "proxy", "", "HTTP CONNECT proxy for outbound connections, as http://HOST:PORT")
	subcommand.Flags().StringSliceVar(&f.noProxy, "no-proxy", nil, "host, domain or CIDR prefix to reach without the proxy (repeatable)")
}

func (f *proxyFlags) parseProxy() (transport.Proxy, error) {
	return transport.ParseProxy(f.url, f.noProxy)
}

func (f *proxyFlags) getSettings() profile.Settings {
	return profile.Settings{Proxy: f.url, NoProxy: f.noProxy}
}

// tokenOutput is the JSON form of a new token.
type tokenOutput struct {
	Token   string    `json:"token"`
	Expires time.Time `json:"expires"`
}

func registerLifetimeFlag(subcommand *cobra.Command, lifetime *time.Duration) {
	command.AddDurationFlag(subcommand.Flags(), lifetime, "expires", membership.DefaultTokenLifetime, "how long the token stays valid")
}

// newToken returns a token that the site of client issues to name.
func newToken(ctx context.Context, client *profile.Profile, kind enrollment.TokenKind, name string) (*enrollment.Token, error) {
	// The token carries the site's addresses, which may have changed.
	if err := client.Core.RefreshRegistry(ctx); err != nil {
		return nil, err
	}
	site, err := client.Trust.WaitForSite(ctx, client.Principal.Site)
	if err != nil {
		return nil, err
	}
	return enrollment.NewToken(kind, name, client.Trust.GetRegistry().GetFederationId(), site), nil
}

// printToken writes only the token on standard output, so that it can be redirected to a file.
func printToken(environment *command.Environment, token *enrollment.Token, lifetime time.Duration, usage string) error {
	text, err := token.Encode()
	if err != nil {
		return err
	}
	environment.RestrictOutputFile()
	output := tokenOutput{Token: text, Expires: time.Now().Add(lifetime).UTC().Truncate(time.Second)}
	if !environment.JSON {
		environment.PrintMessage("Send this token to %s privately. It works once, until %s, with: %s", token.Name, output.Expires.Format(time.RFC3339), usage)
	}
	return environment.PrintResult(output, text)
}

// readToken reads a token, or its JSON form, from the file that a flag names, or from standard
// input for "-".
func readToken(subcommand *cobra.Command, flagName string, kind enrollment.TokenKind) (*enrollment.Token, error) {
	path := subcommand.Flag(flagName).Value.String()
	source := subcommand.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, errcode.New(errcode.Invalid, "--%s: %w", flagName, err)
		}
		defer file.Close()
		source = file
	}
	// Redirection in Windows PowerShell writes UTF-16.
	data, err := io.ReadAll(transform.NewReader(io.LimitReader(source, maxTokenFileSize), unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "--%s: %w", flagName, err)
	}
	if bytes.IndexByte(data, 0) >= 0 {
		return nil, errcode.New(errcode.Invalid,
			"--%s %q has NUL bytes, as in UTF-16 without a byte order mark; save it as UTF-8", flagName, path)
	}
	var output struct{ Token string }
	if json.Unmarshal(data, &output) != nil {
		output.Token = string(data)
	}
	token, err := enrollment.ParseToken(kind, output.Token)
	if err != nil {
		return nil, fmt.Errorf("--%s %q: %w", flagName, path, err)
	}
	return token, nil
}
