package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// ErrOutdatedCommand is the cause when a conflicting command has committed since PrepareCommands.
var ErrOutdatedCommand = errors.New("a conflicting change has been made since")

// CommandSource makes commands that are ordered as of one time. It is safe for concurrent use.
type CommandSource struct{ readIndexes map[uint32]uint64 }

// PrepareCommands is for a program that shows some state now, and changes it later at its user's request. It must
// precede the reads of that state.
func (c *Client) PrepareCommands(ctx context.Context) (CommandSource, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	header, err := pb.NewCommandsClient(c.profile.Core).GetReadIndexes(ctx, &pb.Empty{})
	return CommandSource{header.GetReadIndexes()}, err
}

// NewCommand returns a new command ID with the source's read indexes, for RunPreparedCommand.
func (s CommandSource) NewCommand() []byte {
	encoded, _ := proto.Marshal(&pb.CommandHeader{Id: commandorder.NewID(), ReadIndexes: s.readIndexes, IsPrepared: true}) // No field can be invalid.
	return encoded
}

// RunPreparedCommand calls run with a context for one change of a project, grant, group or description. However late
// or often that runs, it overrides no change that has committed since the command was prepared.
func RunPreparedCommand(ctx context.Context, command []byte, run func(context.Context) error) error {
	header := &pb.CommandHeader{}
	if err := proto.Unmarshal(command, header); err != nil || len(header.Id) == 0 {
		return errcode.New(errcode.Invalid, "command is %.40q, expected a result of NewCommand", command)
	}
	return runWithHeader(ctx, header, run)
}

func runWithHeader(ctx context.Context, header *pb.CommandHeader, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	ctx = commandorder.ReceiveFinalCommand(ctx, header, cancel)
	err := run(ctx)
	if err != nil && commandorder.GetCommand(ctx).GetRejection() != nil {
		return errcode.New(errcode.Conflict, "%w", ErrOutdatedCommand)
	}
	return err
}

// CreateProjectFromFiles is CreateProject and AddItems within RunPreparedCommand. Of the user's existing projects it
// fills only one that has never had an item, and has no grant.
func (c *Client) CreateProjectFromFiles(ctx context.Context, name string, targets []Target, options ItemOptions) error {
	command := commandorder.GetCommand(ctx)
	if command == nil {
		return errcode.New(errcode.Invalid, "ctx is not from RunPreparedCommand")
	}
	if err := names.ValidateName(name); err != nil {
		return err
	}
	header := command.GetHeader()
	requestID := sha256.Sum256(fmt.Appendf(nil, "%x %s", header.Id, name))
	createContext, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	created, err := c.catalog.CreateProject(createContext, &pb.ProjectRequest{Project: name, RequestId: requestID[:16]})
	if err == nil {
		err = c.positions.recordPositions(created.GetPositions())
	}
	if err != nil {
		return err
	}
	// The creation follows the command's read indexes. Later ones are as safe while the project is unchanged.
	source, err := c.PrepareCommands(ctx)
	if err != nil {
		return err
	}
	current, err := c.readCurrentProject(ctx, name)
	switch {
	case err != nil:
		return err
	case current.GetId() != created.GetProject().GetId():
		return errcode.New(errcode.Conflict, "%w", ErrOutdatedCommand)
	case current.ItemVersion != 0 && current.Id > header.ReadIndexes[raftgroup.Access]:
		return nil // The ID is the log index of the creation, so this command has created it.
	case current.ItemVersion != 0 || len(current.Grants) > 0:
		return errcode.New(errcode.Conflict, "project %q exists already; choose another name, or add the files to it", name)
	}
	header.ReadIndexes, options.ReadVersion = source.readIndexes, current.Version
	return runWithHeader(ctx, header, func(ctx context.Context) error {
		if _, err := c.AddItems(ctx, name, targets, options); err != nil {
			return fmt.Errorf("project %q exists, but the addition of its files failed: %w", name, err)
		}
		return nil
	})
}
