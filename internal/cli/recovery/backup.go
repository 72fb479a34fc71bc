package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/server/core/backup"
)

func newBackupCommand(environment *command.Environment) *cobra.Command {
	request := &pb.BackUpRequest{}
	subcommand := &cobra.Command{
		Use: "backup FILE", Short: "Write the federation's metadata to a new file", Args: cobra.ExactArgs(1),
		Long: `The backup has everything that was committed before the command started. It holds every file name,
grant and manifest, and no file content or secret key. Only its owner can read it.`,
		RunE: runSession(environment, func(ctx context.Context, s session, arguments []string) error {
			return s.backUp(ctx, request, arguments[0])
		}),
	}
	subcommand.Flags().BoolVar(&request.AllowStale, "allow-stale", false, "take this site's state as it is, without a majority")
	return subcommand
}

func (s session) backUp(ctx context.Context, request *pb.BackUpRequest, path string) error {
	if err := backup.CheckUnusedPath(path); err != nil {
		return err
	}
	header := backup.NewHeader(s.profile.Trust.GetRegistry(), s.profile.Principal.Site)
	header.IsConfirmed = !request.AllowStale
	var states []*pb.RaftAppliedState
	size, err := backup.WriteFile(path, header, func(send func(*pb.RaftSnapshotChunk) error) error {
		return s.receiveBackup(ctx, request, func(chunk *pb.RaftSnapshotChunk) error {
			states = backup.AppendState(states, chunk)
			return send(chunk)
		})
	}, math.MaxInt64)
	if err != nil {
		return err
	}
	if !request.AllowStale {
		if err := s.recordExport(ctx, states[raftgroup.Durability].GetIndex()); err != nil {
			return fmt.Errorf("%q is written, but compactions may not keep its stripes: %w", path, err)
		}
	}
	result := struct {
		Time time.Time `json:"time"`
		Size int64     `json:"size"`
	}{backup.GetStateTime(header, states), size}
	text := fmt.Sprintf("wrote %s to %s", humanize.IBytes(uint64(size)), names.EscapeText(path))
	if request.AllowStale {
		text += "; it may lack what followed " + result.Time.Format(time.RFC3339)
	}
	return s.PrintResult(result, text)
}

// recordExport follows the write of the file, because it ends the retention for the previous backup.
func (s session) recordExport(ctx context.Context, logIndex uint64) error {
	ctx, cancel := s.WithTimeout(ctx)
	defer cancel()
	_, err := s.core.RecordExport(ctx, &pb.Position{Group: raftgroup.Durability, Index: logIndex})
	if errcode.IsUnimplemented(err) {
		return nil
	}
	return s.describeError(err)
}

func (s session) receiveBackup(ctx context.Context, request *pb.BackUpRequest, send func(*pb.RaftSnapshotChunk) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(s.Timeout, cancel)
	defer timer.Stop()
	stream, err := s.core.BackUp(ctx, request, grpc.WaitForReady(true))
	for err == nil {
		timer.Reset(s.Timeout)
		var chunk *pb.RaftSnapshotChunk
		if chunk, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = send(chunk)
		}
	}
	if !timer.Stop() {
		err = errcode.New(errcode.Unavailable, "no answer within --timeout %s", s.Timeout)
	}
	return s.describeError(err)
}
