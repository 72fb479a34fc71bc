package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/cli/command"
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
	if _, err := os.Lstat(path); err == nil {
		return errcode.New(errcode.Invalid, "%q exists; a backup never replaces a file", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".fedstore-backup-*")
	if err != nil {
		return errcode.New(errcode.Invalid, "create %q: %w", path, err)
	}
	defer os.Remove(file.Name())
	directory := s.profile.Trust.GetDirectory()
	header := &pb.BackupHeader{
		FederationId: directory.GetFederationId(), Site: s.profile.Principal.Site, TimeNs: time.Now().UnixNano(),
		GroupCount: raftgroup.GetIndexID(directory.GetIndexShardCount()),
	}
	err = s.receiveBackup(ctx, request, header, file)
	size, seekErr := file.Seek(0, io.SeekCurrent)
	if err = errors.Join(err, seekErr, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	if err := statedir.SyncDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	result := struct {
		Time time.Time `json:"time"`
		Size int64     `json:"size"`
	}{time.Unix(0, header.GetTimeNs()).UTC(), size}
	return s.PrintResult(result, fmt.Sprintf("wrote %s to %s", humanize.IBytes(uint64(size)), names.EscapeText(path)))
}

func (s session) receiveBackup(ctx context.Context, request *pb.BackUpRequest, header *pb.BackupHeader, file io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(s.Timeout, cancel)
	defer timer.Stop()
	stream, err := s.core.BackUp(ctx, request, grpc.WaitForReady(true))
	if err == nil {
		err = writeBackup(file, header, func() (*pb.RaftSnapshotChunk, error) {
			timer.Reset(s.Timeout)
			return stream.Recv()
		})
	}
	if err != nil && !timer.Stop() {
		err = errcode.New(errcode.Unavailable, "no answer within --timeout %s", s.Timeout)
	}
	return s.describeError(err)
}
