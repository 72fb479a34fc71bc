package researcher

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/cli/command"
)

type grantJSON struct {
	User    string      `json:"user"`
	Role    client.Role `json:"role"`
	Expires string      `json:"expires,omitempty"`
}

func (c commands) printProject(project client.Project) error {
	grants := []grantJSON{}
	lines := []string{"project:     " + project.Name, "owner:       " + project.Owner}
	if project.Frozen {
		lines = append(lines, "frozen:      true")
	}
	if len(project.Collections) > 0 {
		lines = append(lines, "collections: "+strings.Join(project.Collections, ", "))
	}
	for _, grant := range project.Grants {
		grants = append(grants, grantJSON{User: grant.User, Role: grant.Role, Expires: command.FormatTime(grant.Expiry)})
		lines = append(lines, "grant:       "+describeGrant(grant))
	}
	for _, path := range project.Withheld {
		lines = append(lines, "withheld:    "+path)
	}
	if project.WithheldCount > 0 {
		lines = append(lines, formatCount(project.WithheldCount, "item")+" cannot be read: an earlier release may have shared "+
			"each only for a symbolic link, and no link is known to lead to it now.",
			"The owner of its collection shares it with 'fedstore project add --confirm-withheld "+project.Name+" COLLECTION:PATH', "+
				"or drops it with 'fedstore project remove'.")
	}
	for i, line := range lines {
		lines[i] = names.EscapeText(line)
	}
	return c.PrintResult(map[string]any{
		"name": project.Name, "owner": project.Owner, "version": project.Version, "frozen": project.Frozen,
		"grants": grants, "collections": append([]string{}, project.Collections...),
		"withheld": append([]string{}, project.Withheld...), "withheld_count": project.WithheldCount,
	}, strings.Join(lines, "\n"))
}

func (c commands) newProjectCreateCommand() *cobra.Command {
	return c.newCommand("create PROJECT", "Create an empty project", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			project, err := user.CreateProject(ctx, arguments[0])
			if err != nil {
				return err
			}
			return c.printProject(project)
		})
}

func (c commands) newProjectShowCommand() *cobra.Command {
	return c.newCommand("show PROJECT", "Show a project's owner and grants", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			project, err := user.GetProject(ctx, arguments[0])
			if err != nil {
				return err
			}
			return c.printProject(project)
		})
}

func (c commands) printFileCount(verb, project string, fileCount uint64, err error) error {
	return c.printOutcome(err, fileCount > 0, map[string]any{"name": project, "file_count": fileCount},
		fmt.Sprintf("%s: %s %s", names.EscapeText(project), verb, formatCount(fileCount, "file")))
}

// addMirroringFlags adds the flags that project add and project update share.
func addMirroringFlags(subcommand *cobra.Command, options *client.ItemOptions) {
	subcommand.Flags().BoolVar(&options.SkipScan, "no-scan", false,
		"pin the index as it is, without the agent; it may hold part of a recent write")
	subcommand.Flags().StringVar((*string)(&options.Links), "links", string(client.LinksRefuse),
		"for a symbolic link whose target is not in the project: refuse, content (add the target too) or keep (only the link)")
}

// printItemResult prints summary, followed by what else the user must know of result.
func (c commands) printItemResult(project, summary string, result client.ItemResult, err error) error {
	lines := []string{names.EscapeText(project) + ": " + summary}
	if result.UnresolvedLinkCount > 0 {
		lines = append(lines, formatCount(result.UnresolvedLinkCount, "symbolic link")+" without a target in the collection")
	}
	if len(result.RetainingTags) > 0 {
		lines = append(lines, fmt.Sprintf("replaced and removed versions stay readable in tags %s; "+
			"'fedstore project remove --tag' withdraws them", names.EscapeText(strings.Join(result.RetainingTags, ", "))))
	}
	return c.printOutcome(err, result.FileCount > 0, map[string]any{
		"name": project, "file_count": result.FileCount, "added_count": result.AddedCount,
		"changed_count": result.ChangedCount, "removed_count": result.RemovedCount,
		"unresolved_link_count": result.UnresolvedLinkCount, "retaining_tags": append([]string{}, result.RetainingTags...),
	}, strings.Join(lines, "\n"))
}

func (c commands) newProjectAddCommand() *cobra.Command {
	var listPath, collection string
	options := client.ItemOptions{ReportFailure: c.printFailure, ReportWarning: c.printWarning}
	add := c.newCommand("add PROJECT COLLECTION:PATH...", "Pin the current versions of files", cobra.MinimumNArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			operands, err := command.ReadOperands(arguments[1:], listPath)
			if err != nil {
				return err
			}
			targets := make([]client.Target, len(operands))
			for i, operand := range operands {
				if collection != "" {
					operand = strings.TrimSuffix(collection, ":") + ":" + operand
				}
				if targets[i], err = client.ParseTarget(operand); err != nil {
					return err
				}
			}
			result, err := user.AddItems(ctx, arguments[0], targets, options)
			summary := "added " + formatCount(result.FileCount, "file")
			if options.ConfirmWithheld {
				summary = "confirmed " + formatCount(result.FileCount, "withheld item")
			} else if result.RemovedCount > 0 {
				summary += ", and removed " + formatCount(result.RemovedCount, "deleted file")
			}
			return c.printItemResult(arguments[0], summary, result, err)
		})
	addMirroringFlags(add, &options)
	add.Flags().StringVar(&collection, "collection", "", "the collection of all operands, which are then paths as ls and find print them")
	addSnapshotFlags(add, &options.At, &options.SnapshotID)
	add.Flags().BoolVar(&options.ConfirmWithheld, "confirm-withheld", false,
		"pin nothing, and share the withheld items within the paths in the versions that the project and its tags have")
	return command.AddFilesFromFlag(add, &listPath)
}

