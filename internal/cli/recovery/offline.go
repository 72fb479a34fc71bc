package recovery

import (
	"context"
	"log/slog"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/server/core"
	"github.com/fedstore/fedstore/internal/server/node"
)

// stoppedCore is the configuration and identity of a core on this machine that is not running.
type stoppedCore struct {
	*node.Runtime
	replica consensus.Config
}

// newOfflineCommand returns a command with a --config flag that runs body on that core.
func newOfflineCommand(environment *command.Environment, subcommand *cobra.Command, body func(context.Context, stoppedCore, []string) error) *cobra.Command {
	path := subcommand.Flags().String("config", "", "configuration file of the site's core, which must be stopped")
	subcommand.RunE = func(subcommand *cobra.Command, arguments []string) error {
		configuration, err := loadCoreConfiguration(*path)
		if err != nil {
			return err
		}
		configuration.Host = environment.Host
		logger := slog.New(slog.DiscardHandler)
		runtime, err := node.Open(configuration, logger)
		if err != nil {
			return err
		}
		defer runtime.Close()
		replica := core.NewReplicaConfig(runtime.Trust.GetSite(configuration.Site), runtime.Trust.GetRegistry().GetIndexShardCount(), configuration.StateDirectories, logger)
		replica.SpareDirectories = configuration.ListOwnSpares(runtime.Trust.GetRegistry().GetFederationId())
		if err := requireResponsiveDisks(slices.Concat(configuration.StateDirectories, replica.SpareDirectories)); err != nil {
			return err
		}
		return body(subcommand.Context(), stoppedCore{runtime, replica}, arguments)
	}
	return subcommand
}

// requireResponsiveDisks fails if one of directories is hung, because its replica would return with the disk.
func requireResponsiveDisks(directories []string) error {
	for _, directory := range directories {
		if err := (diskguard.Directory{Path: directory, Alternatives: directories}).CheckResponse(); err != nil {
			return errcode.New(errcode.Unavailable, "%w; unmount or replace it, and repeat the command", err)
		}
	}
	return nil
}

func loadCoreConfiguration(path string) (*config.Node, error) {
	if path == "" {
		return nil, errcode.New(errcode.Invalid, "--config is required: the configuration file of this site's core")
	}
	configuration, err := config.LoadNode(path)
	if err == nil && configuration.Role != principal.RoleCore {
		err = errcode.New(errcode.Invalid, "--config %q configures a %s, expected a core", path, configuration.Role)
	}
	return configuration, err
}
