// Package researcher implements the commands that publish, share, protect and fetch data. They
// parse arguments and print results; package client does the work.
package researcher

import (
	"context"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/cli/command"
)

// commands builds the subcommands.
type commands struct {
	*command.Environment
}

// AddCommands adds the researchers' commands to root.
func AddCommands(root *cobra.Command, environment *command.Environment) {
	c := commands{environment}
	root.AddCommand(
		c.newPublishCommand(), c.newUnpublishCommand(), c.newProtectCommand(), c.newUnprotectCommand(),
		c.newCompactCommand(), c.newDiskUsageCommand(), c.newVerifyCommand(), c.newArchiveCommand(),
		c.newListCommand(), addTagFlag(c.newStatCommand(), new(string)), addTagFlag(c.newFindCommand(), new(string)),
		c.newGrantCommand(), c.newRevokeCommand(), c.newTransferCommand(), c.newAuditCommand(),
		addTagFlag(c.newFetchCommand(), new(string)), addTagFlag(c.newCatCommand(), new(string)),
	)
	c.addGroupCommands(root)
	c.addDescriptionCommands(root)
	c.addJobCommands(root)
	command.GetGroup(root, "snapshot", "List, compare and prune the trees that protect has saved").AddCommand(
		c.newSnapshotListCommand(), c.newSnapshotDiffCommand(), c.newSnapshotPruneCommand(),
	)
	getProjectGroup(root).AddCommand(
		c.newProjectCreateCommand(), c.newProjectShowCommand(), c.newProjectAddCommand(), c.newProjectRemoveCommand(),
		c.newProjectUpdateCommand(), c.newProjectFreezeCommand(), c.newProjectManifestCommand(),
		c.newProjectCheckCommand(),
		c.newProjectTagCommand(), c.newProjectDiffCommand(), c.newProjectListCommand(),
	)
}

// action is the body of a command.
type action func(ctx context.Context, user *client.Client, arguments []string) error

// newCommand returns a command that runs body with the profile's client.
func (c commands) newCommand(usage, summary string, checkArguments cobra.PositionalArgs, body action) *cobra.Command {
	return &cobra.Command{
		Use: usage, Short: summary, Args: checkArguments, ValidArgsFunction: c.completeArgument,
		RunE: func(subcommand *cobra.Command, arguments []string) error {
			opened, err := c.OpenProfile()
			if err != nil {
				return err
			}
			defer opened.Close()
			user := client.NewFromProfile(opened, client.Options{
				Timeout: c.Timeout, ConfirmRefusals: true, ReportStoppedAgent: c.printStoppedAgent, ReportLinkWait: c.printLinkWait,
			})
			defer user.Close()
			return body(subcommand.Context(), user, arguments)
		},
	}
}

// newTargetCommand is newCommand for argumentCount arguments, of which the first is NAME:PATH. If the
// command has --tag, that selects the target's tag.
func (c commands) newTargetCommand(
	usage, summary string, argumentCount int, body func(ctx context.Context, user *client.Client, target client.Target, rest []string) error,
) *cobra.Command {
	var target client.Target
	parseTarget := func(subcommand *cobra.Command, arguments []string) (err error) {
		target, err = client.ParseTarget(arguments[0])
		if flag := subcommand.Flags().Lookup("tag"); flag != nil {
			target.Tag = flag.Value.String()
		}
		return err
	}
	return c.newCommand(usage, summary, cobra.MatchAll(cobra.ExactArgs(argumentCount), parseTarget),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			return body(ctx, user, target, arguments[1:])
		})
}

// formatCount returns count with noun, in the plural unless count is 1.
func formatCount(count uint64, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return humanize.Comma(int64(count)) + " " + noun + "s"
}
