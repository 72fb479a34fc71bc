package researcher

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/fetch/destination"
)

func addSourceFlags(subcommand *cobra.Command, source *client.Source) {
	subcommand.Flags().StringVar((*string)(source), "source", string(client.SourceAuto), "auto, origin or durable")
	cobra.CheckErr(subcommand.RegisterFlagCompletionFunc("source", cobra.FixedCompletions([]string{"auto", "origin", "durable"}, cobra.ShellCompDirectiveNoFileComp)))
}

func (c commands) newFetchCommand() *cobra.Command {
	var options client.FetchOptions
	var conditions filter
	var listPath string
	var isDryRun bool
	var fetch *cobra.Command
	fetch = c.newTargetCommand("fetch NAME:PATH OUTPUT_DIR", "Download verified files; again, resume", 2,
		func(ctx context.Context, user *client.Client, target client.Target, rest []string) error {
			err := conditions.validateConditions()
			if err == nil && fetch.Flags().Changed("files-from") {
				options.Paths, err = command.ReadOperands(nil, listPath)
			}
			if err != nil {
				return err
			}
			if fetch.Flags().Changed("name") {
				options.MatchesPath = func(path string) bool {
					return conditions.namePattern != "" && conditions.matchesEntry(client.Entry{Path: path})
				}
			}
			if isDryRun && options.Mirror {
				return c.printMirrorPlan(ctx, user, target, rest[0], options)
			} else if isDryRun {
				return c.printFetchPlan(ctx, user, target, options)
			}
			progress := c.startProgress("fetch")
			options.ReportFailure, options.ReportWarning = progress.messages.printFailure, progress.messages.printWarning
			options.ReportFallback = func(err error) { progress.messages.PrintMessage("Reading durable copies instead of %v", err) }
			options.ReportProgress = func(result client.FetchResult) {
				doneBytes := result.OriginBytes + result.DurableBytes + result.PresentBytes + result.DuplicateBytes
				progress.updateProgress(doneBytes, result.PlannedBytes,
					fmt.Sprintf("%s / %s", humanize.Comma(int64(result.FileCount)), formatCount(result.PlannedFileCount, "file")))
			}
			var leftoverCount atomic.Uint64
			options.ReportLeftover = func(path string) {
				leftoverCount.Add(1)
				reason := "not in this version of the project"
				if options.Mirror {
					reason = "no longer in the source; the mirror did not write all of it"
				}
				progress.messages.PrintMessage("fedstore: warning: %q: left in place, but %s", path, reason)
			}
			options.ReportRecheck = func(cause error) {
				leftoverCount.Store(0)
				progress.messages.PrintMessage("Checking every file again, because %v", cause)
			}
			result, err := user.Fetch(ctx, target, rest[0], options)
			progress.removeBar()
			return c.printOutcome(err, result.PlannedFileCount+result.FailedCount > 0, map[string]any{
				"file_count": result.FileCount, "total_bytes": result.TotalBytes, "failed_count": result.FailedCount,
				"skipped_count": result.SkippedCount, "origin_bytes": result.OriginBytes, "durable_bytes": result.DurableBytes,
				"leftover_count": leftoverCount.Load(), "deleted_count": result.DeletedCount,
			}, formatFetchResult(result))
		})
	addSourceFlags(fetch, &options.Source)
	addSnapshotFlags(fetch, &options.At, &options.SnapshotID)
	fetch.Flags().BoolVar(&options.Overwrite, "overwrite", false,
		"replace existing entries that differ, but no directory that holds a file")
	fetch.Flags().BoolVar(&options.Mirror, "mirror", false,
		"also replace and delete the unmodified files that earlier mirrors wrote, and transfer only changes")
	fetch.Flags().BoolVar(&options.PreserveModes, "preserve-modes", false,
		"ignore the umask, which otherwise applies to a project's files")
	fetch.Flags().StringVar(&conditions.namePattern, "name", "", "only files that match `GLOB`, as for find")
	fetch.Flags().BoolVar(&isDryRun, "dry-run", false, "list and count the selected files, and write nothing")
	return command.AddFilesFromFlag(fetch, &listPath)
}