func (c commands) newProjectRemoveCommand() *cobra.Command {
	var listPath string
	options := client.ItemOptions{ReportFailure: c.printFailure}
	remove := command.AddFilesFromFlag(c.newCommand("remove PROJECT COLLECTION/PATH...", "Revoke files", cobra.MinimumNArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			paths, err := command.ReadOperands(arguments[1:], listPath)
			if err != nil {
				return err
			}
			for i, path := range paths {
				// No name has a colon, so COLLECTION:PATH, as add takes it, is unambiguous.
				if collection, rest, found := strings.Cut(path, ":"); found && !strings.Contains(collection, "/") {
					path = collection + "/" + rest
				}
				cleaned, err := names.CleanPath(path)
				if err != nil {
					return err
				}
				paths[i] = string(cleaned)
			}
			fileCount, err := user.RemoveFiles(ctx, arguments[0], paths, options)
			if options.Tag != "" && fileCount > 0 {
				c.printKeepingTags(arguments[0], c.listOtherTags(ctx, user, arguments[0], options.Tag))
			}
			return c.printFileCount("removed", arguments[0], fileCount, err)
		}), &listPath)
	return addTagFlag(remove, &options.Tag)
}

func (c commands) newProjectUpdateCommand() *cobra.Command {
	options := client.UpdateOptions{ItemOptions: client.ItemOptions{ReportFailure: c.printFailure, ReportWarning: c.printWarning}}
	update := c.newCommand("update PROJECT", "Mirror the added directories, and pin newer versions", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			result, err := user.UpdateItems(ctx, arguments[0], options)
			c.printKeepingTags(arguments[0], result.RetainingTags)
			verb := "updated"
			if options.DryRun {
				verb = "would update"
			}
			return c.printItemResult(arguments[0], fmt.Sprintf("%s %s: %d added, %d changed, %d removed", verb,
				formatCount(result.FileCount, "file"), result.AddedCount, result.ChangedCount, result.RemovedCount), result, err)
		})
	update.Flags().BoolVar(&options.DryRun, "dry-run", false, "count the changes without making them")
	update.Flags().BoolVar(&options.OwnedOnly, "owned-only", false, "update your own collections, and do not fail for those of other owners")
	addMirroringFlags(update, &options.ItemOptions)
	return update
}

// writeManifest names each withdrawn file in a message, and returns the summary for --json and as text.
func (c commands) writeManifest(
	ctx context.Context, user *client.Client, project, tag string, output io.Writer,
) (map[string]any, string, error) {
	withdrawnCount := 0
	options := client.ManifestOptions{Tag: tag, ReportWithdrawn: func(path string) {
		withdrawnCount++
		c.PrintMessage("%q has been withdrawn", path)
	}}
	fileCount, manifestHash, err := user.WriteVersionManifest(ctx, project, output, options)
	summary := map[string]any{
		"name": project, "file_count": fileCount, "manifest_hash": manifestHash, "withdrawn_count": withdrawnCount,
	}
	return summary, fmt.Sprintf("%s: %s, manifest hash %s", project, formatCount(fileCount, "file"), manifestHash), err
}

func (c commands) printManifestHash(ctx context.Context, user *client.Client, project, tag string) error {
	summary, text, err := c.writeManifest(ctx, user, project, tag, io.Discard)
	return c.printOutcome(err, false, summary, text)
}

func (c commands) newProjectFreezeCommand() *cobra.Command {
	var options client.HoldOptions
	return c.addHoldFlags(c.newCommand("freeze PROJECT", "Make the file list immutable and citable", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			if err := user.FreezeProject(ctx, arguments[0], options); err != nil {
				return err
			}
			return c.printManifestHash(ctx, user, arguments[0], "")
		}), &options)
}

func (c commands) newProjectManifestCommand() *cobra.Command {
	var tag string
	return addTagFlag(c.newCommand("manifest PROJECT", "Print the file list for b3sum --check", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			if c.JSON {
				return c.printManifestHash(ctx, user, arguments[0], tag)
			}
			buffered := bufio.NewWriter(c.Stdout)
			var output io.Writer = buffered
			if isTerminal(c.Stdout) {
				output = lineEscaper{buffered}
			}
			if _, _, err := c.writeManifest(ctx, user, arguments[0], tag, output); err != nil {
				return err
			}
			return buffered.Flush()
		}), &tag)
}

// lineEscaper escapes control characters. Each Write is one line.
type lineEscaper struct{ output io.Writer }

func (e lineEscaper) Write(line []byte) (int, error) {
	_, err := fmt.Fprintln(e.output, names.EscapeText(strings.TrimSuffix(string(line), "\n")))
	return len(line), err
}
