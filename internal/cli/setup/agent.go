package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/profile"
)

func newAgentEnrollCommand(environment *command.Environment) *cobra.Command {
	agent := &config.Node{Version: config.FormatVersion, Role: principal.RoleAgent}
	var configPath string
	var replace bool
	subcommand := &cobra.Command{
		Use:   "enroll",
		Short: "Create an agent on this machine that publishes your files",
		Long: "Create an agent on this machine that publishes your files, and make the profile use it. A name that is in\n" +
			"use is refused, unless this machine has that agent's configuration or state, or --replace is set. The agent\n" +
			"then keeps its collections, and its earlier credentials are revoked.",
		Args: cobra.NoArgs,
		RunE: runWithProfile(environment, func(ctx context.Context, user *profile.Profile, _ []string) error {
			agent.Site, agent.Proxy, agent.NoProxy = user.Principal.Site, user.Proxy, user.NoProxy
			if agent.Name == "" {
				hostName, _ := os.Hostname() // Without one, the user's name suffices.
				agent.Name = getDefaultAgentName(user.Principal.Name, hostName)
			}
			if err := prepareAgent(configPath, agent); err != nil {
				return err
			}
			replace = replace || isInstalled(configPath, agent)
			credentials, response, err := enrollNode(ctx, user, agent, replace)
			if err != nil {
				return err
			}
			if err := completeEnrollment(configPath, agent, credentials, response.Registry); err != nil {
				return err
			}
			if err := user.SelectAgent(agent.Name, credentials.GetPublicKey()); err != nil {
				return err
			}
			return environment.PrintResult(map[string]string{"agent": agent.Name, "config_file": configPath},
				fmt.Sprintf("Enrolled agent %s. Start it:\n  fedstore serve agent --config %s", agent.Name, names.EscapeText(configPath)))
		}),
	}
	flags := subcommand.Flags()
	flags.StringArrayVar(&agent.PublishRoots, "publish-root", nil, "directory beneath which the agent may publish (repeatable)")
	flags.StringArrayVar(&agent.StateDirectories, "state-dir", nil, "directory for the agent's key and hash cache; a second one mirrors the key")
	flags.StringVar(&configPath, "config", "", "configuration file to write")
	flags.StringVar(&agent.Name, "name", "", "name of the agent, unique at your site (default: USER-HOST)")
	flags.StringVar(&agent.MetricsAddress, "metrics-address", "", "HOST:PORT of the agent's unauthenticated metrics server")
	flags.BoolVar(&replace, "replace", false, "take the place of your agent of that name on another machine")
	markRequired(subcommand, "publish-root", "state-dir", "config")
	return subcommand
}

// getDefaultAgentName returns USER-HOST without the host's domain, reduced to a valid name.
func getDefaultAgentName(userName, hostName string) string {
	hostName, _, _ = strings.Cut(strings.ToLower(hostName), ".")
	name := strings.Map(func(c rune) rune {
		if principal.ValidateName("agent", "a"+string(c)) != nil {
			return '-'
		}
		return c
	}, userName+"-"+hostName)
	return name[:min(len(name), principal.MaxNameSize)]
}

// prepareAgent validates the agent's configuration and creates its state directories.
func prepareAgent(configPath string, agent *config.Node) error {
	// A copy of the key beside the configuration lets the agent start after its state is erased.
	agent.SpareDirectories = []string{strings.TrimSuffix(configPath, ".toml") + ".keys"}
	if err := errors.Join(makeAbsolute(agent.PublishRoots), makeAbsolute(agent.StateDirectories), makeAbsolute(agent.SpareDirectories)); err != nil {
		return err
	}
	if err := principal.ValidateName("agent", agent.Name); err != nil {
		return err
	}
	if err := agent.Validate(configPath); err != nil {
		return err
	}
	for _, root := range agent.PublishRoots {
		if _, err := statDirectory("--publish-root", root); err != nil {
			return err
		}
	}
	if err := requireUnclaimedFiles(configPath, agent); err != nil {
		return err
	}
	for _, directory := range agent.StateDirectories {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return errcode.New(errcode.Invalid, "--state-dir: %w", err)
		}
	}
	return nil
}

func newAgentUseCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use:   "use NAME",
		Short: "Publish through one of your agents that was enrolled with another profile",
		Args:  cobra.ExactArgs(1),
		RunE: runWithProfile(environment, func(_ context.Context, user *profile.Profile, arguments []string) error {
			if err := principal.ValidateName("agent", arguments[0]); err != nil {
				return err
			}
			if err := user.SelectAgent(arguments[0], nil); err != nil {
				return err
			}
			return environment.PrintResult(map[string]string{"agent": arguments[0]}, fmt.Sprintf("This profile now publishes through agent %s.", arguments[0]))
		}),
	}
}
