package setup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/core"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const defaultRepairGracePeriod = 24 * time.Hour

func newInitCommand(environment *command.Environment) *cobra.Command {
	var flags siteFlags
	var siteName string
	var gracePeriod, retentionPeriod time.Duration
	var shardCount uint32
	subcommand := &cobra.Command{
		Use:   "init",
		Short: "Create a federation with this site as its first member",
		Long:  "Create a federation with this site as its first member. It labels the disks, writes the configuration of the\nsite's core, gateway and store, and creates the administrator's profile in --profile.",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			plan, err := flags.planInstallation(environment, siteName)
			if err == nil {
				err = plan.requireEmptyState()
			}
			if err != nil {
				return err
			}
			founding := &pb.Directory{
				FederationId: strings.ToLower(rand.Text()), Sites: []*pb.Site{plan.site}, IndexShardCount: shardCount,
				RepairGracePeriodNs: int64(gracePeriod), RetentionPeriodNs: int64(retentionPeriod),
			}
			if err := createFederation(plan, founding); err != nil {
				return errors.Join(err, plan.eraseState(), eraseLabels(plan.store, founding.FederationId))
			}
			return environment.PrintResult(map[string]any{"federation_id": founding.FederationId, "site": siteName, "config_files": plan.getConfigPaths()},
				fmt.Sprintf("Created a federation with site %s. %s", siteName, plan.formatNextSteps()))
		},
	}
	flags.registerFlags(subcommand)
	subcommand.Flags().StringVar(&siteName, "site", "", "name of this site")
	command.AddDurationFlag(subcommand.Flags(), &gracePeriod, "repair-grace-period", defaultRepairGracePeriod, "how long a site may be unreachable before it is lost and its fragments are rebuilt")
	command.AddDurationFlag(subcommand.Flags(), &retentionPeriod, "retention-period", membership.DefaultRetentionPeriod, "how long a released durable copy stays recoverable")
	subcommand.Flags().Uint32Var(&shardCount, "index-shards", membership.DefaultShardCount, "number of index shards, which cannot change later")
	markRequired(subcommand, "site")
	return subcommand
}

// eraseLabels frees the disks of store that a failed createFederation has bound to federationID.
func eraseLabels(store *config.Node, federationID string) (err error) {
	for _, disk := range store.Disks {
		if label, readErr := disklabel.Read(disk); readErr == nil && label.Federation == federationID {
			err = errors.Join(err, os.RemoveAll(filepath.Join(disk, disklabel.BindingFileName)),
				os.Remove(filepath.Join(disk, disklabel.FileName)))
		}
	}
	return err
}

func createFederation(plan *installation, founding *pb.Directory) error {
	authority, err := identity.NewAuthority(plan.site.Name)
	if err != nil {
		return err
	}
	plan.site.CaCertificate = authority.GetCertificate().Raw
	creation := &pb.MembershipCommand{Command: &pb.MembershipCommand_CreateFederation{CreateFederation: founding}}
	// A trial run validates the command and yields the directory to cache. Its version is 0, so
	// the replica's own replaces it.
	trial := kv.NewMemory()
	if _, err := membership.Apply(trial, kv.LogEntry{TimeNanos: time.Now().UnixNano(), Version: version.Supported}, creation); err != nil {
		return err
	}
	directory, err := membership.GetDirectory(trial)
	if err != nil {
		return err
	}
	encoded, err := membership.EncodeCommand(creation)
	if err != nil {
		return err
	}
	if err := labelDisks(directory, plan.store, nil); err != nil {
		return err
	}
	if err := plan.saveAuthority(authority); err != nil {
		return err
	}
	replica := core.NewReplicaConfig(directory.Sites[0], directory.IndexShardCount, plan.core.StateDirectories, slog.New(slog.DiscardHandler))
	for _, path := range replica.Directories {
		if err := os.MkdirAll(path, 0o700); err != nil {
			return err
		}
	}
	if err := consensus.Bootstrap(replica, [][]byte{encoded}); err != nil {
		return fmt.Errorf("create the metadata replica: %w", err)
	}
	return plan.writeFiles(authority, directory)
}
