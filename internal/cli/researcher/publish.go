package researcher

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/names"
)

func (c commands) newPublishCommand() *cobra.Command {
	var name string
	var options client.PublishOptions
	publish := c.newCommand("publish DIR --name COLLECTION", "Index a directory in place; again, send only what changed", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			progress := c.startProgress("publish")
			options.ReportFailure, options.ReportWarning = progress.messages.printFailure, progress.messages.printWarning
			options.ReportProgress = func(result client.PublishResult) {
				progress.updateProgress(result.HashedBytes, result.TotalBytes, formatCount(result.FileCount, "file"))
			}
			result, err := user.Publish(ctx, arguments[0], name, options)
			progress.removeBar()
			if len(options.Excludes) > 0 && !options.DryRun && !result.Created && (err == nil || result.FailedCount > 0) {
				c.printServingProjects(ctx, user, client.Target{Name: name}, client.ServingOptions{OnlyUnpublished: true})
				c.printSnapshotReaders(ctx, user, name)
			}
			verb := "Published"
			if options.DryRun {
				verb = "Would publish"
			} else if result.Created {
				c.PrintMessage("The file names, sizes and hashes of %s are replicated to every site. "+
					"The content stays in place, but a hash reveals a short or guessable file.", name)
			}
			omissionCounts := map[string]uint64{}
			maps.Copy(omissionCounts, result.OmissionCounts)
			if len(omissionCounts) > 0 {
				c.PrintMessage("Entries that are not indexed completely: %s.", formatOmissions(omissionCounts))
			}
			return c.printOutcome(err, result.FailedCount > 0, map[string]any{
				"name": name, "file_count": result.FileCount, "total_bytes": result.TotalBytes,
				"changed_count": result.ChangedCount, "skipped_count": result.SkippedCount, "failed_count": result.FailedCount,
				"omission_counts": omissionCounts,
			}, fmt.Sprintf("%s %s: %s, %s; %d changed, %d skipped", verb, name,
				formatCount(result.FileCount, "file"), humanize.IBytes(result.TotalBytes), result.ChangedCount, result.SkippedCount))
		})
	flags := publish.Flags()
	flags.StringVar(&name, "name", "", "name of the collection")
	flags.StringArrayVar(&options.Excludes, "exclude", nil,
		"skip paths that match `GLOB`; repeatable, and added to the remembered patterns")
	flags.StringArrayVar(&options.RemovedExcludes, "remove-exclude", nil,
		"remove the remembered pattern `GLOB`; repeatable")
	flags.StringVar(&options.Region, "region", "", "legal region of durable copies (default: the site's)")
	flags.BoolVar(&options.DryRun, "dry-run", false, "count the changes without making them")
	flags.BoolVar(&options.ConfirmDeletions, "confirm-deletions", false, "apply deletions that look like an unmounted file system")
	flags.BoolVar(&options.Rehash, "rehash", false, "read every file, also one whose attributes are unchanged")
	flags.BoolVar(&options.Move, "move", false, "bind your existing collection to this agent and DIR")
	cobra.CheckErr(publish.MarkFlagRequired("name"))
	return publish
}

func formatOmissions(counts map[string]uint64) string {
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", names.EscapeText(reason), counts[reason]))
	}
	return strings.Join(parts, ", ")
}

func (c commands) newUnpublishCommand() *cobra.Command {
	return c.newCommand("unpublish COLLECTION", "Remove a collection from the index; originals and durable copies stay", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			if err := user.Unpublish(ctx, arguments[0]); err != nil {
				return err
			}
			c.printServingProjects(ctx, user, client.Target{Name: arguments[0]}, client.ServingOptions{})
			c.printSnapshotReaders(ctx, user, arguments[0])
			return c.PrintResult(map[string]any{"name": arguments[0]}, "Unpublished "+arguments[0])
		})
}
