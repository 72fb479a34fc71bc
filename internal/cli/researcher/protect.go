package researcher

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/cli/command"
)

func (c commands) newProtectCommand() *cobra.Command {
	var options client.ProtectOptions
	var isDryRun bool
	job := &jobFlags{}
	protect := c.newTargetCommand("protect NAME:PATH", "Scan, and save a snapshot at partner sites; again, save only what is new", 1,
		func(ctx context.Context, user *client.Client, target client.Target, _ []string) error {
			if !options.RetainUntil.IsZero() && options.RetainUntil.Before(time.Now()) {
				return errcode.New(errcode.Invalid, "--retain-until %s is in the past, so it would retain nothing", command.FormatTime(options.RetainUntil))
			}
			if job.isRequested() {
				return c.runJobFlags(ctx, user, target, job, options)
			}
			if isDryRun {
				return c.printProtectPlan(ctx, user, target, options)
			}
			return c.watchProtect(options, watchedJob{}, func(options client.ProtectOptions) (client.ProtectResult, error) {
				return user.Protect(ctx, target, options)
			})
		})
	protect.Flags().StringVar(&options.Region, "region", "", "narrow the collection's legal region")
	protect.Flags().Var((*command.Time)(&options.RetainUntil), "retain-until", "refuse to release the copies before this date")
	protect.Flags().BoolVar(&isDryRun, "dry-run", false, "scan, and list the files without a durable copy instead of saving them")
	job.addFlags(protect)
	return protect
}

// watchedJob is zero for a protect in the foreground.
type watchedJob struct {
	id uint64
	// isNew states that this command has started the job, so that its ID is printed also after a failure.
	isNew bool
}

// watchProtect shows the progress and the result of run.
func (c commands) watchProtect(
	options client.ProtectOptions, job watchedJob, run func(client.ProtectOptions) (client.ProtectResult, error),
) error {
	progress := c.startProgress("protect")
	options.ReportFailure, options.ReportWarning = progress.messages.printFailure, progress.messages.printWarning
	options.ReportProgress = func(result client.ProtectResult) {
		progress.updateProgress(min(result.SentBytes, result.PlannedBytes), result.PlannedBytes, formatCount(result.FileCount, "file")+" saved")
	}
	result, err := run(options)
	progress.removeBar()
	value, text := formatProtectResult(result, err)
	if job.id != 0 {
		value["job_id"] = job.id
	}
	return c.printOutcome(err, result.FileCount+result.FailedCount > 0 || job.isNew, value, text)
}

// formatProtectResult counts no file as saved if protectErr has ended the protect before its snapshot or its verification.
func formatProtectResult(result client.ProtectResult, protectErr error) (map[string]any, string) {
	value := map[string]any{
		"file_count": result.FileCount, "total_bytes": result.TotalBytes, "stripe_count": result.StripeCount,
		"stored_bytes": result.StoredBytes, "failed_count": result.FailedCount,
		"unresolved_link_count": result.UnresolvedLinkCount, "snapshot_id": nil,
	}
	text := fmt.Sprintf("Saved %s, %s, in %s with %s of fragments", formatCount(result.FileCount, "new file"),
		humanize.IBytes(result.TotalBytes), formatCount(result.StripeCount, "stripe"), humanize.IBytes(result.StoredBytes))
	// A project has no snapshot, and its protect finishes despite the failures of single files.
	if protectErr != nil && result.SnapshotID == 0 && result.FailedCount == 0 {
		value["file_count"], value["total_bytes"] = uint64(0), uint64(0)
		text = fmt.Sprintf("The protect has not finished after %s, %s; they count as saved once a repetition succeeds",
			formatCount(result.FileCount, "new file"), humanize.IBytes(result.TotalBytes))
	}
	if result.SnapshotID != 0 {
		value["snapshot_id"], text = result.SnapshotID, fmt.Sprintf("%s; snapshot %d", text, result.SnapshotID)
	}
	if result.UnresolvedLinkCount > 0 {
		text += fmt.Sprintf("; %s without a target in the collection", formatCount(result.UnresolvedLinkCount, "link"))
	}
	return value, text
}

type unprotectJSON struct {
	FileCount   uint64 `json:"file_count"`
	TotalBytes  uint64 `json:"total_bytes"`
	FailedCount uint64 `json:"failed_count"`
	// DeleteAfter is null after --undo, and if nothing was released.
	DeleteAfter *string `json:"delete_after"`
}

func (c commands) newUnprotectCommand() *cobra.Command {
	options := client.UnprotectOptions{ReportFailure: c.printFailure}
	unprotect := c.newTargetCommand("unprotect COLLECTION:PATH", "Release the durable copies of every version of a file or subtree, after the retention period", 1,
		func(ctx context.Context, user *client.Client, target client.Target, _ []string) error {
			counts, err := user.Unprotect(ctx, target, options)
			if !options.Undo && counts.FileCount+counts.FailedCount > 0 {
				c.printServingProjects(ctx, user, target, client.ServingOptions{})
			}
			value, text := formatUnprotectResult(counts, options.Undo)
			return c.printOutcome(err, counts.FileCount+counts.FailedCount > 0, value, text)
		})
	unprotect.Flags().BoolVar(&options.Undo, "undo", false, "keep copies that were released and have not been deleted yet")
	unprotect.Flags().BoolVar(&options.Archived, "archived", false, "also release archived files, which may have no original")
	return unprotect
}

func formatUnprotectResult(counts client.UnprotectResult, isUndo bool) (unprotectJSON, string) {
	result := unprotectJSON{FileCount: counts.FileCount, TotalBytes: counts.TotalBytes, FailedCount: counts.FailedCount}
	if !counts.DeleteAfter.IsZero() {
		result.DeleteAfter = new(counts.DeleteAfter.UTC().Format(time.RFC3339))
	}
	text := fmt.Sprintf("file versions: %d (%s)", result.FileCount, humanize.IBytes(result.TotalBytes))
	switch {
	case isUndo:
		text = "kept " + text
	case result.DeleteAfter != nil:
		text = fmt.Sprintf("released %s; they stay recoverable, and 'unprotect --undo' keeps them, until %s", text, *result.DeleteAfter)
	default:
		text = "released " + text
	}
	return result, text
}
