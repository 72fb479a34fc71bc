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
	"google.golang.org/protobuf/proto"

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
			if err != nil {
				return err
			}
			founding := &pb.SiteRegistry{
				FederationId: strings.ToLower(rand.Text()), Sites: []*pb.Site{plan.site}, IndexShardCount: shardCount,
				RepairGracePeriodNs: int64(gracePeriod), RetentionPeriodNs: int64(retentionPeriod),
			}
			if err := initializeSite(plan, founding); err != nil {
				return err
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

// initializeSite can be repeated after a failure or an interruption.
func initializeSite(plan *installation, founding *pb.SiteRegistry) error {
	isComplete, err := plan.recoverInit(founding)
	if err != nil {
		return err
	}
	if !isComplete {
		if err := plan.requireEmptyState(); err != nil {
			return err
		}
		if err := createFederation(plan, founding); err != nil {
			return errors.Join(err, plan.removePendingInit(), plan.eraseState(), eraseLabels(plan.store, founding.FederationId))
		}
	}
	return plan.removePendingInit()
}

func newCreationCommand(founding *pb.SiteRegistry) *pb.MembershipCommand {
	return &pb.MembershipCommand{Command: &pb.MembershipCommand_CreateFederation{CreateFederation: founding}}
}

// previewRegistry validates founding in a trial run, and returns the registry to cache. Its version is 0, so
// the replica's own replaces it.
func previewRegistry(founding *pb.SiteRegistry) (*pb.SiteRegistry, error) {
	trial, entry := kv.NewMemory(), kv.LogEntry{TimeNanos: time.Now().UnixNano(), Version: version.Supported}
	if _, err := membership.Apply(trial, entry, newCreationCommand(proto.CloneOf(founding))); err != nil {
		return nil, err
	}
	return membership.GetRegistry(trial)
}

func createFederation(plan *installation, founding *pb.SiteRegistry) error {
	authority, err := identity.NewAuthority(plan.site.Name)
	if err != nil {
		return err
	}
	plan.site.CaCertificate = authority.GetCertificate().Raw
	registry, err := previewRegistry(founding)
	if err != nil {
		return err
	}
	encoded, err := membership.EncodeCommand(newCreationCommand(founding))
	if err != nil {
		return err
	}
	if err := plan.savePendingInit(founding, false); err != nil {
		return err
	}
	if err := labelDisks(registry, plan.store, nil); err != nil {
		return err
	}
	if err := plan.saveAuthority(authority); err != nil {
		return err
	}
	replica := core.NewReplicaConfig(registry.Sites[0], registry.IndexShardCount, plan.core.StateDirectories, slog.New(slog.DiscardHandler))
	for _, path := range replica.Directories {
		if err := os.MkdirAll(path, 0o700); err != nil {
			return err
		}
	}
	if err := consensus.Bootstrap(replica, [][]byte{encoded}); err != nil {
		return fmt.Errorf("create the metadata replica: %w", err)
	}
	if err := plan.savePendingInit(founding, true); err != nil {
		return err
	}
	return plan.writeFiles(authority, registry)
}
