package setup

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
)

// restoreCommand is `restore status`, or with confirms `restore confirm`.
type restoreCommand struct {
	*command.Environment
	confirms bool
	// For administrators.
	configPath, owners, newOwner string
	selectsAbsentOwners          bool
	// For users.
	listsAllFiles, withoutAgent bool
	// For both.
	keepsSharing bool
}

const restoreHelp = `After 'fedstore core restore', everything that gives access is suspended, since a later restriction may be
lost. 'restore status' shows what 'restore confirm' would confirm with the same arguments. Correct it first.

1. Each site's administrator confirms its users and agents, with --config on the gateway's machine.
2. Each user confirms the options, regions, shared files and grants of their collections and projects.
   Shared files and grants need --keep-sharing.

For owners who are disabled, at a lost site, or silent for 30 days, the administrators of a key threshold
of sites run the same command with --for or --absent-owners.`

// AddRestoreCommands adds `restore status` and `restore confirm` to root.
func AddRestoreCommands(root *cobra.Command, environment *command.Environment) {
	group := command.GetGroup(root, "restore", "End the suspension that follows a restore of the metadata")
	group.Long = restoreHelp
	group.AddCommand(
		newRestoreCommand(&restoreCommand{Environment: environment}, "status", "Show what awaits your confirmation"),
		newRestoreCommand(&restoreCommand{Environment: environment, confirms: true}, "confirm",
			"Confirm your site, or your collections and projects"))
}

func newRestoreCommand(r *restoreCommand, name, summary string) *cobra.Command {
	subcommand := &cobra.Command{
		Use: name + " [NAME...]", Short: summary, Long: restoreHelp, Args: cobra.ArbitraryArgs,
		RunE: func(subcommand *cobra.Command, arguments []string) error {
			if subcommand.Flags().Changed("for") && r.owners == "" || subcommand.Flags().Changed("transfer-to") && r.newOwner == "" {
				return errcode.New(errcode.Invalid, "the values of --for and --transfer-to must not be empty")
			}
			err := r.runCommand(subcommand.Context(), arguments)
			if errcode.IsUnimplemented(err) {
				return errcode.New(errcode.Unavailable, "the release of the core has no 'restore %s'; its administrator must upgrade it", name)
			}
			return err
		},
	}
	flags := subcommand.Flags()
	flags.BoolVar(&r.listsAllFiles, "all-files", false, "list every shared file, instead of the first of each project and tag")
	flags.BoolVar(&r.withoutAgent, "without-agent", false, "do not ask the agents for their records of exclusions and regions")
	flags.BoolVar(&r.keepsSharing, "keep-sharing", false, "also confirm the restored grants and shared files, which you have checked")
	flags.StringVar(&r.configPath, "config", "", "act as the site's administrator, with the gateway's configuration file")
	flags.StringVar(&r.owners, "for", "", "act for the absent owner NAME@SITE, or for those of SITE")
	flags.BoolVar(&r.selectsAbsentOwners, "absent-owners", false, "act for every absent owner")
	flags.StringVar(&r.newOwner, "transfer-to", "", "give the names of absent owners to NAME@SITE, who then confirms them")
	return subcommand
}

func (r *restoreCommand) openProfile() (*profile.Profile, error) {
	if r.configPath == "" {
		return r.OpenProfile()
	}
	gateway, err := loadGatewayConfig(r.Environment, r.configPath)
	if err != nil {
		return nil, err
	}
	state := gateway.OpenState()
	authority, err := identity.LoadAuthority(state, gateway.Site)
	if err != nil {
		return nil, err
	}
	trust, err := identity.LoadTrust(state)
	if err != nil {
		return nil, err
	}
	return openTemporaryAdmin(gateway, authority, trust.GetRegistry())
}

func (r *restoreCommand) runCommand(ctx context.Context, selected []string) error {
	isForOwners := r.owners != "" || r.selectsAbsentOwners
	switch {
	case r.owners != "" && r.selectsAbsentOwners:
		return errcode.New(errcode.Invalid, "--for and --absent-owners exclude each other")
	case r.newOwner != "" && !isForOwners:
		return errcode.New(errcode.Invalid, "--transfer-to needs --for or --absent-owners")
	}
	caller, err := r.openProfile()
	if err != nil {
		return err
	}
	defer caller.Close()
	switch isAdmin := caller.Principal.Role == principal.RoleAdmin; {
	case !isAdmin && !isForOwners:
		return r.runForUser(ctx, caller, selected)
	case len(selected) > 0 || r.listsAllFiles || r.withoutAgent:
		return errcode.New(errcode.Invalid, "NAME, --all-files and --without-agent are for an owner's profile; "+
			"an administrator selects owners with --for or --absent-owners")
	case isForOwners && r.confirms && r.newOwner == "" && !r.keepsSharing:
		return errcode.New(errcode.Invalid, "the restore may have undone those owners' revocations and removals; "+
			"pass --transfer-to, so that someone checks them, or --keep-sharing")
	case isForOwners:
		return r.runForAbsentOwners(ctx, caller)
	default:
		return r.runForSite(ctx, caller)
	}
}
