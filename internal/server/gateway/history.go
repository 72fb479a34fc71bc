package gateway

import (
	"context"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
)

// setGeneration gives subject the generation that a core has just returned, and the history that has it.
func (e *enrollment) setGeneration(ctx context.Context, subject *principal.Principal, generation uint64) error {
	if raftgroup.IsLaterHistory(generation, e.runtime.Trust.GetDirectory().GetVersion()) {
		if err := e.runtime.Core.RefreshDirectory(ctx); err != nil {
			return err
		}
	}
	directory := e.runtime.Trust.GetDirectory()
	history, found := principal.FindHistory(directory, generation)
	if !found || raftgroup.IsLaterHistory(generation, directory.GetVersion()) {
		return errcode.New(errcode.Unavailable, "%s has directory version %d, whose history lacks generation %d",
			e.runtime.Principal, directory.GetVersion(), generation)
	}
	subject.Generation, subject.History = generation, history
	return nil
}

// newWebAccessCheck refuses S3 keys and console links to the users of a suspended site. The cores refuse their use.
func newWebAccessCheck(runtime *node.Runtime) transport.CallerCheck {
	prefix := "/" + pb.WebAccess_ServiceDesc.ServiceName + "/"
	return func(ctx context.Context, caller principal.Principal, fullMethodName string) error {
		isSuspended := runtime.Trust.GetSite(caller.Site).GetIsSuspended()
		if !isSuspended || caller.Role != principal.RoleUser || !strings.HasPrefix(fullMethodName, prefix) {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, coreTimeout)
		defer cancel()
		if err := runtime.Core.RefreshDirectory(ctx); err != nil {
			return err
		}
		return principal.VerifySiteConfirmed(runtime.Trust.GetSite(caller.Site), caller)
	}
}
