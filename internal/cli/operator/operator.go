// Package operator implements the commands that inspect and maintain the durable tier.
package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/profile"
)

const (
	pollInterval = 500 * time.Millisecond
	// messageInterval separates the progress messages of a long wait.
	messageInterval = 5 * time.Second
)

// AddCommands adds the commands to root.
func AddCommands(root *cobra.Command, environment *command.Environment) {
	root.AddCommand(newStatusCommand(environment), newFsckCommand(environment), newUsageCommand(environment))
	command.GetGroup(root, "quota", "Limit the fragment bytes of users and sites").AddCommand(newQuotaSetCommand(environment))
	command.GetGroup(root, "stripe", "Inspect the stripes of durable copies").AddCommand(
		newStripeListCommand(environment), newApproveReleaseCommand(environment))
	command.GetGroup(root, "site", "Admit and manage sites").AddCommand(newSiteListCommand(environment), newSiteLeaveCommand(environment))
	command.GetGroup(root, "node", "Manage the stores, gateways and agents of your site").AddCommand(
		newNodeSelectCommand(environment), newNodeDeclareLostCommand(environment))
	command.GetGroup(root, "disk", "Manage the fragment disks of your site").AddCommand(
		newDiskListCommand(environment), newDiskAddCommand(environment), newDiskRemoveCommand(environment), newDiskReplaceCommand(environment))
}

// session is one run of a command.
type session struct {
	*command.Environment
	*profile.Profile
}

// newCommand returns a command that runs body with the open profile.
func newCommand(environment *command.Environment, usage, summary string, checkArguments cobra.PositionalArgs, body func(context.Context, session, []string) error) *cobra.Command {
	return &cobra.Command{
		Use: usage, Short: summary, Args: checkArguments,
		RunE: func(subcommand *cobra.Command, arguments []string) error {
			opened, err := environment.OpenProfile()
			if err != nil {
				return err
			}
			defer opened.Close()
			return body(subcommand.Context(), session{environment, opened}, arguments)
		},
	}
}

func (s session) getStatus(ctx context.Context) (*pb.FederationStatus, error) {
	ctx, cancel := s.WithTimeout(ctx)
	defer cancel()
	return s.Core.GetFederationStatus(ctx)
}

// getSites returns the named site, or every site if name is empty.
func (s session) getSites(ctx context.Context, name string) ([]*pb.StorageSite, error) {
	ctx, cancel := s.WithTimeout(ctx)
	defer cancel()
	response, err := pb.NewStorageMaintenanceClient(s.Core).GetStorageSites(ctx, &pb.Empty{})
	if err != nil || name == "" {
		return response.GetSites(), err
	}
	for _, site := range response.Sites {
		if site.Name == name {
			return []*pb.StorageSite{site}, nil
		}
	}
	return nil, errcode.New(errcode.NotFound, "site %q does not exist", name)
}

// receiveAll calls visit for each message of the stream that open starts. It fails with
// errcode.Unavailable after timeout without a message.
func receiveAll[T any](ctx context.Context, timeout time.Duration, open func(context.Context) (grpc.ServerStreamingClient[T], error), visit func(*T) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(errcode.New(errcode.Unavailable, "no answer within --timeout %s", timeout)) })
	defer timer.Stop()
	stream, err := open(ctx)
	for err == nil {
		var message *T
		if message, err = stream.Recv(); err != nil {
			break
		}
		timer.Stop() // a blocked standard output is not the server's delay
		if err := visit(message); err != nil {
			return err
		}
		timer.Reset(timeout)
	}
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	default:
		return errcode.FromRPC(err)
	}
}

// blocker is what a command is waiting for. Progress is any change of its fields.
type blocker struct {
	description string
	byteCount   uint64
}

// newFragmentBlocker describes the fragments that have yet to leave holder, a site or one of its disks.
func newFragmentBlocker(holder string, usedBytes uint64, site string, state pb.SiteState) blocker {
	description := fmt.Sprintf("%s holds %s of fragments", holder, humanize.IBytes(usedBytes))
	if state == pb.SiteState_SITE_STATE_AWAY {
		description += fmt.Sprintf(", which move only after the site's absence; "+
			"'fedstore site resume %s' ends it, and cancels any leave", site)
	}
	return blocker{description, usedBytes}
}

// waitUntilDone polls getBlocker until it returns the zero value, and fails after --timeout without progress.
func (s session) waitUntilDone(ctx context.Context, getBlocker func() (blocker, error)) error {
	var previous blocker
	lastProgress, messages := time.Now(), rate.Sometimes{Interval: messageInterval}
	for range timing.Repeat(ctx, pollInterval, timing.Immediately, timing.FixedDelay) {
		current, err := getBlocker()
		if err != nil || current == (blocker{}) {
			return err
		}
		if current != previous {
			previous, lastProgress = current, time.Now()
			messages.Do(func() { s.PrintMessage("waiting: %s", current.description) })
		} else if time.Since(lastProgress) > s.Timeout {
			return errcode.New(errcode.Unavailable, "no progress within --timeout %s: %s; the work continues, see 'fedstore status' and run this command again", s.Timeout, current.description)
		}
	}
	return context.Cause(ctx)
}
