package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/server/agent"
	"github.com/fedstore/fedstore/internal/server/core"
	"github.com/fedstore/fedstore/internal/server/gateway"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/server/store"
)

var constructors = map[principal.Role]node.Constructor{
	principal.RoleCore:    core.New,
	principal.RoleGateway: gateway.New,
	principal.RoleStore:   store.New,
	principal.RoleAgent:   agent.New,
}

func newServeCommand(environment *command.Environment) *cobra.Command {
	var configPath string
	subcommand := &cobra.Command{
		Use:       "serve core|gateway|store|agent",
		Short:     "Run one node until it is interrupted",
		Long:      "Run one node until it is interrupted. It logs to standard error, as JSON with --json.",
		Args:      cobra.ExactArgs(1),
		ValidArgs: []string{"core", "gateway", "store", "agent"},
		RunE: func(subcommand *cobra.Command, arguments []string) error {
			role := principal.Role(arguments[0])
			if constructors[role] == nil {
				return errcode.New(errcode.Invalid, "role %q is not one of %q", role, config.NodeRoles)
			}
			configuration, err := environment.LoadNode(configPath)
			if errors.As(err, new(*fs.PathError)) {
				// Its file system may be mounted later, and a service manager does not restart after errcode.Invalid.
				return errcode.New(errcode.Other, "%w", err)
			} else if err != nil {
				return err
			}
			if configuration.Role != role {
				return config.NewKeyError(configPath, "role", configuration.Role, fmt.Errorf("expected %q, as on the command line", role))
			}
			logger, err := newLogger(environment, configuration)
			if err != nil {
				return err
			}
			for isDiskTrusted := false; ; {
				runtime, err := node.Open(configuration, logger)
				if err != nil {
					return fmt.Errorf("%s: %w", configPath, err)
				}
				runtime.IsDiskTrusted.Store(isDiskTrusted)
				err = runtime.Serve(subcommand.Context(), constructors[role])
				isDiskTrusted = runtime.IsDiskTrusted.Load() && errors.Is(err, node.ErrHistoryAbandoned)
				_ = runtime.Close() // It cannot fail.
				if !errors.Is(err, node.ErrFenced) && !errors.Is(err, node.ErrHistoryAbandoned) {
					return err
				}
				// The pause bounds the restarts of a node that cannot record that it is fenced.
				if timing.Sleep(subcommand.Context(), time.Second) != nil {
					return nil //nolint:nilerr // The node was interrupted.
				}
			}
		},
	}
	subcommand.Flags().StringVar(&configPath, "config", "", "the node's configuration file")
	markRequired(subcommand, "config")
	return subcommand
}

func newLogger(environment *command.Environment, configuration *config.Node) (*slog.Logger, error) {
	level, err := configuration.GetLogLevel()
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(environment.Stderr, options)
	if environment.JSON {
		handler = slog.NewJSONHandler(environment.Stderr, options)
	}
	return slog.New(handler).With("node", configuration.GetPrincipal().GetAddress()), err
}
