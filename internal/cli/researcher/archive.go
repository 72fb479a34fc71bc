package researcher

import (
	"bufio"
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/cli/command"
)

func (c commands) newArchiveCommand() *cobra.Command {
	var options client.ArchiveOptions
	var minAge time.Duration
	var printsPaths bool
	var acceptedLosses []string
	summary := "Save, hold and verify files, so that they stay listed and shared after you delete their originals"
	archive := c.newTargetCommand("archive COLLECTION:PATH", summary, 1,
		func(ctx context.Context, user *client.Client, target client.Target, _ []string) error {
			if printsPaths && c.JSON {
				return errcode.New(errcode.Invalid, "--null and --json both select the output; give one of them")
			}
			if printsPaths && options.DryRun {
				return errcode.New(errcode.Invalid, "--null prints the files that may be deleted, which --dry-run cannot tell")
			}
			if err := acceptLosses(&options, acceptedLosses); err != nil {
				return err
			}
			if minAge != 0 {
				options.ModifiedBefore = time.Now().Add(-minAge)
			}
			progress, output := c.startProgress("archive"), bufio.NewWriter(c.Stdout)
			options.ReportFailure, options.ReportWarning = progress.messages.printFailure, progress.messages.printWarning
			options.ReportProgress = func(step string, doneBytes, totalBytes uint64) { progress.updateProgress(doneBytes, totalBytes, step) }
			options.ReportFile = func(path string) (err error) {
				if printsPaths {
					_, err = output.WriteString(command.TerminatePath(path))
				} else if options.DryRun && !c.JSON {
					_, err = output.WriteString(command.QuotePath(path) + "\n")
				}
				return err
			}
			result, err := user.Archive(ctx, target, options)
			progress.removeBar()
			err = cmp.Or(err, output.Flush())
			value, text := formatArchiveResult(result, options, err == nil)
			if printsPaths {
				c.PrintMessage("%s", text)
				return err
			}
			return c.printOutcome(err, result.FileCount+result.FailedCount > 0, value, text)
		})
	command.AddDurationFlag(archive.Flags(), &minAge, "older-than", 0, "only the files whose modification is longer ago, such as 90d")
	archive.Flags().BoolVar(&options.DryRun, "dry-run", false, "scan, and list the files without saving or holding them")
	archive.Flags().BoolVarP(&printsPaths, "null", "0", false, "print the path of each original that may be deleted, followed by NUL")
	archive.Flags().StringSliceVar(&acceptedLosses, "accept-loss", nil,
		"do not fail for these `KINDS` of data that no copy keeps: excluded, attributes or open-files (repeatable)")
	return archive
}

func acceptLosses(options *client.ArchiveOptions, kinds []string) error {
	for _, kind := range kinds {
		switch kind {
		case "excluded":
			options.AcceptsExcluded = true
		case "attributes":
			options.AcceptsAttributes = true
		case "open-files":
			options.AcceptsWriters = true
		default:
			return errcode.New(errcode.Invalid, "--accept-loss is %q, expected excluded, attributes or open-files", kind)
		}
	}
	return nil
}

func formatArchiveResult(result client.ArchiveResult, options client.ArchiveOptions, isComplete bool) (map[string]any, string) {
	value := map[string]any{
		"file_count": result.FileCount, "total_bytes": result.TotalBytes, "failed_count": result.FailedCount,
		"excluded_count": result.ExcludedCount, "snapshot_id": nil,
	}
	text := formatFiles(result.FileCount, result.TotalBytes)
	switch {
	case options.DryRun:
		return value, "Would archive " + text
	case !isComplete:
		text = "Archived " + text + ", but the archive is incomplete: keep the originals"
	case !options.ModifiedBefore.IsZero():
		text = "Archived " + text + "; the originals modified before " + command.FormatTime(options.ModifiedBefore) + " may be deleted"
	default:
		text = "Archived " + text + "; their originals may be deleted"
	}
	if isComplete {
		text += " (one that is overwritten first, as by shred, stays listed only for the readers of snapshots)"
	}
	if result.ExcludedCount > 0 {
		text += ". Not archived: " + formatCount(result.ExcludedCount, "excluded path")
	}
	value["snapshot_id"] = result.SnapshotID
	return value, text
}

// printProtectPlan is protect --dry-run.
func (c commands) printProtectPlan(ctx context.Context, user *client.Client, target client.Target, options client.ProtectOptions) error {
	options.ReportFailure = c.printFailure
	output := bufio.NewWriter(c.Stdout)
	result, err := user.PlanProtect(ctx, target, options, func(entry client.Entry) (err error) {
		if !c.JSON {
			_, err = output.WriteString(formatPath(entry) + "\n")
		}
		return err
	})
	err = cmp.Or(err, output.Flush())
	value := map[string]any{"file_count": result.FileCount, "total_bytes": result.TotalBytes, "failed_count": result.FailedCount}
	return c.printOutcome(err, result.FileCount+result.FailedCount > 0, value, "Would save "+formatFiles(result.FileCount, result.TotalBytes))
}
