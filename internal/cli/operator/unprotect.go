package operator

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/cli/command"
)

type unprotectJSON struct {
	FileCount   uint64 `json:"file_count"`
	TotalBytes  uint64 `json:"total_bytes"`
	FailedCount uint64 `json:"failed_count"`
	// DeleteAfter is null after --undo, and if nothing was released.
	DeleteAfter *string `json:"delete_after"`
}

func newUnprotectCommand(environment *command.Environment) *cobra.Command {
	var isUndo bool
	summary := "Release the durable copies of every version of a file or subtree, after the retention period"
	unprotectCommand := newCommand(environment, "unprotect COLLECTION:PATH", summary, cobra.ExactArgs(1), func(ctx context.Context, s session, arguments []string) error {
		target, err := client.ParseTarget(arguments[0])
		if err != nil {
			return err
		}
		return s.unprotectTarget(ctx, target, isUndo)
	})
	unprotectCommand.Flags().BoolVar(&isUndo, "undo", false, "keep copies that were released and have not been deleted yet")
	return unprotectCommand
}

func (s session) unprotectTarget(ctx context.Context, target client.Target, isUndo bool) error {
	counts, operationErr := client.NewFromProfile(s.Profile, client.Options{Timeout: s.Timeout}).Unprotect(ctx, target, client.UnprotectOptions{
		Undo: isUndo, ReportFailure: func(failure client.FileFailure) { s.PrintMessage("%q: %v", failure.Path, failure.Err) },
	})
	if operationErr != nil && counts.FileCount+counts.FailedCount == 0 {
		return operationErr
	}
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
	return cmp.Or(operationErr, s.PrintResult(result, text))
}