func formatFetchResult(result client.FetchResult) string {
	text := fmt.Sprintf("Fetched %s, %s: %s from the origin, %s from fragments, %s already here",
		formatCount(result.FileCount, "file"), humanize.IBytes(result.TotalBytes),
		humanize.IBytes(result.OriginBytes), humanize.IBytes(result.DurableBytes), humanize.IBytes(result.PresentBytes))
	if result.DuplicateBytes > 0 {
		text += fmt.Sprintf(", %s copied from files with equal content", humanize.IBytes(result.DuplicateBytes))
	}
	if result.DeletedCount > 0 {
		text += "; deleted " + formatCount(result.DeletedCount, "file")
	}
	return text
}

// printMirrorPlan prints one line for each change, or with --json only their totals.
func (c commands) printMirrorPlan(
	ctx context.Context, user *client.Client, target client.Target, outputDirectory string, options client.FetchOptions,
) error {
	options.ReportFailure = c.printFailure
	output := bufio.NewWriter(c.Stdout)
	var transferBytes uint64
	result, err := user.PlanMirror(ctx, target, outputDirectory, options, func(change client.MirrorChange) (err error) {
		transferBytes += change.TransferBytes
		if action := map[bool]string{false: "write", true: "delete"}[change.Deleted]; !c.JSON {
			_, err = fmt.Fprintf(output, "%-6s %s\n", action, command.QuotePath(change.Path))
		}
		return err
	})
	err = cmp.Or(err, output.Flush())
	if c.JSON {
		return c.printOutcome(err, result.FailedCount > 0, map[string]any{
			"file_count": result.FileCount, "total_bytes": result.TotalBytes, "failed_count": result.FailedCount,
			"skipped_count": result.SkippedCount, "deleted_count": result.DeletedCount, "transfer_bytes": transferBytes,
		}, "")
	}
	if err == nil {
		c.PrintMessage("Would write %s, transfer %s and delete %s", formatCount(result.FileCount-result.SkippedCount, "file"),
			humanize.IBytes(transferBytes), formatCount(result.DeletedCount, "file"))
	}
	return err
}

// printFetchPlan prints the selected paths, or with --json only their totals.
func (c commands) printFetchPlan(
	ctx context.Context, user *client.Client, target client.Target, options client.FetchOptions,
) error {
	options.ReportFailure = c.printFailure
	output := bufio.NewWriter(c.Stdout)
	result, err := user.PlanFetch(ctx, target, options, func(entry client.Entry) (err error) {
		if !c.JSON {
			_, err = fmt.Fprintln(output, command.QuotePath(entry.Path))
		}
		return err
	})
	err = cmp.Or(err, output.Flush())
	if c.JSON {
		return c.printOutcome(err, result.FailedCount > 0, map[string]any{
			"file_count": result.FileCount, "total_bytes": result.TotalBytes, "failed_count": result.FailedCount,
		}, "")
	}
	if err == nil {
		c.PrintMessage("Would fetch %s, %s", formatCount(result.FileCount, "file"), humanize.IBytes(result.TotalBytes))
	}
	return err
}

func (c commands) newCatCommand() *cobra.Command {
	var options client.OpenOptions
	var offset, length uint64
	var cat *cobra.Command
	cat = c.newTargetCommand("cat NAME:PATH", "Write verified bytes of one file to standard output", 1,
		func(ctx context.Context, user *client.Client, target client.Target, _ []string) error {
			options.ReportReplaced = c.printWarning
			file, err := user.OpenFile(ctx, target, options)
			if err != nil {
				return err
			}
			if !cat.Flags().Changed("length") {
				length = client.ToEnd
			}
			output, release := destination.NewStreamWriter(c.Stdout)
			defer release()
			_, err = file.WriteRange(ctx, output, offset, length)
			return err
		})
	addSourceFlags(cat, &options.Source)
	addSnapshotFlags(cat, &options.At, &options.SnapshotID)
	cat.Flags().Var((*command.ByteSize)(&offset), "offset", "first byte")
	cat.Flags().Var((*command.ByteSize)(&length), "length", "greatest number of bytes (default: to the end)")
	return cat
}
