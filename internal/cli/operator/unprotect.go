package operator

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/names"
	"github.com/fedstore/fedstore/internal/pb"
)

type unprotectJSON struct {
	FileCount   uint64 `json:"file_count"`
	TotalBytes  uint64 `json:"total_bytes"`
	FailedCount int    `json:"failed_count"`
	// DeleteAfter is null after --undo, and if nothing was released.
	DeleteAfter *string `json:"delete_after"`
}

func newUnprotectCommand(environment *command.Environment) *cobra.Command {
	var isUndo bool
	summary := "Release the durable copies of every version of a file or subtree, after the retention period"
	unprotectCommand := newCommand(environment, "unprotect COLLECTION:PATH", summary, cobra.ExactArgs(1), func(ctx context.Context, s session, arguments []string) error {
		collection, path, err := names.ParseTarget(arguments[0])
		if err != nil {
			return err
		}
		request := &pb.UpdateCopiesRequest{Collection: collection, Path: path, Action: pb.CopyAction_COPY_ACTION_RELEASE}
		if isUndo {
			request.Action = pb.CopyAction_COPY_ACTION_RESTORE
		}
		return s.updateCopies(ctx, request)
	})
	unprotectCommand.Flags().BoolVar(&isUndo, "undo", false, "keep copies that were released and have not been deleted yet")
	return unprotectCommand
}

func (s session) updateCopies(ctx context.Context, request *pb.UpdateCopiesRequest) error {
	var result unprotectJSON
	err := receiveAll(ctx, s.Timeout, func(ctx context.Context) (grpc.ServerStreamingClient[pb.UpdateCopiesProgress], error) {
		return pb.NewStorageMaintenanceClient(s.Core).UpdateCopies(ctx, request)
	}, func(progress *pb.UpdateCopiesProgress) error {
		result.FileCount, result.TotalBytes, result.FailedCount = progress.FileCount, progress.TotalBytes, result.FailedCount+len(progress.Failures)
		if progress.DeleteAfterNs != 0 {
			result.DeleteAfter = new(time.Unix(0, progress.DeleteAfterNs).UTC().Format(time.RFC3339))
		}
		for _, failure := range progress.Failures {
			s.PrintMessage("%q: %v", failure.Path, errcode.FromFailure(failure.Failure))
		}
		return nil
	})
	if err != nil {
		return err
	}
	text := fmt.Sprintf("file versions: %d (%s)", result.FileCount, humanize.IBytes(result.TotalBytes))
	switch {
	case request.Action == pb.CopyAction_COPY_ACTION_RESTORE:
		text = "kept " + text
	case result.DeleteAfter != nil:
		text = fmt.Sprintf("released %s; they stay recoverable, and 'unprotect --undo' keeps them, until %s", text, *result.DeleteAfter)
	default:
		text = "released " + text
	}
	if err := s.PrintResult(result, text); err != nil || result.FailedCount == 0 {
		return err
	}
	return errcode.New(errcode.Denied, "file versions not released: %d", result.FailedCount)
}
