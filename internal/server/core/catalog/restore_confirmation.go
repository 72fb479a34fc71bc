package catalog

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// requireConfirmedFiles refuses to share the project with name while it may have files that were removed before a
// restore. Only a restore sets the mark, so no proposal can race with this check.
func (s *server) requireConfirmedFiles(ctx context.Context, user, name string) error {
	// An empty replica cannot tell whether there was a restore.
	if index := s.replica.GetAppliedIndex(raftgroup.Access); index != 0 && !raftgroup.IsLaterHistory(index, 0) {
		return nil
	}
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Access); err != nil {
		return err
	}
	reader := s.replica.GetReader(raftgroup.Access)
	access, err := sharing.GetAccess(reader, user, name)
	if code := errcode.Get(err); code == errcode.NotFound || code == errcode.Denied {
		return nil // The state machine refuses the command, or repeats its earlier result.
	} else if err != nil {
		return err
	}
	if isNeeded, err := sharing.NeedsConfirmation(reader, access.Project); !isNeeded || err != nil {
		return err
	}
	return errcode.New(errcode.Denied, "project %q was restored from a backup, and may have files that were removed "+
		"later: check it with 'fedstore ls', repeat the removals, and then run 'fedstore grant' with "+
		"--confirm-restored-files", name)
}
